package clear

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// This file follows docs/models.md. Of package intmodel it uses the fields alone, and no method.

func (j Job) count() (Result, error) {
	model := j.Model()
	if j.Integer == nil {
		return j.run(model, j.Sets)
	}
	integer, err := j.Integer(model)
	if err != nil {
		return Result{}, err
	}
	if integer == nil {
		return j.run(model, j.roundedSets())
	}
	result, err := j.run(model, j.Sets)
	if err != nil {
		return Result{}, err
	}
	classes := len(j.Sets[0].Schema.Classes)
	result.Original, result.Counts = result.Counts[:classes*classes], make([]uint64, len(result.Counts))
	result.BySet = nil
	features := make([]int64, len(j.Decimals))
	for _, set := range j.Sets {
		for i, truth := range set.Labels {
			for f, value := range set.Row(i) {
				features[f] = int64(j.steps(f, value))
			}
			class, bin := judge(integer, scores(integer, features))
			if result.Counts[truth*classes+class]++; j.Bins > 0 {
				result.Counts[4+truth*j.Bins+bin]++
			}
		}
		result.endSet()
	}
	return result, nil
}

func (j Job) steps(feature int, value float32) float64 {
	return math.RoundToEven(float64(value) * math.Pow10(j.Decimals[feature]))
}

// roundedSets returns the records as a model that is not proved sees them.
func (j Job) roundedSets() (sets []*records.Set) {
	for _, set := range j.Sets {
		rounded := &records.Set{Schema: set.Schema, Labels: set.Labels, Features: make([]float32, len(set.Features))}
		for i, value := range set.Features {
			f := i % len(j.Decimals)
			rounded.Features[i] = float32(float64(int64(j.steps(f, value))) / math.Pow10(j.Decimals[f]))
		}
		sets = append(sets, rounded)
	}
	return sets
}

func scores(m *intmodel.Model, features []int64) []int64 {
	inputs := features
	if m.Hidden != nil {
		inputs = sums(m.Hidden, features)
		for i, sum := range inputs {
			inputs[i] = max(sum, 0) / (1 << m.Shift)
		}
	}
	scores := sums(m.Output, inputs)
	for _, tree := range m.Trees {
		for i, value := range leaf(tree, features) {
			scores[i] += value
		}
	}
	return scores
}

func sums(units []intmodel.Unit, inputs []int64) []int64 {
	sums := make([]int64, len(units))
	for u, unit := range units {
		sums[u] = unit.Bias
		for i, weight := range unit.Weights {
			sums[u] += weight * inputs[i]
		}
	}
	return sums
}

func leaf(tree intmodel.Tree, features []int64) []int64 {
	for len(tree[0].Values) == 0 {
		right := features[tree[0].Feature] > int64(tree[0].Threshold)
		tree = tree[1:]
		// The right subtree begins where the left has had one more leaf than splits.
		for unfinished := 1; right && unfinished > 0; tree = tree[1:] {
			if unfinished++; len(tree[0].Values) > 0 {
				unfinished -= 2
			}
		}
	}
	return tree[0].Values
}

func judge(m *intmodel.Model, scores []int64) (class, bin int) {
	if len(scores) > 1 {
		return slices.Index(scores, slices.Max(scores)), 0
	}
	if scores[0] > 0 {
		class = 1
	}
	bin, _ = slices.BinarySearch(m.Cuts, scores[0])
	return class, bin
}
