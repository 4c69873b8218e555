package clear

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

func (j Job) count() (_ Result, err error) {
	model := j.Model()
	var integer *intmodel.Model
	if j.Integer != nil {
		integer, err = j.Integer(model)
		if err != nil {
			return Result{}, err
		}
	}
	result, err := j.countWith(model, integer)
	result.Floor = result.CPU - result.Loading
	if err == nil {
		j.addSums(&result)
	}
	if err == nil && j.Others != nil {
		result.Floor = min(result.Floor, j.Others(model, integer, j.Sets))
	}
	return result, err
}

func (j Job) countWith(model []byte, integer *intmodel.Model) (Result, error) {
	if j.Integer == nil {
		return j.run(model, j.Sets)
	}
	if integer == nil {
		return j.run(model, j.roundedSets())
	}
	result, err := j.run(model, j.Sets)
	if err != nil {
		return Result{}, err
	}
	classes := len(j.Sets[0].Schema.Targets[0].Classes)
	result.Original, result.Counts = result.Counts[:classes*classes], make([]uint64, len(result.Counts))
	result.BySet = nil
	p := newProgram(integer)
	for _, set := range j.Sets {
		for first := 0; first < len(set.Labels); first += lanes {
			truths := set.Labels[first:min(first+lanes, len(set.Labels))]
			for lane := range truths {
				for f, value := range set.Row(first + lane) {
					p.values[f][lane] = int64(j.steps(f, value))
				}
			}
			p.run()
			for lane, truth := range truths {
				class, bin := p.judge(0, lane)
				result.Counts[truth*classes+class]++
				if j.Bins > 0 {
					result.Counts[4+truth*j.Bins+bin]++
				}
				for own := range len(p.Heads) - 1 {
					predicted, bin := p.judge(1+own, lane)
					j.addToClassTable(result.Counts[classes*classes:], own, truth, predicted, bin)
				}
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
