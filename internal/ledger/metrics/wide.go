package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
)

// A challenge with noise has so few bins that they must be spaced for how common the outcome is. A team's sample need not show that,
// and its model's risks may mislead. Only the published table shows whether the bins are wide where AUROC is decided.

// mostLostAUROC is the greatest estimate of that loss at which AUROC is given. It is under the limit of 0.002, since the estimate can be low.
// Noise gives the estimate up to about a hundredth of the deviation that it gives AUROC, and lostPerNoise allows for [swampedWithin] of those.
const mostLostAUROC, lostPerNoise = 0.0018, swampedWithin * 0.01

// hasMisplacedBins reports whether a histogram with noise loses too much of AUROC. With fewer bins than the default, the organiser chose coarse figures.
func hasMisplacedBins(t *table) bool {
	if t.noise.variance == 0 || len(t.columns) < counts.NoisyBins {
		return false
	}
	value, slope := auroc(t)
	return defined(value) != nil && lostAUROC(t, value) > mostLostAUROC+lostPerNoise*math.Sqrt(t.noiseVariance(slope))
}

// Bins are also only as good as the records that they were fitted to. Those are partly made up, and can miss where the real ones crowd,
// as in a narrow cluster or at a feature's hard end. The limits below were measured, as journal/bugs/W480-a-feature-in-two-clusters.md says.
const (
	// These are the greatest estimates of the loss at which AUROC is given with exact counts, and at which average precision is given.
	mostLostExactAUROC, mostLostPrecision = 0.0015, 0.007
	// With exact counts in under fewestJudgedBins, ordinary models of a rare outcome pass the latter, and so are held to this.
	mostLostInFewBins = 0.009
	// Noise moves the estimate of average precision too, so it is allowed this part of the deviation that noise gives that figure.
	precisionPerNoise = 0.5
	// In under fewestJudgedBins, ordinary models come near that limit of AUROC. Under fewestJudgedRecords crowd into some bins by chance.
	fewestJudgedBins, fewestJudgedRecords = 64, 500
	// So do under fewestOfAClass, however many the other class has.
	fewestOfAClass = 20
)

// isCrowded reports whether so many records share some bins of a histogram that their order could move this figure past its limit.
// AUROC with noise is left to [hasMisplacedBins].
func (m Metric) isCrowded(t *table) bool {
	if m.source != riskHistogram || len(t.columns) < counts.NoisyBins || t.total < fewestJudgedRecords || slices.Min(t.rows) < fewestOfAClass {
		return false
	}
	switch m.Name {
	case "auroc":
		area, _ := auroc(t)
		return t.noise.variance == 0 && len(t.columns) >= fewestJudgedBins && defined(area) != nil && lostAUROC(t, area) > mostLostExactAUROC
	case "average_precision":
		area, _ := auroc(t)
		_, slope := averagePrecision(t)
		most := mostLostPrecision + float64(precisionPerNoise*math.Sqrt(t.noiseVariance(slope)))
		if t.noise.variance == 0 && len(t.columns) < fewestJudgedBins {
			most = mostLostInFewBins
		}
		return area > 0.5 && lostPrecision(t, area) > most
	}
	return false
}

// A piece is the share of each class that a thin slice of scores has.
type piece struct{ negatives, positives float64 }

// piecesOf takes a model whose scores are normal in each class, and whose AUROC has this value. It cuts them into bins that hold as much
// of the two classes together as the table's do, and returns each bin's pieces, by rising score.
// That rests on large sums alone, so noise and chance move it far less than they would a comparison of neighbouring bins.
func piecesOf(t *table, value float64) [][]piece {
	const count, reach = 200, 5.0
	apart := 2 * math.Erfinv(min(math.Abs(2*value-1), 0.9999))
	// upTo returns the share of each class that scores under the end of a slice.
	upTo := func(slice int) (negatives, positives float64) {
		score := (reach + apart/2) * (2*float64(slice)/count - 1)
		return math.Erfc(-(score+apart/2)/math.Sqrt2) / 2, math.Erfc(-(score-apart/2)/math.Sqrt2) / 2
	}
	var slice int
	var negatives, positives, nextNegatives, nextPositives, edge float64
	pieces := make([][]piece, len(t.columns))
	for bin := range t.columns {
		edge += t.cells[0][bin]/t.rows[0] + t.cells[1][bin]/t.rows[1]
		for part := 1.0; part == 1 && negatives+positives < edge && slice <= count; {
			n, p := nextNegatives-negatives, nextPositives-positives
			if negatives+positives+n+p > edge {
				part = (edge - negatives - positives) / (n + p)
			} else {
				slice++
				nextNegatives, nextPositives = upTo(slice)
			}
			pieces[bin] = append(pieces[bin], piece{part * n, part * p})
			negatives, positives = negatives+float64(part*n), positives+float64(part*p)
		}
	}
	return pieces
}

// lostAUROC estimates what the order within bins would add to a table's AUROC, which has this value.
func lostAUROC(t *table, value float64) (lost float64) {
	for bin, pieces := range piecesOf(t, value) {
		if t.bins.IsTied(bin) {
			continue
		}
		var below piece
		for _, p := range pieces { // these pairs count as half right
			lost += float64((float64(below.negatives*p.positives) - float64(below.positives*p.negatives)) / 2)
			below = piece{below.negatives + p.negatives, below.positives + p.positives}
		}
	}
	return lost
}

// lostPrecision is [lostAUROC] for average precision. The value is still that of AUROC, and must be over one half.
func lostPrecision(t *table, value float64) (lost float64) {
	var found, flagged float64
	for bin, pieces := range slices.Backward(piecesOf(t, value)) {
		var inOrder, positives, records float64
		for _, p := range slices.Backward(pieces) {
			more := float64(p.positives * t.rows[1])
			all := more + float64(p.negatives*t.rows[0])
			inOrder += interpolatedPrecisions(found+positives, flagged+records, more, all).value
			positives, records = positives+more, records+all
		}
		if !t.bins.IsTied(bin) {
			lost += inOrder - interpolatedPrecisions(found, flagged, positives, records).value
		}
		found, flagged = found+positives, flagged+records
	}
	return lost / t.rows[1]
}
