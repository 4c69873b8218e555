package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// Version 1's formulas on a histogram of risk.

// isTied reports whether a bin's records all have one risk, by the team's word.
func (t *table) isTied(bin int) bool {
	_, found := slices.BinarySearch(t.bins.Tied, uint32(bin))
	return found
}

// interpolatedPrecision estimates the average precision of the model without its bins.
func interpolatedPrecision(t *table) (float64, slope) {
	return t.meanPrecisionBy(func(bin int, _ bool) ordering {
		if t.isTied(bin) {
			return tiedPrecisions
		}
		return interpolatedPrecisions
	})
}

// aurocOfVersion1 is the chance that a positive record is in a higher bin than a negative one, with ties
// counting half. Its slopes give DeLong's variance.
func aurocOfVersion1(t *table) (float64, slope) {
	// For each cell, how many records of the other class one of its own is rightly ordered against.
	ordered := [2][]float64{make([]float64, len(t.columns)), make([]float64, len(t.columns))}
	negativesBelow, positivesAbove := 0.0, t.rows[1]
	for bin := range t.columns {
		n, p := t.cells[0][bin], t.cells[1][bin]
		ordered[0][bin], ordered[1][bin] = positivesAbove-p/2, negativesBelow+n/2
		negativesBelow, positivesAbove = negativesBelow+n, positivesAbove-p
	}
	value := dot(t.cells[1], ordered[1]) / (t.inRow(0) * t.inRow(1))
	return value, func(label, bin int) float64 { return (ordered[label][bin]/t.rows[1-label] - value) / t.rows[label] }
}

// interpolatedPrecisions spreads a bin's positive records evenly through it, as Davis and Goadrich do, and
// integrates the precision. Half a record is added to both of its terms, because each positive record
// counts itself in full. Without that, a test set with few of them would score too low.
func interpolatedPrecisions(found, flagged, positives, records float64) precisionSum {
	found, flagged = found+0.5, flagged+0.5
	if flagged <= 0 || flagged+records <= 0 {
		return precisionSum{}
	}
	// The integral is positives·(found·g + positives·h)/flagged, where g = ln(1 + u)/u and h = (1 − g)/u.
	u := records / flagged
	var g, h, gSlope, hSlope float64
	if math.Abs(u) < 1e-3 { // where those quotients lose their digits
		h, hSlope = 0.5-u/3+u*u/4, u/2-1.0/3
		g, gSlope = 1-float64(u*h), -h-float64(u*hSlope)
	} else {
		g = binning.Log(1+u) / u
		h, gSlope = (1-g)/u, (1/(1+u)-g)/u
		hSlope = -(gSlope + h) / u
	}
	value := positives * (float64(found*g) + float64(positives*h)) / flagged
	byU := positives * (float64(found*gSlope) + float64(positives*hSlope)) / flagged
	return precisionSum{
		value:       value,
		byFound:     positives * g / flagged,
		byFlagged:   -(value + float64(byU*u)) / flagged,
		byPositives: (float64(found*g) + float64(2*positives*h)) / flagged,
		byRecords:   byU / flagged,
	}
}

// hiddenBy returns nil if the histogram lacks either class.
func hiddenBy(t *table) Hidden {
	if t.rows[0] <= 0 || t.rows[1] <= 0 {
		return nil
	}
	// A pair within one bin counts as half right, and could be right or wrong. A record's loss is
	// greatest at the edge of its bin that is further from its outcome, and least at the other.
	// A count that noise has made negative would lower the bounds.
	var under, over, tied float64
	for bin := range t.columns {
		low, high := t.bins.Range(bin)
		tied += float64(max(t.cells[0][bin], 0) * max(t.cells[1][bin], 0))
		for label, edges := range [2][2]float32{{low, high}, {high, low}} {
			loss := func(risk float64) float64 { return float64((risk - float64(label)) * (risk - float64(label))) }
			over += float64(max(t.cells[label][bin], 0) * (loss(t.risk(bin)) - loss(float64(edges[0]))))
			under += float64(max(t.cells[label][bin], 0) * (loss(float64(edges[1])) - loss(t.risk(bin))))
		}
	}
	return Hidden{"auroc": tied / (2 * t.rows[0] * t.rows[1]), "brier": max(under, over, 0) / t.total}
}

// A challenge with noise has so few bins that they must be spaced for how common the outcome is. A team's sample need not show that,
// and its model's risks may mislead. Only the published table shows whether the bins are wide where AUROC is decided.

// mostLostAUROC is the greatest estimate of that loss at which AUROC is given. It is under the limit of 0.002, since the estimate can be low.
// Noise gives the estimate up to about a hundredth of the deviation that it gives AUROC, and lostPerNoise allows for [swampedWithin] of those.
const mostLostAUROC, lostPerNoise = 0.0018, swampedWithin * 0.01

// noisyBins is how many a challenge with noise had by default.
const noisyBins = 32

// hasMisplacedBins reports whether a histogram with noise loses too much of AUROC. With fewer bins than the default, the organiser chose coarse figures.
func hasMisplacedBins(t *table) bool {
	if t.noise.variance == 0 || len(t.columns) < noisyBins {
		return false
	}
	value, slope := aurocOfVersion1(t)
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
			if !t.isTied(bin) { // these pairs count as half right
				lost += float64(part*(float64((negatives-firstNegatives)*p)-float64((positives-firstPositives)*n))) / 2
			}
			negatives, positives = negatives+float64(part*n), positives+float64(part*p)
		}
	}
	return lost
}
