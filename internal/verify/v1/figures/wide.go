package figures

import (
	"math"
)

// A challenge with noise has so few bins that they must be spaced for how common the outcome is. A team's sample need not show that,
// and its model's risks may mislead. Only the published table shows whether the bins are wide where AUROC is decided.

// mostLostAUROC is the greatest estimate of that loss at which AUROC is given. It is under the limit of 0.002, since the estimate can be low.
// Noise gives the estimate up to about a hundredth of the deviation that it gives AUROC, and lostPerNoise allows for [swampedWithin] of those.
const mostLostAUROC, lostPerNoise = 0.0018, swampedWithin * 0.01

// hasMisplacedBins reports whether a histogram with noise loses too much of AUROC. With fewer bins than the default, the organiser chose coarse figures.
func hasMisplacedBins(t *table) bool {
	if t.noise.variance == 0 || len(t.columns) < noisyBins {
		return false
	}
	value, slope := auroc(t)
	return defined(value) != nil && lostAUROC(t, value) > mostLostAUROC+lostPerNoise*math.Sqrt(t.noiseVariance(slope))
}

// lostAUROC estimates what the order within bins would add to a table's AUROC, which has this value. It takes a model with that AUROC
// whose scores are normal in each class, and cuts them into bins that hold as much of the two classes together as the table's do.
// That rests on large sums alone, so noise moves it far less than it would a comparison of neighbouring bins.
func lostAUROC(t *table, value float64) (lost float64) {
	const slices, reach = 200, 5.0
	apart := 2 * math.Erfinv(min(math.Abs(2*value-1), 0.9999))
	// upTo returns the share of each class that scores under the end of a slice.
	upTo := func(slice int) (negatives, positives float64) {
		score := (reach + apart/2) * (2*float64(slice)/slices - 1)
		return math.Erfc(-(score+apart/2)/math.Sqrt2) / 2, math.Erfc(-(score-apart/2)/math.Sqrt2) / 2
	}
	var slice int
	var negatives, positives, nextNegatives, nextPositives, edge float64
	for bin := range t.columns {
		edge += t.cells[0][bin]/t.rows[0] + t.cells[1][bin]/t.rows[1]
		firstNegatives, firstPositives := negatives, positives
		for part := 1.0; part == 1 && negatives+positives < edge && slice <= slices; {
			n, p := nextNegatives-negatives, nextPositives-positives
			if negatives+positives+n+p > edge {
				part = (edge - negatives - positives) / (n + p)
			} else {
				slice++
				nextNegatives, nextPositives = upTo(slice)
			}
			if !t.bins.IsTied(bin) { // these pairs count as half right
				lost += float64(part*(float64((negatives-firstNegatives)*p)-float64((positives-firstPositives)*n))) / 2
			}
			negatives, positives = negatives+float64(part*n), positives+float64(part*p)
		}
	}
	return lost
}
