package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// The formulas on a histogram, whose rows are the negative and the positive records, and whose
// columns are bins of rising risk.

// averagePrecision is the mean, over positive records, of the precision among those at their risk or higher.
func averagePrecision(t *table) (float64, slope) { return t.meanPrecision(tiedPrecisions) }

// meanPrecision takes the order of the records within each bin that has room for two risks.
func (t *table) meanPrecision(inOrder ordering) (float64, slope) {
	return t.meanPrecisionBy(func(bin int, isPooled bool) ordering {
		if isPooled || !t.isSingle(bin) {
			return inOrder
		}
		return tiedPrecisions
	})
}

// An ordering puts a bin's records in some order, behind those that are found and flagged in higher bins.
type ordering func(found, flagged, positives, records float64) precisionSum

func (t *table) meanPrecisionBy(orderOf func(bin int, isPooled bool) ordering) (float64, slope) {
	top := topBin(t)
	sums := make([]precisionSum, top+1)
	var value, found, flagged float64
	for bin, records := range slices.Backward(t.columns[:top+1]) {
		positives := t.cells[1][bin]
		if bin == top {
			positives, records = lists.Sum(t.cells[1][top:]), lists.Sum(t.columns[top:])
		}
		sums[bin] = orderOf(bin, bin == top && top < len(t.columns)-1)(found, flagged, positives, records)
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
	top, flagged := len(t.columns)-1-t.pooled, 0.0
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
	precision := clip(lists.Sum(t.cells[1][top:])/max(lists.Sum(t.columns[top:]), 1), 0)
	unseen := deviations * math.Sqrt(t.noise.variance*float64(len(t.columns)-top-1))
	return max(lists.Sum(t.cells[1][top+1:])+unseen, 0) * (1 - precision) / 2 / t.rows[1]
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

// enclosePrecision puts a bin's positive records last and apart, and then first and tied.
func enclosePrecision(t *table) (Interval, bool) {
	if t.noise.variance > 0 {
		return encloseNoisyPrecision(t), !t.method.IsLinear
	}
	var worst, best, found, flagged float64
	for bin, records := range slices.Backward(t.columns) {
		positives := t.cells[1][bin]
		if t.isSingle(bin) {
			step := tiedPrecisions(found, flagged, positives, records).value
			worst, best = worst+step, best+step
		} else {
			// The k-th positive record has a precision of (found + k)/(ahead + k), which is 1 − (ahead − found)/(ahead + k).
			ahead := flagged + records - positives
			worst += positives - float64((ahead-found)*harmonic(ahead, ahead+positives))
			best += tiedPrecisions(found, flagged, positives, positives).value
		}
		found, flagged = found+positives, flagged+records
	}
	return Interval{worst / found, best / found}, true
}

// encloseNoisyPrecision takes the pooled bins as one, whose records may be in any order, and moves each end out by its own noise.
func encloseNoisyPrecision(t *table) Interval {
	// The low end falls most steeply with the first negative records, which noise can hide, so its slopes alone would be too sure.
	unseen := float64(z * math.Sqrt(t.noise.variance*float64(len(t.columns)-topBin(t))))
	worst, worstSlope := t.meanPrecision(func(found, flagged, positives, records float64) precisionSum {
		return lastPrecisions(max(found, 0), max(flagged+records-found-positives, 0)+unseen, positives)
	})
	best, bestSlope := t.meanPrecision(firstPrecisions)
	// The same counts decide whether the figure is shown, so the draws that are seen are not a fair sample.
	const deviations = (z + farthest) / 2
	return Interval{worst - float64(deviations*root(t.noiseVariance(worstSlope))), best + float64(deviations*root(t.noiseVariance(bestSlope)))}
}

// firstPrecisions ties a bin's positive records ahead of its negative ones.
func firstPrecisions(found, flagged, positives, _ float64) precisionSum {
	if min(flagged, flagged+positives) <= 0 {
		return precisionSum{value: positives, byPositives: 1}
	}
	sum := tiedPrecisions(found, flagged, positives, positives)
	sum.byPositives, sum.byRecords = sum.byPositives+sum.byRecords, 0
	return sum
}

// lastPrecisions puts a bin's positive records behind so many negative ones, which must be more than none.
// It takes the integral of their rising precision, which is never more than the sum, and needs no whole numbers.
func lastPrecisions(found, negatives, positives float64) precisionSum {
	ahead := found + negatives
	all := ahead + max(positives, 0)
	growth := binning.Log(all/ahead) + min(positives, 0)/ahead
	byAhead := float64(negatives * (1/ahead - 1/all))
	byNegatives := byAhead - growth
	return precisionSum{positives - float64(negatives*growth), byAhead - byNegatives, byNegatives, 1 - negatives/all - byNegatives, byNegatives}
}

// harmonic returns the sum of 1/k over the whole numbers k above from and up to to. Past 64 it uses DeTemple's series, whose next term is under 10^-13.
func harmonic(from, to float64) (sum float64) {
	for ; from < min(to, 64); from++ {
		sum += 1 / (from + 1)
	}
	if from >= to {
		return sum
	}
	rest := func(x float64) float64 { return 1/(24*x*x) - 7/(960*x*x*x*x) }
	return sum + binning.Log((to+0.5)/(from+0.5)) + rest(to+0.5) - rest(from+0.5)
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
func (t *table) risk(bin int) float64 {
	if t.method.keepsBinValues {
		return float64(t.bins.Risks[bin])
	}
	return float64(target.Predicted(t.target, t.bins.Risks[bin]))
}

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
