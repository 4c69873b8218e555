package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A table loses what differs within each cell, and so blurs the figures: it makes a model look worse, and the better
// the model, the more so. [Hidden] is the worst case, which is far too wide for an interval. This file estimates the usual
// case generously, and each interval is widened by that, so that it holds the figure on the exact truths and predictions.

// A figure is named as blurred if that could move it by over mostBlur, or an error by over mostBlurShare of itself.
const mostBlur, mostBlurShare = 0.02, 0.04

// blur returns how far the exact figure may lie below and above the one on this table.
func (m Metric) blur(t *table, value float64) (below, above float64) {
	switch m.plain() {
	case "auroc":
		return blurOfOrder(unordered(t), value)
	case "average_precision":
		open := max(unordered(t), 0)
		blind := (1 - value) * min(4*open*open, 1)
		if area, _ := aurocOfVersion1(t); area < 0.5 { // a model that is the wrong way round is so within its bins too
			below = value * min(2*open, 1)
		}
		return below, hiddenByPooling(t, 1) + blind + blurOfPrecision(t)
	case "brier":
		return blurOfBrier(t)
	case "c_index":
		// The pairs whose order is unknown count as half right. The better the others are ordered, the better are they.
		open := hiddenByIntervals(t)["c_index"]
		skill := min(math.Abs(value-0.5)/max(0.5-open, 1e-9), 1)
		blind := min(open*(0.5+4*open), 1) // which reaches 1 before the table says nothing
		lost := open * max(skill*skill/2, blind)
		// What was extrapolated is not there at all if the model orders no pair within an interval.
		counted, _ := concordance(t)
		below, above = either(lost, lost*blind, value)
		binsBelow, binsAbove := blurOfOrder(unorderedInTime(t), value)
		return below + binsBelow + max(value-counted, 0), above + binsAbove + max(counted-value, 0)
	case "mae", "rmse", "r2", "mean_error":
		below, above = m.blurOfNumber(t, value)
		worstBelow, worstAbove := m.worstOfNumber(t, value, m.plain() == "mae" && below > mostOfRounding*value)
		return max(below, worstBelow), max(above, worstAbove)
	}
	return 0, 0
}

// blurOfOrder is the blur of a concordance, of which so much rests on the order within bins. Smooth risks in B equal bins leave about 1/2B open,
// and lose a multiple of its square that grows with the skill. Once most records share a bin, the table says nothing of the model.
func blurOfOrder(open, value float64) (below, above float64) {
	open, skill := max(open, 0), math.Abs(value-0.5)
	lost := min(open*open*max(3*skill/max(0.5-skill, 1e-9), 16*open), open)
	if open > mostUnordered {
		lost = open
	}
	return either(lost, lost*min(4*open, 1), value)
}

// blurOfPrecision takes a part of what each bin would add if its positive records came first. That part grows with the model's
// skill, and with the bin's share of the records that are flagged with it, for then it spans more of their risks.
func blurOfPrecision(t *table) (gain float64) {
	var found, flagged float64
	for bin := topBin(t); bin >= 0; bin-- {
		to := bin + 1
		if flagged == 0 {
			to = len(t.columns)
		}
		positives := max(lists.Sum(t.cells[1][bin:to]), 0)
		records := positives + max(lists.Sum(t.cells[0][bin:to]), 0)
		if records > 0 && !t.isTied(bin) {
			most := interpolatedPrecisions(found, flagged, positives, positives).value - interpolatedPrecisions(found, flagged, positives, records).value
			gain += float64(most * records / (flagged + records))
		}
		found, flagged = found+positives, flagged+records
	}
	area, _ := aurocOfVersion1(t)
	if math.IsNaN(area) { // no negative record can be seen
		return 0
	}
	skill := clip(2*area-1, 0)
	gain *= 1.3 * skill * skill * skill / t.rows[1]
	return gain * (1 + min(gain/mostBlur, 1)) // bins that hide much hide some of the skill too
}

// blurOfBrier moves the risk that stands for each bin as far as the bin allows. Bins that fit err in no common direction, so
// their squares are added, and the sum nears the worst case only when a few wide bins hold the records.
func blurOfBrier(t *table) (below, above float64) {
	var sorted float64 // what a calibrated model gains by its order within bins
	isSparse := func(bin int, beside float64) bool {
		return bin < 0 || bin == len(t.columns) || t.columns[bin] < beside/4
	}
	for bin, records := range t.columns {
		if math.IsNaN(t.divisor(records, 2)) || t.isTied(bin) {
			continue
		}
		from, to := t.bins.Range(bin)
		low, high, share, rate := float64(from), float64(to), records/t.total, clip(t.cells[1][bin]/records, 0)
		nearest, seen := min(max(rate, low), high), square(t.risk(bin)-rate)
		below += square(share * (seen - square(nearest-rate)))
		// A bin that reaches out into risks which no record has holds all of its own at the other edge.
		lowest, highest := (low+t.risk(bin))/2, (high+t.risk(bin))/2
		if isSparse(bin+1, records) {
			lowest = low
		}
		if isSparse(bin-1, records) {
			highest = high
		}
		above += square(share * (max(square(lowest-rate), square(highest-rate)) - seen))
		sorted += float64(share * min(square(high-low)/12, (nearest-low)*(high-nearest)))
	}
	return 1.5*root(below) + sorted, root(above)
}

// either returns a concordance's blur, given that away from one half and that towards it.
func either(away, towards, value float64) (below, above float64) {
	if value < 0.5 {
		return away, towards
	}
	return towards, away
}

// unordered is how much of AUROC rests on the order within bins that the team did not mark as tied.
func unordered(t *table) (share float64) {
	for bin := range t.columns {
		if !t.isTied(bin) {
			share += float64(t.cells[0][bin] * t.cells[1][bin])
		}
	}
	return share / max(2*t.rows[0]*t.rows[1], 1)
}

// unorderedInTime is [unordered] for a C-index.
func unorderedInTime(t *table) (share float64) {
	later := append([]float64(nil), t.columns...)
	for i := range t.intervals() {
		for bin := range later {
			later[bin] -= t.censored(i)[bin] + t.events(i)[bin]
			if !t.isTied(bin) {
				share += float64(t.events(i)[bin] * (later[bin] + (t.censored(i)[bin]+t.events(i)[bin])/2))
			}
		}
	}
	return share / max(t.sum(pairsOf(t).comparable), 1)
}

// unorderedInTimeNoise is at least about the standard deviation that noise gives [unorderedInTime].
func unorderedInTimeNoise(t *table) float64 {
	return math.Sqrt(t.noise.variance*float64(len(t.rows))*dot(t.columns, t.columns)) / max(t.sum(pairsOf(t).comparable), 1)
}

// unorderedNoise is about the standard deviation that noise gives [unordered].
func unorderedNoise(t *table) float64 {
	squares := dot(t.cells[0], t.cells[0]) + dot(t.cells[1], t.cells[1])
	return math.Sqrt(t.noise.variance*squares) / max(2*t.rows[0]*t.rows[1], 1)
}

// An estimate says too little once rounding makes up mostOfRounding of the squared error, or an outer bin has mostOutside times an equal share.
const mostOfRounding, mostOutside = 0.25, 2.5

// worstOfNumber is the blur if every record lies in the best corner of its cell, or in the worst. That is for a model which is
// finer than its table, or has left its bins. Any other gets only the best case of its outer bins, whose few records can decide a squared error.
// A spare bin always gets both cases.
func (m Metric) worstOfNumber(t *table, value float64, isCoarse bool) (below, above float64) {
	first, last := t.spares(), len(t.columns)-1-t.spares()
	isOuter := func(bin int) bool { return bin == first || bin == last }
	byRow, byBin := t.roundings()
	added, _ := t.mean(func(row, bin int) float64 { return byRow[row] + byBin[bin] })
	squares, _ := meanLoss(square)(t)
	for bin, records := range t.columns { // the records of a crowded bin can all lie at its far end
		low, high := t.predictionRange(bin)
		added += square(records / t.total * max(t.risk(bin)-low, high-t.risk(bin)))
	}
	isCoarse = isCoarse || added > mostOfRounding*squares || max(t.columns[first], t.columns[last]) > mostOutside*t.total/float64(last-first+1)+z*t.noiseInColumn(0)
	loss := map[string]func(float64) float64{"mae": math.Abs, "rmse": square, "r2": square, "mean_error": signed}[m.plain()]
	extreme := func(isBest bool) float64 {
		mean, _ := t.mean(func(row, bin int) float64 {
			truthLow, truthHigh := t.writtenRange(row)
			low, high := t.predictionRange(bin)
			least, most := low-truthHigh, high-truthLow
			switch {
			case !isCoarse && first <= bin && bin <= last && (!isBest || !isOuter(bin) || m.plain() == "mean_error"):
				return loss(t.risk(bin) - t.truth(row))
			case isBest:
				return min(loss(least), loss(min(max(0, least), most)))
			}
			return max(loss(least), loss(most))
		})
		return mean
	}
	best, worst := extreme(true), extreme(false)
	if m.plain() == "r2" {
		spread, _ := variance(t)
		return (worst - squares) / spread, (squares - best) / spread
	}
	return value - m.finish(best), m.finish(worst) - value
}

// roundings returns the mean square by which each row, and each bin, rounds its records.
func (t *table) roundings() (byRow, byBin []float64) {
	byRow, byBin = make([]float64, len(t.rows)), make([]float64, len(t.columns))
	for row := range byRow {
		low, high := t.writtenRange(row)
		byRow[row] = (high-low)*(high-low+2*float64(t.target.Resolution))/12 + square((low+high)/2-t.truth(row))
	}
	for bin := range byBin {
		low, high := t.predictionRange(bin)
		switch bin { // an outer bin holds a tail
		case t.spares():
			byBin[bin] = 2 * square(high-t.risk(bin))
		case len(byBin) - 1 - t.spares():
			byBin[bin] = 2 * square(t.risk(bin)-low)
		default:
			byBin[bin] = square(high-low) / 12
		}
	}
	return byRow, byBin
}

// blurOfNumber takes the rounding of the truth and of the prediction to add an error of its own to each record's (Sheppard, 1898).
// A table can also flatter a model by as much, as when the outer bins draw its wildest predictions in.
func (m Metric) blurOfNumber(t *table, value float64) (below, above float64) {
	// A truth that lies half way between two values of the grid always goes the same way, which shifts its row's by up to ties.
	// Truths that are heaped on round values can shift a row by all of its width, but not every row the same way.
	byRow, byBin := t.roundings()
	ties, heaps := make([]float64, len(t.rows)), 0.0
	for row := range byRow {
		low, high := t.writtenRange(row)
		ties[row] = min(high-low, float64(t.target.Resolution)) / 2
		heaps += float64(3 * byRow[row] * square(t.rows[row]/t.total))
	}
	for bin, records := range t.columns {
		heaps += float64(3 * byBin[bin] * square(records/t.total))
	}
	mean := func(of func(row, bin int, miss float64) float64) float64 {
		mean, _ := t.mean(func(row, bin int) float64 { return of(row, bin, t.risk(bin)-t.truth(row)) })
		return math.Abs(mean)
	}
	added := mean(func(row, bin int, _ float64) float64 { return byRow[row] + byBin[bin] })
	if m.plain() == "mean_error" { // a bin's prediction is the mean of a sample's, and a cell's records crowd to one side
		shift := max(0.1*root(added), root(heaps)) + mean(func(row, _ int, _ float64) float64 { return ties[row] })
		return shift, shift
	}
	squares := max(mean(func(_, _ int, miss float64) float64 { return square(miss) }), math.SmallestNonzeroFloat32)
	if m.plain() == "mae" { // rounding adds to an absolute error only where it can change the error's sign
		gained := mean(func(row, bin int, miss float64) float64 {
			reach := root(3 * (byRow[row] + byBin[bin]))
			return square(max(reach-math.Abs(miss), 0)) / max(2*reach, math.SmallestNonzeroFloat32)
		})
		shift := mean(func(row, _ int, miss float64) float64 { return math.Copysign(ties[row], miss) })
		return shift + max(3*gained, value*(1-root(1-1.5*added/squares))), shift + root(squares+added) - root(squares)
	}
	shift := mean(func(row, _ int, miss float64) float64 { return 2 * ties[row] * miss })
	if m.plain() == "rmse" {
		return value - root(squares-1.5*added-shift), root(squares+added+shift) - value
	}
	spread, _ := variance(t)
	return (added + shift) / spread, (1.5*added + shift) / spread
}
