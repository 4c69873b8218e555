package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// The table of a time or a number has each truth only to the nearest value of a grid. The intervals
// of the figures that read those rows allow for what the truths really were.

const (
	tooCoarse  = "the challenge's grid is too coarse for the spread of the truths"
	tooRounded = "the challenge's grid is too coarse to show so small an error"
	// mostRounding is the most by which rounding the truths may be expected to move an R² that is shown, or an error as a share of itself.
	mostRounding = 0.02
	// leastOfVariance is the share of the truths' variance that must be certain, however they were rounded.
	leastOfVariance = 0.1
)

// allowForGrid takes the figures of the table, with their intervals.
func (c Counts) allowForGrid(m *Metrics) {
	if c.Kind == target.Survival && m.CIndex != nil {
		m.Intervals["c_index"] = onExactTimes(c.values(), *m.CIndex, m.Intervals["c_index"])
	}
	if c.Kind != target.Number {
		return
	}
	t := c.values()
	var ofSquares Interval
	if target.IsOnGrid(c.Target) {
		m.shift(c.Figure("mae"), t.changeOffGrid(t.truthRange, math.Abs, t.risk))
		m.shift(c.Figure("mean_error"), t.changeOffGrid(t.truthRange, signed, t.risk))
		ofSquares = t.changeOffGrid(t.truthRange, square, t.risk)
		m.shift(c.Figure("rmse"), ofSquares)
	}
	if metric := Find(c.Figure("r2")); *metric.field(m) != nil {
		c.allowInR2(m, metric, ofSquares)
	}
}

// doubtRoundedErrors is for a number of which hospitals enrolled only the grid's nearest values. A prediction in the truth's own row then counts
// as no error at all, so a good model's errors are too low. It adds a doubt to each that would move by over [mostRounding] of itself
// if the truths were spread evenly over their rows, or with noise by over [mostNoiseShare].
func (c Counts) doubtRoundedErrors(m *Metrics, doubts map[string]doubt) map[string]doubt {
	if c.Kind != target.Number || !target.IsOnGrid(c.Target) {
		return doubts
	}
	t, most := c.values(), mostRounding
	if c.Signed != nil {
		most = mostNoiseShare
	}
	for name, of := range map[string]func(float64) float64{c.Figure("mae"): math.Abs, c.Figure("rmse"): square} {
		if figure := m.Named(name); figure != nil && math.Abs(Find(name).finish(t.meanOverRows(of))-*figure) > most**figure {
			d := doubts[name]
			d.isRounded = true
			doubts = with(doubts, name, d)
		}
	}
	return doubts
}

// meanOverRows returns the mean loss of each bin's prediction, if each row's truths are spread evenly over it.
func (t *table) meanOverRows(of func(miss float64) float64) float64 {
	const parts = 8
	mean, _ := t.mean(func(row, bin int) (sum float64) {
		low, high := t.recordedRange(row)
		for part := 0.5; part < parts; part++ {
			sum += of(loss.Clipped(t.terms, t.risk(bin)-low-float64((high-low)*part)/parts))
		}
		return sum / parts
	})
	return mean
}

// onExactTimes allows for the pairs within one interval of time, which the grid does not compare. The model may order them in any way from chance to
// perfectly, or if it runs the wrong way, to perfectly wrongly.
func onExactTimes(t *table, value float64, ends Interval) Interval {
	var within, between float64
	later := t.total
	for i := range t.intervals() {
		censored, events := t.rows[2*i], t.rows[2*i+1]
		later -= censored + events
		within, between = within+float64(max(events, 0)*max(events/2+censored, 0)), between+float64(events*later)
	}
	share, hidden := within/(within+between), Interval{0.5, 0.5}.holding(Interval{one(value >= 0.5), one(value >= 0.5)})
	return ends.holding(Interval{ends[0] + float64(share*(hidden[0]-ends[0])), ends[1] + float64(share*(hidden[1]-ends[1]))})
}

// changeOffGrid returns the least and the most by which the mean loss of each bin's prediction can change, once the truths lie anywhere in their rows' ranges.
func (t *table) changeOffGrid(rangeOf func(row int) (low, high float64), of func(miss float64) float64, prediction func(bin int) float64) (change Interval) {
	for side := range change {
		change[side], _ = t.mean(func(row, bin int) float64 {
			low, high := rangeOf(row)
			at := func(truth float64) float64 { return of(loss.Clipped(t.terms, prediction(bin)-truth)) }
			return Interval{min(at(low), at(high), at(min(max(prediction(bin), low), high))), max(at(low), at(high))}[side] - at(t.truth(row))
		})
	}
	return change.holding(Interval{}) // only noise could put it to one side
}

// changeInVariance is the same for the truths' variance.
func (t *table) changeInVariance(rangeOf func(row int) (low, high float64)) Interval {
	centre := t.centre()
	blind := func(int) float64 { return centre }
	ofSquares, ofMean := t.changeOffGrid(rangeOf, square, blind), t.changeOffGrid(rangeOf, signed, blind)
	return Interval{ofSquares[0] - square(max(-ofMean[0], ofMean[1])), ofSquares[1]}
}

// shift moves the ends of a figure's interval, if it has one, by a change in what its formula gives.
func (m *Metrics) shift(name string, change Interval) {
	ends, found := m.Intervals[name]
	if !found {
		return
	}
	metric := Find(name)
	for side, end := range ends {
		if metric.rooted {
			end = square(end)
		}
		ends[side] = metric.finish(end + change[side])
	}
	m.Intervals[name] = ends
}

// allowInR2 takes by how much the truths' rounding can have changed the mean squared error.
func (c Counts) allowInR2(m *Metrics, metric *Metric, ofSquares Interval) {
	t, value := c.values(), *metric.field(m)
	spread, _ := variance(t)
	ofSpread := t.changeInVariance(t.truthRange)
	if unit := float64(c.Resolution); unit > 0 {
		// Nothing holds a hospital to the resolution. Finer truths would typically change the variance by a twelfth of its square, and this allows three times that.
		recorded, finer := t.changeInVariance(t.recordedRange), square(unit)/4
		ofSpread = Interval{max(ofSpread[0], recorded[0]-finer), min(ofSpread[1], recorded[1]+finer)}
	}
	least, most := spread+ofSpread[0], spread+ofSpread[1]

	// Sheppard's correction is what rounding adds to a variance if the truths are spread evenly over each row.
	added, _ := t.mean(func(row, _ int) float64 {
		low, high := t.truthRange(row)
		return max(square(high-low)-square(float64(c.Resolution)), 0) / 12
	})
	if !(least > leastOfVariance*spread) || min(1-*value, 1)*added > mostRounding*spread {
		m.leaveOut(metric, tooCoarse)
		return
	}
	offGrid := func(ends Interval) Interval {
		return Interval{
			metric.clip(1 - (float64((1-ends[0])*spread)+ofSquares[1])/least),
			metric.clip(1 - (float64((1-ends[1])*spread)+ofSquares[0])/most),
		}
	}
	m.Intervals[metric.Name] = offGrid(m.Intervals[metric.Name])
	// Only the roundings can put a constant above 0. Any other R² stays as it is, and so in the order of the squared errors.
	if *value > 0 && c.Errors != nil && c.isOfAConstant() {
		*value = 0
		m.Intervals[metric.Name] = m.Intervals[metric.Name].holding(Interval{})
		if ends, found := m.Enclosures[metric.Name]; found {
			m.Enclosures[metric.Name] = ends.holding(Interval{})
		}
	}
}

// isOfAConstant reports whether one prediction for every record would give both of a number's exact tables.
// The bins alone cannot tell, since one may hold very different predictions. But a constant's errors mirror the truths, record for record.
func (c Counts) isOfAConstant() bool {
	errors := c.errorTable()
	t, step := errors.truths, errors.errorStep()
	usual := t.risk(quantile(t.columns, 0.5))
	for bin, records := range t.columns {
		if records > 0 && math.Abs(t.risk(bin)-usual) > step {
			return false
		}
	}
	least, most := math.Inf(-1), math.Inf(1) // that the constant can be
	column, unmatched := len(errors.columns), 0.0
	for row, records := range t.rows {
		low, high := t.recordedRange(row)
		for records > 0 {
			for unmatched == 0 {
				if column == 0 {
					return false
				}
				column--
				unmatched = errors.columns[column]
			}
			least, most = max(least, low+errors.errors[column].Least-step), min(most, high+errors.errors[column].Most+step)
			matched := min(records, unmatched)
			records, unmatched = records-matched, unmatched-matched
		}
	}
	return least <= most
}

// recordedRange narrows [table.truthRange] to the multiples of the target's resolution, if it has one.
func (t *table) recordedRange(row int) (low, high float64) {
	const slack = 0.01 // of a unit, for the last bits of a float32
	low, high = t.truthRange(row)
	if unit := float64(t.target.Resolution); unit > 0 {
		return min(float64(unit*math.Ceil(low/unit-slack)), t.truth(row)), max(float64(unit*math.Floor(high/unit+slack)), t.truth(row))
	}
	return low, high
}
