package trial

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A public sample often has each column shuffled by itself. That leaves a model's outputs about where they were, and changes
// how far they spread: more if it weighs correlated features against each other, and less if it adds them up.

// fitOnceUnshuffled reports whether the layout's bins fit a shuffled sample's answers in table t, at some spread that the real records' may have.
// given are the predictions that the bins were fitted to, or nil. They must lie about the answers' median, which a shuffle moves somewhat for trees,
// so it is also tried at their quartiles.
func fitOnceUnshuffled(layout counts.Layout, isNoisy bool, t int, own answers, given []float32) bool {
	centre := quantile(own.risks, 0.5)
	medians := []float32{centre}
	if len(given) > 0 {
		if centre < quantile(given, 0.1) || centre > quantile(given, 0.95) || areCoarser(given, own.risks) {
			return false
		}
		medians = append(medians, quantile(given, 0.5), quantile(given, 0.75), quantile(given, 0.25))
	}
	for _, median := range medians {
		for _, times := range []float64{1, 0.7, 1.4, 0.5, 2, 0.35, 2.8, 0.25, 4} {
			moved := own.stretched(layout.Tables[t], centre, median, times)
			if flaw, err := flawOfBins(layout, isNoisy, nil, t, moved); flaw == "" && err == nil {
				return true
			}
		}
	}
	return false
}

func quantile(values []float32, share float64) float32 {
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)))]
}

// areCoarser reports whether given predictions take few values where a model's own take many, as classes and rounded risks do. No shuffle explains that.
func areCoarser(given, own []float32) bool {
	const many = 256
	different := func(values []float32) int { return len(slices.Compact(slices.Sorted(slices.Values(values)))) }
	return 4*different(given) < min(len(given), different(own), many)
}

// mayBeShuffled is false if the sample shows that its records are whole, since the outputs for table t predict its truths, or most of its columns are correlated.
func mayBeShuffled(layout counts.Layout, sample *records.Set, t int, outputs []float32) bool {
	const mostColumns = 32 // that are looked at
	means, err := meansOfInputs(sample)
	features := len(sample.Schema.Features)
	width := features + len(means)
	if width < 2 || err != nil {
		return false
	}
	areRelated := func(a, b []float64) bool {
		_, rises := gainOver(len(a), func(r int) float64 { return a[r] * b[r] })
		_, falls := gainOver(len(a), func(r int) float64 { return -a[r] * b[r] })
		return rises || falls
	}
	if rows := sample.Rows(); rows != nil && areRelated(rankedTruths(layout, rows, t), centredRanks(widen(outputs))) {
		return false
	}
	columns := make([][]float64, min(width, mostColumns))
	for c := range columns {
		var values []float64
		if place := c * width / len(columns); place < features {
			values = widen(everyNth(sample.Features, place, features))
		} else {
			values = means[place-features]
		}
		for i, value := range values {
			if math.IsNaN(value) {
				values[i] = -math.MaxFloat64
			}
		}
		columns[c] = centredRanks(values)
	}
	var alone, correlated int
	for c, column := range columns {
		partners := slices.DeleteFunc(slices.Concat(columns[:c], columns[c+1:]), func(other []float64) bool { return !areRelated(column, other) })
		if len(partners) == 0 {
			alone++
		} else if slices.ContainsFunc(partners, func(other []float64) bool { return !mayBeOneVariable(column, other) }) {
			correlated++
		}
	}
	return alone >= correlated
}

// meansOfInputs returns a column for each named input, since a shuffle moves a patient's array as one.
func meansOfInputs(sample *records.Set) ([][]float64, error) {
	inputs := sample.Schema.Inputs
	if len(inputs) == 0 {
		return nil, nil
	}
	means := make([][]float64, len(inputs))
	if len(sample.Schema.Features) > 0 {
		means = means[:len(inputs)-1] // the last is the row of features
	}
	var patient bundle.Patient
	for r := range sample.Len() {
		if err := (bundle.Reader{File: sample.Stored.File, Inputs: inputs}).Read(r, &patient); err != nil {
			return nil, err
		}
		for in := range means {
			var sum, count float64
			for _, value := range patient.Tensors[in].Floats {
				if value == value {
					sum, count = sum+float64(value), count+1
				}
			}
			for _, value := range patient.Tensors[in].Ints {
				sum, count = sum+float64(value), count+1
			}
			means[in] = append(means[in], sum/count)
		}
	}
	return means, nil
}

// mayBeOneVariable takes two columns' centred ranks. A shuffle may move such columns as one, so that their correlation shows nothing.
func mayBeOneVariable(a, b []float64) bool {
	return !areHighTogether(a, b) || follows(a, b) || follows(b, a)
}

// follows reports whether b is nearly a function of a, as a square or a band is of its measure. In the order of a, it then
// changes far less from each record to the next than between any two. That is Chatterjee's ξ, which is 0.65 for normal measures correlated at 0.93.
func follows(a, b []float64) bool {
	const leastXi = 0.85
	order := make([]int, len(a))
	for r := range order {
		order[r] = r
	}
	slices.SortStableFunc(order, func(r, s int) int { return cmp.Compare(a[r], a[s]) })
	var toNext, toAny float64
	for i, rank := range slices.Sorted(slices.Values(b)) {
		toNext += math.Abs(b[order[i]] - b[order[max(i-1, 0)]])
		toAny += 2 * rank * float64(2*i+1-len(b)) / float64(len(b))
	}
	return toNext < (1-leastXi)*toAny
}

// areHighTogether is false for the one-hot columns of one category.
func areHighTogether(a, b []float64) bool {
	leastA, leastB := slices.Min(a), slices.Min(b)
	for r := range a {
		if a[r] > leastA && b[r] > leastB {
			return true
		}
	}
	return false
}

// stretched returns one table's answers, so many times as far from one value as they were from another. Risks move as logits.
func (a answers) stretched(table target.Table, from, to float32, times float64) answers {
	const margin = 1e-7 // keeps the logits of 0 and 1 finite
	logit := func(risk float32) float64 {
		held := min(max(float64(risk), 0), 1)
		return math.Log((held + margin) / (1 - held + margin))
	}
	moved := answers{classes: slices.Clone(a.classes)}
	for i, risk := range a.risks {
		value := float64(to) + times*(float64(risk)-float64(from))
		if table.Kind == target.Risk {
			value = 1 / (1 + math.Exp(-logit(to)-times*(logit(risk)-logit(from))))
			moved.classes[i] = int(one(float32(value) > 0.5))
		}
		moved.risks = append(moved.risks, float32(min(max(value, -math.MaxFloat32), math.MaxFloat32)))
	}
	return moved
}
