package figures

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// The formulas on a histogram, whose rows are the negative and the positive records, and whose
// columns are bins of rising risk.

// auroc is the chance that a positive record is in a higher bin than a negative one, with ties
// counting half. Its slopes give DeLong's variance.
func auroc(t *table) (float64, slope) {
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

// averagePrecision is the mean, over positive records, of the precision among those at their risk or higher.
func averagePrecision(t *table) (float64, slope) {
	top := topBin(t)
	sums := make([]precisionSum, top+1)
	var value, found, flagged float64
	for bin, records := range slices.Backward(t.columns[:top+1]) {
		positives := t.cells[1][bin]
		if bin == top {
			positives, records = total(t.cells[1][top:]), total(t.columns[top:])
		}
		if t.bins.IsTied(bin) {
			sums[bin] = tiedPrecisions(found, flagged, positives, records)
		} else {
			sums[bin] = interpolatedPrecisions(found, flagged, positives, records)
		}
		value, found, flagged = value+sums[bin].value, found+positives, flagged+records
	}
	value /= t.inRow(1)

	// One more record changes the sum of its own bin, and of every bin below it.
	slopes := [2][]float64{make([]float64, len(sums)), make([]float64, len(sums))}
	var byFound, byFlagged float64
	for bin, sum := range sums {
		slopes[0][bin] = byFlagged + sum.byRecords
		slopes[1][bin] = slopes[0][bin] + byFound + sum.byPositives - value
		byFound, byFlagged = byFound+sum.byFound, byFlagged+sum.byFlagged
	}
	return value, func(label, bin int) float64 { return slopes[label][min(bin, top)] / t.rows[1] }
}

// topBin returns the bin with which all higher ones are pooled for a precision, so that the records which are flagged can be
// told from none at every edge. Otherwise empty bins would give the ratio of two draws of noise, which can be anything.
func topBin(t *table) int {
	top, flagged := len(t.columns)-1, 0.0
	for bin := top; bin > 0 && t.noise.variance > 0; bin-- {
		flagged += t.columns[bin]
		if math.IsNaN(t.divisor(flagged, float64(2*(len(t.columns)-bin)))) {
			top = bin - 1
		}
	}
	return top
}

// hiddenByPooling is what average precision may lose by [topBin]: the positives above that bin could have a precision half way to 1.
// It allows for noise having hidden some of those, up to so many of its standard deviations.
func hiddenByPooling(t *table, deviations float64) float64 {
	top := topBin(t)
	precision := clip(total(t.cells[1][top:])/max(total(t.columns[top:]), 1), 0)
	unseen := deviations * math.Sqrt(t.noise.variance*float64(len(t.columns)-top-1))
	return max(total(t.cells[1][top+1:])+unseen, 0) * (1 - precision) / 2 / t.rows[1]
}

// A precisionSum is the sum of the precisions at one bin's positive records. It has its derivatives by
// the positives found and the records flagged in higher bins, and by the bin's own positives and records.
type precisionSum struct{ value, byFound, byFlagged, byPositives, byRecords float64 }

// tiedPrecisions gives each positive record the precision at the end of its bin, as scikit-learn does for ties.
func tiedPrecisions(found, flagged, positives, records float64) precisionSum {
	all := flagged + records
	if all <= 0 {
		return precisionSum{}
	}
	value := positives * (found + positives) / all
	return precisionSum{value, positives / all, -value / all, (found + float64(2*positives)) / all, -value / all}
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

func brier(t *table) (float64, slope) {
	loss := func(label, bin int) float64 {
		gap := float64(label) - t.risk(bin)
		return gap * gap
	}
	var sum float64
	for label, row := range t.cells {
		for bin, count := range row {
			sum += float64(count * loss(label, bin))
		}
	}
	value := sum / t.inAll()
	return value, func(label, bin int) float64 { return (loss(label, bin) - value) / t.total }
}

// calibrationError has no slope, and so no interval: near 0 it is all bias.
func calibrationError(t *table) (float64, slope) {
	var sum float64
	for _, band := range t.bands(1) {
		sum += math.Abs(band.positives - band.expected)
	}
	return sum / t.inAll(), nil
}

// risk stands for the risks, or other predictions, of a bin's records.
func (t *table) risk(bin int) float64 { return float64(t.bins.Risks[bin]) }

// A band is the bins whose risks lie in one tenth of a range. Single bins hold too few records to show calibration.
type band struct {
	records, positives, expected float64
	// bins is how many it has, and gapDraws the variance of positives − expected if each cell has noise of variance 1.
	bins, gapDraws float64
}

// bands divides the risks from 0 to top. The last band also takes those above it.
func (t *table) bands(top float64) (bands [10]band) {
	for bin, count := range t.columns {
		b := &bands[min(int(t.risk(bin)/top*10), 9)]
		b.records += count
		b.positives += t.cells[1][bin]
		b.expected += float64(count * t.risk(bin))
		b.bins++
		b.gapDraws += float64(t.risk(bin)*t.risk(bin)) + float64((1-t.risk(bin))*(1-t.risk(bin)))
	}
	return bands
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
