package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// The table of a time or a number has each truth only to the nearest value of a grid. From version 3 on, the intervals
// of the figures that read those rows allow for what the truths really were.

const (
	tooCoarse = "the challenge's grid is too coarse for the spread of the truths"
	// mostRounding is the most by which rounding the truths may be expected to move an R² that is shown.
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
		m.shift(c.Figure("mae"), t.changeOffGrid(math.Abs, t.risk))
		m.shift(c.Figure("mean_error"), t.changeOffGrid(signed, t.risk))
		ofSquares = t.changeOffGrid(square, t.risk)
		m.shift(c.Figure("rmse"), ofSquares)
	}
	if metric := Find(c.Figure("r2")); *metric.field(m) != nil {
		c.allowInR2(m, metric, ofSquares)
	}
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

// changeOffGrid returns the least and the most by which the mean loss of each bin's prediction can change, once the truths are not rounded.
func (t *table) changeOffGrid(of func(miss float64) float64, prediction func(bin int) float64) (change Interval) {
	for side := range change {
		change[side], _ = t.mean(func(row, bin int) float64 {
			low, high := t.truthRange(row)
			at := func(truth float64) float64 { return of(loss.Clipped(t.terms, prediction(bin)-truth)) }
			return Interval{min(at(low), at(high), at(min(max(prediction(bin), low), high))), max(at(low), at(high))}[side] - at(t.truth(row))
		})
	}
	return change.holding(Interval{}) // only noise could put it to one side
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
	mean, _ := t.mean(func(row, _ int) float64 { return t.truth(row) })
	blind := func(int) float64 { return mean }
	ofSpread, ofMean := t.changeOffGrid(square, blind), t.changeOffGrid(signed, blind)
	least, most := spread+ofSpread[0]-square(max(-ofMean[0], ofMean[1])), spread+ofSpread[1]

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
	if c.Errors == nil {
		return
	}
	// Where the roundings could account for all of an R², it is held to what the bins show, in which they cancel.
	// A model's bins keep most of what it explains, so twice that leaves any other figure as it is.
	if floor := 1 - square(m.Enclosures[c.Figure("rmse")][1])/least; floor <= 0 {
		shown := (float64(2*t.explained(mean)) - square(*m.Named(c.Figure("mean_error")))) / spread
		*value = min(*value, max(shown, floor))
		m.Intervals[metric.Name] = m.Intervals[metric.Name].holding(Interval{*value, *value})
		if ends, found := m.Enclosures[metric.Name]; found {
			m.Enclosures[metric.Name] = ends.holding(Interval{*value, *value})
		}
	}
}

// explained returns by how much the bins' values lower the variance of truths that have this mean, or 0 if they do not.
func (t *table) explained(mean float64) float64 {
	usual := t.risk(quantile(t.columns, 0.5)) // which keeps the result for a single bin at exactly 0
	centre, _ := t.mean(func(_, bin int) float64 { return t.risk(bin) - usual })
	explained, _ := t.mean(func(row, bin int) float64 {
		prediction := t.risk(bin) - usual - centre
		return prediction * (float64(2*(t.truth(row)-mean)) - prediction)
	})
	return max(explained, 0)
}
