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
		// Smooth risks in B equal bins leave about 1/2B open, and lose about the square of that. Once most
		// records share a bin, the table says nothing of the model.
		open := max(unordered(t), 0)
		lost := min(4*open*open, open)
		return lost * min(4*open, 1), lost
	case "average_precision":
		open := max(unordered(t), 0)
		return 0, hiddenByPooling(t) + (1-value)*min(4*open*open, 1)
	case "c_index":
		// The pairs whose order is unknown count as half right. The better the others are ordered, the better are they.
		open := hiddenByIntervals(t)["c_index"]
		skill := min(math.Abs(value-0.5)/max(0.5-open, 1e-9), 1)
		lost := open * max(skill*skill, min(2*open, 1))
		if value < 0.5 {
			return lost, lost * min(2*open, 1)
		}
		return lost * min(2*open, 1), lost
	case "mae", "rmse", "r2", "mean_error":
		return m.blurOfNumber(t, value)
	}
	return 0, 0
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
// That holds while a model's errors are wider than the cells. As they get narrower, the table can also flatter it.
func (m Metric) blurOfNumber(t *table, value float64) (below, above float64) {
	byRow, byBin := make([]float64, len(t.rows)), make([]float64, len(t.columns))
	for row := range byRow {
		low, high := t.truthRange(row)
		byRow[row] = (high-low)*(high-low+2*float64(t.target.Resolution))/12 + square((low+high)/2-t.truth(row))
	}
	for bin := range byBin {
		low, high := t.predictionRange(bin)
		if bin == 0 {
			low = 2*t.risk(bin) - high
		} else if bin == len(byBin)-1 {
			high = 2*t.risk(bin) - low
		}
		byBin[bin] = square(high-low) / 12
	}
	added, _ := t.mean(func(row, bin int) float64 { return byRow[row] + byBin[bin] })
	squares, _ := meanLoss(square)(t)
	added, squares = max(added, 0), max(squares, 0)
	flattered := added * min(4*added/max(squares, math.SmallestNonzeroFloat32), 1)
	switch m.Name {
	case "rmse":
		return value - root(squares-1.5*added), root(squares+flattered) - value
	case "r2":
		spread, _ := variance(t)
		return flattered / spread, 1.5 * added / spread
	case "mean_error": // a bin's prediction is the mean of a sample's, and a cell's records crowd to one side
		return 0.1 * root(added), 0.1 * root(added)
	}
	// Rounding adds to an absolute error only where it can change the error's sign.
	gained, _ := t.mean(func(row, bin int) float64 {
		reach := root(3 * (byRow[row] + byBin[bin]))
		return square(max(reach-math.Abs(t.risk(bin)-t.truth(row)), 0)) / max(2*reach, math.SmallestNonzeroFloat32)
	})
	return 3 * max(gained, 0), root(squares+flattered) - root(squares)
}
