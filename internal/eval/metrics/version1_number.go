package metrics

import (
	"math"
)

// Version 1's formulas on a table of a number, whose rows are the values of its grid and whose columns are bins of the prediction.
// Each figure is that of the records with their truth rounded to the grid, and their prediction replaced by its bin's.

// writtenRange is [table.recordedRange] with the lesser slack that version 1 had.
func (t *table) writtenRange(row int) (low, high float64) {
	low, high = t.truthRange(row)
	if resolution := float64(t.target.Resolution); resolution > 0 {
		const slack = 1e-3 // for a grid's 32 bits
		low, high = math.Ceil(low/resolution-slack)*resolution, math.Floor(high/resolution+slack)*resolution
	}
	return min(low, t.truth(row)), max(high, t.truth(row))
}

// predictionRange returns a bin's edges. The outer bins have none on one side, and are taken to end where the grid does.
func (t *table) predictionRange(bin int) (low, high float64) {
	low, high = min(t.truth(0), t.risk(bin)), max(t.truth(len(t.rows)-1), t.risk(bin))
	if bin > 0 {
		low = float64(t.bins.Edges[bin-1])
	}
	if bin < len(t.bins.Edges) {
		high = float64(t.bins.Edges[bin])
	}
	return low, high
}

// spares returns how many bins at either end are [spareBins], which shows in where the outer ones begin.
func (t *table) spares() int {
	low, high := wildBeyond(t.target.Grid)
	if edges := t.bins.Edges; t.noise.variance > 0 || len(t.columns) < fewestWithSpares || edges[0] > low || edges[len(edges)-1] < high {
		return 0
	}
	return spareBins
}

// mayHoldWild reports whether a record may lie in an outer bin. Those have no end, so nothing bounds its miss. Noise is there to hide one record.
func (t *table) mayHoldWild() bool {
	return t.noise.variance > 0 || t.columns[0] > 0 || t.columns[len(t.columns)-1] > 0
}

// mayHoldInHugeBin reports whether a record may lie in an inner bin, other than a spare one, that reaches further from its value than the
// grid is long. Such a bin hides a wild prediction as an outer one does, and clipping to the outer ones does not tame that.
func (t *table) mayHoldInHugeBin() bool {
	span := t.truth(len(t.rows)-1) - t.truth(0)
	for bin := max(t.spares(), 1); bin < len(t.columns)-max(t.spares(), 1); bin++ {
		low, high := t.predictionRange(bin)
		if max(t.risk(bin)-low, high-t.risk(bin)) > span && (t.noise.variance > 0 || t.columns[bin] > 0) {
			return true
		}
	}
	return false
}

// hasWideBins reports whether a record may lie in a huge bin, or the bins reach so much further than the grid's steps that they could hide
// a share of even a blind model's error. Those that package binning chose for 640 models on real and made-up columns stayed under half of that share.
// The outermost bins have no end, and a record there leaves only the clipped errors, so that side of them is not counted.
func (t *table) hasWideBins() bool {
	beyond, slope := t.mean(func(row, bin int) float64 { return math.Max(t.overreach(row, bin)) })
	seen, _ := meanLoss(math.Abs)(t)
	most := float64(mostBlurShare*max(seen, t.baselines()["mae"])) + float64(swampedWithin*math.Sqrt(t.noiseVariance(slope)))
	return t.mayHoldInHugeBin() || (len(t.columns) >= fewestForErrors && beyond > most)
}

// isDecidedByLongBins reports whether a few records in a long bin could put a squared error far off, though the bins are not wide.
// The tail of an honest model can do that too, so as with the spare bins, it costs no other figure.
func (m Metric) isDecidedByLongBins(t *table) bool {
	if (m.plain() != "rmse" && m.plain() != "r2") || len(t.columns) < fewestForErrors || t.hasWideBins() {
		return false
	}
	squares, _ := meanLoss(square)(t)
	return t.overreachInSquares() > 2*mostBlurShare*max(squares, square(t.baselines()["rmse"])/4)
}

// overreachInSquares returns the most that [table.overreach] could add to the mean squared error, as far as that is beyond noise.
func (t *table) overreachInSquares() float64 {
	added, slope := t.mean(func(row, bin int) float64 {
		miss := t.risk(bin) - t.truth(row)
		down, up := t.overreach(row, bin)
		return max(square(miss-down), square(miss+up)) - square(miss)
	})
	return added - float64(swampedWithin*math.Sqrt(t.noiseVariance(slope)))
}

// overreach returns how far a bin reaches from its value on either side, past three steps of the grid at a row. It is 0 for a spare bin.
func (t *table) overreach(row, bin int) (down, up float64) {
	if bin < t.spares() || bin >= len(t.columns)-t.spares() {
		return 0, 0
	}
	low, high := t.predictionRange(bin)
	step := (t.truth(min(row+1, len(t.rows)-1)) - t.truth(max(row-1, 0))) / 2
	allowed := float64(3 * max(float64(len(t.rows))/float64(len(t.columns)), 1) * step)
	return one(bin > 0) * max(t.risk(bin)-low-allowed, 0), one(bin < len(t.columns)-1) * max(high-t.risk(bin)-allowed, 0)
}

// strays says why a few wild predictions could put an error far off, or is empty.
func (m Metric) strays(t *table) string {
	switch {
	case m.source >= numberTable && t.noise.variance > 0 && t.hasWideBins():
		return wideBins
	case m.source >= numberTable && (t.noise.variance > 0 || t.spares() > 0) && m.isDecidedByLongBins(t):
		return wideBins
	case m.source != numberTable:
	case t.spares() > 0 && (t.mayHoldWild() || m.isDecidedBySpares(t)):
		return strayed
	case t.mayHoldWild():
		return unbounded
	}
	return ""
}

// isDecidedBySpares reports whether the records in the spare bins could put a figure far off.
func (m Metric) isDecidedBySpares(t *table) bool {
	spares, last := t.spares(), len(t.columns)-1
	loss, finish, baseline := math.Abs, signed, t.baselines()["mae"]
	if m.Name == "rmse" || m.Name == "r2" {
		loss, finish, baseline = square, root, t.baselines()["rmse"]
	}
	seen, _ := meanLoss(loss)(t)
	worst, _ := t.mean(func(row, bin int) float64 {
		if spares <= bin && bin <= last-spares {
			return loss(t.risk(bin) - t.truth(row))
		}
		low, high := t.predictionRange(bin)
		return max(loss(low-t.truth(row)), loss(high-t.truth(row)))
	})
	// Any doubt is a large share of a near-perfect model's error, and its interval already has the worst case of every cell.
	return finish(worst)-finish(seen) > mostBlurShare*max(finish(seen), baseline/2)
}

// hiddenByRounding puts every record in the best corner of its cell, and then in the worst.
func hiddenByRounding(t *table) Hidden {
	gaps := func(row, bin int) (least, most float64) {
		truthLow, truthHigh := t.writtenRange(row)
		low, high := t.predictionRange(bin)
		return max(low-truthHigh, truthLow-high, 0), max(high-truthLow, truthHigh-low)
	}
	hide := func(loss, finish func(float64) float64) float64 {
		seen, _ := meanLoss(loss)(t)
		best, _ := t.mean(func(row, bin int) float64 { least, _ := gaps(row, bin); return loss(least) })
		worst, _ := t.mean(func(row, bin int) float64 { _, most := gaps(row, bin); return loss(most) })
		return max(finish(worst)-finish(seen), finish(seen)-finish(best), 0)
	}
	if math.IsNaN(t.inAll()) {
		return nil
	}
	mae, rmse := hide(math.Abs, signed), hide(square, root)
	return Hidden{"mae": mae, "rmse": rmse, "clipped_mae": mae, "clipped_rmse": rmse}
}

// A number with exact counts and at least fewestWithSpares bins had spareBins at either end.
const spareBins, fewestWithSpares = 3, 32

// isRow reports whether a bin rounds predictions just as an inner row of the target rounds six or more possible truths.
func (t *table) isRow(bin, row int) bool {
	if row <= 0 || row >= len(t.target.Grid)-1 {
		return false
	}
	border := func(row int) float32 {
		return float32((float64(t.target.Grid[row]) + float64(t.target.Grid[row+1])) / 2)
	}
	low, high := t.bins.Range(bin)
	return border(row)-border(row-1) >= 6*t.target.Resolution && t.bins.Risks[bin] == t.target.Grid[row] && low == border(row-1) && high == border(row)
}

// wildBeyond returns the predictions that lie a quarter of a grid's range past its ends.
func wildBeyond(grid []float32) (low, high float32) {
	first, last := float64(grid[0]), float64(grid[len(grid)-1])
	return float32(max(first-(last-first)/4, -math.MaxFloat32/2)), float32(min(last+(last-first)/4, math.MaxFloat32/2))
}
