package trial

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
)

// The gap on a sample hangs on the labels of a few records in each bin. The gap that is expected from a smooth curve
// through all of the labels rests on every record, so chance moves it far less.

func expectedAUROCGap(layout counts.Layout, own answers, chances []float64) float64 {
	inBin, positives := make([][]float64, layout.Tables[0].Columns), 0.0
	for i, chance := range chances {
		bin := layout.Outcome(0, own.classes[i], own.risks[i])
		inBin[bin], positives = append(inBin[bin], chance), positives+chance
	}
	var lost float64 // a pair in one bin loses half of the difference between its chances
	for _, bin := range inBin {
		slices.Sort(bin)
		for i, chance := range bin {
			lost += chance * float64(2*i+1-len(bin)) / 2
		}
	}
	return lost / (positives * (float64(len(chances)) - positives))
}

func expectedBrierGap(layout counts.Layout, own answers, chances []float64) float64 {
	var gap float64
	for i, chance := range chances {
		_, binned := layout.Prediction(0, layout.Outcome(0, own.classes[i], own.risks[i]))
		gap += float64(binned-own.risks[i]) * (float64(binned+own.risks[i]) - 2*chance)
	}
	return math.Abs(gap) / float64(len(chances))
}

// smoothChances returns each record's chance of the outcome, from the normal score of its rank. So the risks need not be calibrated.
func smoothChances(labels []int, risks []float32) []float64 {
	sorted, places := slices.Sorted(slices.Values(risks)), make([]float64, len(risks))
	for i, risk := range risks {
		below, _ := slices.BinarySearch(sorted, risk)
		upTo, _ := slices.BinarySearch(sorted, math.Nextafter32(risk, math.MaxFloat32))
		places[i] = math.Erfinv(float64(below+upTo)/float64(len(risks)) - 1)
	}
	return fitLogistic(places, labels)
}

// fitLogistic returns the chances that a logistic regression on one column gives, by Newton's method.
// A slight penalty keeps it finite where the column parts the labels.
func fitLogistic(xs []float64, labels []int) []float64 {
	const steps, penalty = 25, 0.01
	var intercept, slope float64
	chances := make([]float64, len(xs))
	for range steps {
		miss, missX, weight, weightX, weightXX := -penalty*intercept, -penalty*slope, penalty, 0.0, penalty
		for i, x := range xs {
			chances[i] = 1 / (1 + math.Exp(-intercept-slope*x))
			m, w := float64(labels[i])-chances[i], chances[i]*(1-chances[i])
			miss, missX, weight, weightX, weightXX = miss+m, missX+m*x, weight+w, weightX+w*x, weightXX+w*x*x
		}
		determinant := weight*weightXX - weightX*weightX
		intercept += (weightXX*miss - weightX*missX) / determinant
		slope += (weight*missX - weightX*miss) / determinant
	}
	return chances
}
