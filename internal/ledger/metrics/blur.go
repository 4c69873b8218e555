package metrics

import "math"

// A table loses what differs within each cell, and so blurs the figures: it makes a model look worse, and the better
// the model, the more so. [Hidden] is the worst case, which is far too wide for an interval. This file estimates the usual
// case generously, and each interval is widened by that, so that it holds the figure on the exact truths and predictions.

// A figure is named as blurred if that could move it by over mostBlur, or an error by over mostBlurShare of itself.
const mostBlur, mostBlurShare = 0.02, 0.04

// blur returns how far the exact figure may lie below and above the one on this table.
func (m Metric) blur(t *table, value float64) (below, above float64) {
	switch m.Name {
	case "auroc":
		// Smooth risks in B equal bins leave about 1/2B open, and lose a multiple of its square that grows with the skill. Once most
		// records share a bin, the table says nothing of the model.
		open := max(unordered(t), 0)
		skill := math.Abs(value - 0.5)
		lost := min(open*open*max(3*skill/max(0.5-skill, 1e-9), 16*open), open)
		return either(lost, lost*min(4*open, 1), value)
	case "average_precision":
		open := max(unordered(t), 0)
		return 0, hiddenByPooling(t, 1) + (1-value)*min(4*open*open, 1)
	case "c_index":
		// The pairs whose order is unknown count as half right. The better the others are ordered, the better are they.
		open := hiddenByIntervals(t)["c_index"]
		skill := min(math.Abs(value-0.5)/max(0.5-open, 1e-9), 1)
		blind := min(open*(0.5+4*open), 1) // which reaches 1 before the table says nothing
		lost := open * max(skill*skill/2, blind)
		return either(lost, lost*blind, value)
	case "mae", "rmse", "r2", "mean_error":
		return m.blurOfNumber(t, value)
	}
	return 0, 0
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
		if !t.bins.IsTied(bin) {
			share += float64(t.cells[0][bin] * t.cells[1][bin])
		}
	}
	return share / max(2*t.rows[0]*t.rows[1], 1)
}

// unorderedNoise is about the standard deviation that noise gives [unordered].
func unorderedNoise(t *table) float64 {
	squares := dot(t.cells[0], t.cells[0]) + dot(t.cells[1], t.cells[1])
	return math.Sqrt(t.noise.variance*squares) / max(2*t.rows[0]*t.rows[1], 1)
}

// blurOfNumber takes the rounding of the truth and of the prediction to add an error of its own to each record's (Sheppard, 1898).
// A table can also flatter a model by as much, as when the outer bins draw its wildest predictions in.
func (m Metric) blurOfNumber(t *table, value float64) (below, above float64) {
	// A truth that lies half way between two values of the grid always goes the same way, which shifts its row's by up to ties.
	byRow, ties, byBin := make([]float64, len(t.rows)), make([]float64, len(t.rows)), make([]float64, len(t.columns))
	for row := range byRow {
		low, high := t.truthRange(row)
		byRow[row] = (high-low)*(high-low+2*float64(t.target.Resolution))/12 + square((low+high)/2-t.truth(row))
		ties[row] = min(high-low, float64(t.target.Resolution)) / 2
	}
	for bin := range byBin {
		low, high := t.predictionRange(bin)
		switch bin { // an outer bin holds a tail
		case 0:
			byBin[bin] = 2 * square(high-t.risk(bin))
		case len(byBin) - 1:
			byBin[bin] = 2 * square(t.risk(bin)-low)
		default:
			byBin[bin] = square(high-low) / 12
		}
	}
	mean := func(of func(row, bin int, miss float64) float64) float64 {
		mean, _ := t.mean(func(row, bin int) float64 { return of(row, bin, t.risk(bin)-t.truth(row)) })
		return math.Abs(mean)
	}
	added := mean(func(row, bin int, _ float64) float64 { return byRow[row] + byBin[bin] })
	if m.Name == "mean_error" { // a bin's prediction is the mean of a sample's, and a cell's records crowd to one side
		shift := 0.1*root(added) + mean(func(row, _ int, _ float64) float64 { return ties[row] })
		return shift, shift
	}
	squares := max(mean(func(_, _ int, miss float64) float64 { return square(miss) }), math.SmallestNonzeroFloat32)
	if m.Name == "mae" { // rounding adds to an absolute error only where it can change the error's sign
		gained := mean(func(row, bin int, miss float64) float64 {
			reach := root(3 * (byRow[row] + byBin[bin]))
			return square(max(reach-math.Abs(miss), 0)) / max(2*reach, math.SmallestNonzeroFloat32)
		})
		shift := mean(func(row, _ int, miss float64) float64 { return math.Copysign(ties[row], miss) })
		return shift + max(3*gained, value*(1-root(1-1.5*added/squares))), shift + root(squares+added) - root(squares)
	}
	shift := mean(func(row, _ int, miss float64) float64 { return 2 * ties[row] * miss })
	if m.Name == "rmse" {
		return value - root(squares-1.5*added-shift), root(squares+added+shift) - value
	}
	spread, _ := variance(t)
	return (added + shift) / spread, (1.5*added + shift) / spread
}
