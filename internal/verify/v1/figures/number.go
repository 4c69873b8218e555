package figures

import (
	"math"
)

// The formulas on a table of a number, whose rows are the values of its grid and whose columns are bins of the prediction.
// Each figure is that of the records with their truth rounded to the grid, and their prediction replaced by its bin's.

func (t *table) truth(row int) float64 { return float64(t.target.Grid[row]) }

// meanLoss is the mean over the records of some function of the prediction less the truth.
func meanLoss(loss func(float64) float64) formula {
	return func(t *table) (float64, slope) {
		return t.mean(func(row, bin int) float64 { return loss(t.risk(bin) - t.truth(row)) })
	}
}

func (t *table) mean(of func(row, column int) float64) (float64, slope) {
	var sum float64
	for row, counts := range t.cells {
		for column, count := range counts {
			sum += float64(count * of(row, column))
		}
	}
	value := sum / t.inAll()
	return value, func(row, column int) float64 { return (of(row, column) - value) / t.total }
}

func square(x float64) float64 { return float64(x * x) }
func signed(x float64) float64 { return x }

// variance is that of the truth.
func variance(t *table) (float64, slope) {
	mean, _ := t.mean(func(row, _ int) float64 { return t.truth(row) })
	return t.mean(func(row, _ int) float64 { return square(t.truth(row) - mean) })
}

// rSquared is undefined if the truth does not vary, or varies by less than noise could make it seem to.
func rSquared(t *table) (float64, slope) {
	missed, missedSlope := meanLoss(square)(t)
	spread, spreadSlope := variance(t)
	share := missed / spread
	if !(spread > swampedWithin*math.Sqrt(t.noiseVariance(spreadSlope))) {
		share = math.NaN()
	}
	return 1 - share, func(row, bin int) float64 {
		return (float64(share*spreadSlope(row, bin)) - missedSlope(row, bin)) / spread
	}
}

// padNumber counts the largest miss twice, to stand for the still larger ones that a test set of this size happened to lack.
func padNumber(t *table) {
	row, bin, largest := 0, 0, 0.0
	for i, counts := range t.cells {
		for j, count := range counts {
			if miss := math.Abs(t.risk(j) - t.truth(i)); count > 0 && miss >= largest {
				row, bin, largest = i, j, miss
			}
		}
	}
	t.add(row, bin, 1)
}

// truthRange returns the least and the greatest truth that are rounded to a row.
func (t *table) truthRange(row int) (low, high float64) {
	low = (t.truth(max(row-1, 0)) + t.truth(row)) / 2
	high = (t.truth(min(row+1, len(t.rows)-1)) + t.truth(row)) / 2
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
	return t.mayHoldInHugeBin() || (len(t.columns) >= FewestForErrors && beyond > most)
}

// isDecidedByLongBins reports whether a few records in a long bin could put a squared error far off, though the bins are not wide.
// The tail of an honest model can do that too, so as with the spare bins, it costs no other figure.
func (m Metric) isDecidedByLongBins(t *table) bool {
	if (m.plain() != "rmse" && m.plain() != "r2") || len(t.columns) < FewestForErrors || t.hasWideBins() {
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
		truthLow, truthHigh := t.truthRange(row)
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

// root is the square root of a mean square, which only noise can make negative.
func root(meanSquare float64) float64 { return math.Sqrt(max(meanSquare, 0)) }

// predictionGroups is how many points the plot of observed against predicted has, if the model gives so many different predictions.
const predictionGroups = 10

// observedPoint returns false if the bins hold so few records that noise could put the point far off.
func observedPoint(t *table, from, to int) (ObservedPoint, bool) {
	records := t.divisor(total(t.columns[from:to]), float64((to-from)*len(t.rows)))
	if math.IsNaN(records) {
		return ObservedPoint{}, false
	}
	p, counts := ObservedPoint{Records: uint64(records)}, make([]float64, len(t.rows))
	for bin := from; bin < to; bin++ {
		p.Predicted += float64(t.columns[bin]*t.risk(bin)) / records
	}
	for row := range counts {
		counts[row] = total(t.cells[row][from:to])
		p.Observed += float64(counts[row]*t.truth(row)) / records
	}
	var squares, ofNoise float64
	for row, count := range counts {
		squares += float64((max(count, 0) + float64(t.noise.variance*float64(to-from))) * square(t.truth(row)-p.Observed))
		ofNoise += float64(t.noise.variance * float64(to-from) * square(t.truth(row)-p.Observed))
	}
	// Noise that draws a point towards the middle of the grid also makes it look surer, so it is judged where the model put it too.
	var atPredicted float64
	for row := range counts {
		atPredicted += float64(t.noise.variance * float64(to-from) * square(t.truth(row)-min(max(p.Predicted, t.truth(0)), t.truth(len(counts)-1))))
	}
	deviation, tolerated := math.Sqrt(max(ofNoise, atPredicted))/records, MostNoise*(t.truth(len(counts)-1)-t.truth(0))
	if deviation > tolerated {
		return ObservedPoint{}, false
	}
	reach := z * math.Sqrt(squares) / records
	if deviation > 0 {
		reach *= nearLimit(deviation, tolerated)
	}
	within := func(value float64) float64 { return min(max(value, t.truth(0)), t.truth(len(counts)-1)) }
	p.Interval, p.Observed = Interval{within(p.Observed - reach), within(p.Observed + reach)}, within(p.Observed)
	p.Predicted = min(max(p.Predicted, t.risk(from)), t.risk(to-1))
	for i := range p.Quartiles {
		p.Quartiles[i] = shortest(t.target.Grid[quantile(counts, float64(i+1)/4)])
	}
	return p, true
}

// quantile returns the first place at which the counts so far reach a share of all.
func quantile(counts []float64, share float64) int {
	left := share * total(counts)
	for i, count := range counts {
		left -= count
		if left <= 0 {
			return i
		}
	}
	return len(counts) - 1
}
