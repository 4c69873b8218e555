package clear

import "math"

// This file follows "Losses" in docs/reference/protocol/reports.md, for two classes.

// The terms of a workload's losses.
const LossSteps, LossParts, LossClip = 1000, 2, 0.001

// LossCosts are by true and then by predicted class, and LossWeights are those of a log loss, by true class.
var LossCosts, LossWeights = [][]float64{{0, 1}, {7, 0.5}}, []float64{1, 3}

// A Loss gives a record's value, as a share of the rule's range.
type Loss func(truth int, risk float64) float64

// Losses are by the names of their rules.
var Losses = map[string]Loss{
	"brier": func(truth int, risk float64) float64 { return math.Pow(risk-float64(truth), 2) },
	"log_loss": func(truth int, risk float64) float64 {
		q := min(max(math.Abs(1-float64(truth)-risk), LossClip), 1-LossClip)
		return LossWeights[truth] * math.Log(q) / (LossWeights[1] * math.Log(LossClip))
	},
	"cost": func(truth int, risk float64) float64 {
		if risk > 0.5 {
			return LossCosts[truth][1] / LossCosts[1][0]
		}
		return LossCosts[truth][0] / LossCosts[1][0]
	},
}

// addSums ends the counts of each set, and of all, with the sum of their records' integers. Where patients may withdraw, that of those who remain follows.
func (j Job) addSums(r *Result) {
	if j.Loss == nil {
		return
	}
	const ofWithdrawn, ofRemaining = LossSteps / 5, 3 * LossSteps / 5
	var totals Result
	for i, counts := range r.BySet {
		sums := []uint64{0}
		for cell, records := range counts[4:] {
			share := j.Loss(cell/j.Bins, float64(j.Risks[cell%j.Bins]))
			sums[0] += records * uint64(max(math.Ceil(share*LossSteps-0x1p-20), 0))
		}
		if j.Withdrawn != nil {
			sums = []uint64{sums[0] + ofWithdrawn*uint64(j.Withdrawn[i]), ofRemaining * uint64(len(j.Sets[i].Labels))}
		}
		r.BySet[i] = append(counts, sums...)
		totals.Add(Result{Counts: sums})
	}
	r.Counts = append(r.Counts, totals.Counts...)
}

// SumWidth returns the width of the noise on the sum of a loss, where each count's has this one.
func SumWidth(width uint64) uint64 {
	least := LossSteps * LossSteps * width * (width + 1)
	own := uint64(math.Sqrt(float64(least)/(2*LossParts))) / 2
	for 2*LossParts*own*(own+1) < least {
		own++
	}
	return own
}
