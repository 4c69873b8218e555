package metrics

import (
	"cmp"
	"math"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
)

// The formulas on a table of a number, whose rows are the values of its grid and whose columns are bins of the prediction.
// If its errors are counted, the figures come from their table. In a challenge of version 1, the bins' values and the truths are both rounded to the grid.
// A histogram of risk is such a table too, whose truths are 0 and 1.

func (t *table) truth(row int) float64 {
	if t.target == nil {
		return float64(row)
	}
	return float64(t.target.Grid[row])
}

// miss returns the prediction less the truth for the records of a cell.
func (t *table) miss(row, column int) float64 {
	if t.errors != nil {
		return loss.Clipped(t.terms, t.errors[column].Value)
	}
	return loss.Clipped(t.terms, t.risk(column)-t.truth(row))
}

// meanLoss is the mean over the records of some function of the prediction less the truth.
func meanLoss(loss func(float64) float64) formula {
	return func(t *table) (float64, slope) {
		return t.mean(func(row, bin int) float64 { return loss(t.miss(row, bin)) })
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

// variance is that of the truth: the squared error of always predicting its centre, which is clipped as any other is.
func variance(t *table) (float64, slope) {
	centre := t.centre()
	return t.mean(func(row, _ int) float64 { return square(loss.Clipped(t.terms, t.truth(row)-centre)) })
}

// rSquared is undefined if the truth does not vary, or varies by less than noise could make it seem to.
// Its slope means nothing in a table of errors: see [countedR2Interval].
func rSquared(t *table) (float64, slope) {
	missed, missedSlope := meanLoss(square)(t)
	spread, spreadSlope := variance(cmp.Or(t.truths, t))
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
			if miss := math.Abs(t.miss(i, j)); count > 0 && miss >= largest {
				row, bin, largest = i, j, miss
			}
		}
	}
	t.add(row, bin, 1)
	if !t.method.IgnoresUnseen { // a few dozen records lack more of the tail
		t.add(row, bin, 4*min(fewRecords/t.total, 1))
	}
}

// truthRange returns the least and the greatest truth that are rounded to a row.
func (t *table) truthRange(row int) (low, high float64) {
	if t.target == nil {
		return t.truth(row), t.truth(row)
	}
	return (t.truth(max(row-1, 0)) + t.truth(row)) / 2, (t.truth(min(row+1, len(t.rows)-1)) + t.truth(row)) / 2
}

// missRange returns the least and the greatest miss in a cell, for truths off the grid. It allows for the
// bin's value, and for any prediction in the bin once that is clipped to the range of the truths.
func (t *table) missRange(row, column int) (least, most float64) {
	if t.errors != nil { // the truth and the prediction were each rounded by up to half a step
		return loss.Clipped(t.terms, t.errors[column].Least-t.errorStep()), loss.Clipped(t.terms, t.errors[column].Most+t.errorStep())
	}
	clipped := func(edge float32) float64 { return min(max(float64(edge), t.truth(0)), t.truth(len(t.rows)-1)) }
	from, to := t.bins.Range(column)
	truthLow, truthHigh := t.truthRange(row)
	return min(clipped(from), t.risk(column)) - truthHigh, max(clipped(to), t.risk(column)) - truthLow
}

// encloseLoss gives every record the best miss that its cell allows, and then the worst.
func encloseLoss(loss func(float64) float64) enclosure {
	return func(t *table) (Interval, bool) {
		return t.encloseMean(func(row, column int) (best, worst float64) {
			least, most := t.missRange(row, column)
			return min(loss(least), loss(min(max(0, least), most))), max(loss(least), loss(most))
		}), true
	}
}

// encloseMean takes the least and the greatest loss in each cell. With noise, each end is that of a 95% interval.
func (t *table) encloseMean(inCell func(row, column int) (best, worst float64)) Interval {
	best, bestSlope := t.mean(func(row, column int) float64 { best, _ := inCell(row, column); return best })
	worst, worstSlope := t.mean(func(row, column int) float64 { _, worst := inCell(row, column); return worst })
	return Interval{best - float64(z*root(t.noiseVariance(bestSlope))), worst + float64(z*root(t.noiseVariance(worstSlope)))}
}

// encloseR2 rests on this: rounding the truths changes their standard deviation by no more than the root mean square of the roundings.
func encloseR2(t *table) (Interval, bool) {
	squares, _ := encloseLoss(square)(t)
	truths, step := t, 0.0
	if t.errors != nil { // whose truths are rounded to their scale
		truths, step = t.truths, t.errorStep()
	}
	spread, _ := variance(truths)
	rounding, _ := truths.mean(func(row, _ int) float64 {
		low, high := truths.truthRange(row)
		return square(max(truths.truth(row)-low, high-truths.truth(row)) + step/2)
	})
	least, most := root(spread)-root(rounding), root(spread)+root(rounding)
	return Interval{1 - squares[1]/square(least), 1 - squares[0]/square(most)}, least > 0 && t.noise.variance == 0 && t.terms.GetLoss() == nil
}

// root is the square root of a mean square, which only noise can make negative.
func root(meanSquare float64) float64 { return math.Sqrt(max(meanSquare, 0)) }

// predictionGroups is how many points the plot of observed against predicted has, if the model gives so many different predictions.
const predictionGroups = 10

// ObservedPoint sets the mean prediction of a group of records, of about equal size, against what was observed in them.
type ObservedPoint struct {
	Predicted float64  `json:"predicted"`
	Observed  float64  `json:"observed"` // the mean
	Interval  Interval `json:"interval"` // of that mean
	// Quartiles are those of the observed values.
	Quartiles [3]float64 `json:"quartiles"`
	Records   uint64     `json:"records"`
}

// observedPoint returns false if the bins hold so few records that noise could put the point far off.
func observedPoint(t *table, from, to int) (ObservedPoint, bool) {
	records := t.divisor(lists.Sum(t.columns[from:to]), float64((to-from)*len(t.rows)))
	if math.IsNaN(records) {
		return ObservedPoint{}, false
	}
	p, counts := ObservedPoint{Records: uint64(records)}, make([]float64, len(t.rows))
	for bin := from; bin < to; bin++ {
		p.Predicted += float64(t.columns[bin]*t.risk(bin)) / records
	}
	for row := range counts {
		counts[row] = lists.Sum(t.cells[row][from:to])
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
	ends := Interval{p.Observed - reach, p.Observed + reach}
	for row := 0; row < len(counts) && !t.method.IgnoresGrid; row++ { // each truth may be at either end of its row
		low, high := t.truthRange(row)
		ends = Interval{ends[0] + float64(counts[row]*(low-t.truth(row)))/records, ends[1] + float64(counts[row]*(high-t.truth(row)))/records}
	}
	p.Interval, p.Observed = Interval{within(ends[0]), within(ends[1])}, within(p.Observed)
	p.Predicted = min(max(p.Predicted, t.risk(from)), t.risk(to-1))
	for i := range p.Quartiles {
		p.Quartiles[i] = shortest(t.target.Grid[quantile(counts, float64(i+1)/4)])
	}
	return p, true
}

// quantile returns the first place at which the counts so far reach a share of all.
func quantile(counts []float64, share float64) int {
	left := share * lists.Sum(counts)
	for i, count := range counts {
		left -= count
		if left <= 0 {
			return i
		}
	}
	return len(counts) - 1
}
