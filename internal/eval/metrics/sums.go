package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The figures of a target's losses. With exact counts they are means over a table, and with noise they come from sums of their own.

// A Sum is the total of one loss's integers over the records, with any noise.
type Sum struct {
	Figure string `json:"figure"`
	Total  int64  `json:"total"`
	// These are as in [Noisy].
	Sigma        float64 `json:"sigma"`
	AllowedSigma float64 `json:"allowed_sigma,omitempty"`
}

func (s Sum) allowed() float64 { return max(s.Sigma, s.AllowedSigma) }

// columnShare is how far the error that stands for a column of errors can be from any other in it, as a share of itself.
const columnShare = 0.02

// fewRecords is the most on which an interval allows in full for large losses that were not seen.
const fewRecords = 30

func hasRule(rule wire.Loss_Rule) func(*wire.Target) bool {
	return func(t *wire.Target) bool { return t.GetLoss().GetRule() == rule }
}

// meanOfRule is for a loss of classes: on a histogram of risk, or else on a confusion matrix.
func meanOfRule(t *table) (float64, slope) {
	at := loss.Of(t.terms)[0].At
	if t.terms.Loss.Rule == wire.Loss_RULE_COST {
		return t.mean(func(row, class int) float64 { return at(row, float64(class)) })
	}
	return t.mean(func(row, bin int) float64 { return at(row, t.risk(bin)) })
}

// encloseLogLoss gives every record the better edge of its bin, and then the worse.
func encloseLogLoss(t *table) (Interval, bool) {
	at := loss.Of(t.terms)[0].At
	return t.encloseMean(func(row, bin int) (best, worst float64) {
		low, high := t.bins.Range(bin)
		a, b := at(row, float64(low)), at(row, float64(high))
		return min(a, b), max(a, b)
	}), true
}

// blindLoss returns the least mean loss of a model that gives every record the same class or risk.
func (t *table) blindLoss(l loss.Loss) float64 {
	meanAt := func(output float64) (mean float64) {
		for row, records := range t.rows {
			mean += float64(records*l.At(row, output)) / t.total
		}
		return max(mean, 0)
	}
	if t.terms.Loss.Rule == wire.Loss_RULE_LOG_LOSS {
		weights := t.terms.Loss.Weights
		return meanAt(clip(float64(weights[1]*t.rows[1])/max(dot(weights, t.rows), math.SmallestNonzeroFloat32), 0))
	}
	least := math.Inf(1)
	for class := range t.rows {
		least = min(least, meanAt(float64(class)))
	}
	return least
}

// hasSums reports whether the table's losses come from sums.
func (c Counts) hasSums() bool { return c.Sums() != nil }

// isSummed reports whether the named figure does.
func (c Counts) isSummed(name string) bool {
	return c.hasSums() && (c.Kind == target.Number || c.Kind == target.Region || c.Sums()[0].Figure == name)
}

func (c Counts) sumsFit() bool {
	return slices.EqualFunc(c.Sums(), loss.Of(c.Target), func(s Sum, l loss.Loss) bool { return s.Figure == l.Figure })
}

// An estimate is the mean of a loss, and the standard deviation that noise gives it.
type estimate struct {
	mean, deviation float64
	noise           quotient
}

// A divisor is the number of records that some sums are over, which is NaN if noise hides it.
type divisor struct {
	records, variance float64
	// missing is how many of those that were enrolled have withdrawn. Noise can make it negative.
	missing   float64
	hasBlanks bool // the sums hold [loss.Loss.Blank] for each of those
}

// divisorOf takes a table of the same records, and what each adds to the sum that counts those who remain.
func (n *Noisy) divisorOf(t *table, each uint64) divisor {
	if n == nil || n.Remaining == nil {
		return divisor{records: t.inAll(), variance: t.noiseVariance(func(int, int) float64 { return 1 })} // a subgroup's number has noise too
	}
	records, deviation := float64(n.Remaining.Total)/float64(each), n.Remaining.allowed()/float64(each)
	if records <= swampedWithin*deviation {
		records = math.NaN()
	}
	return divisor{records, square(deviation), float64(n.Records) - records, true}
}

// mean returns that of a loss over the records that remain.
func (d divisor) mean(l loss.Loss, sum Sum) estimate {
	blank := 0.0
	if d.hasBlanks {
		blank = float64(l.Blank())
	}
	steps := (float64(sum.Total) - float64(blank*d.missing)) / d.records
	return estimate{
		l.Least + float64(stepOf(l)*steps), stepOf(l) / d.records * math.Sqrt(square(sum.allowed())+float64(d.variance*square(steps-blank))),
		quotient{stepOf(l) * sum.allowed() / d.records, math.Sqrt(d.variance) / d.records, l.Least + float64(stepOf(l)*blank)},
	}
}

// addSums puts the figures of the sums in place of any that the table gave.
func (c Counts) addSums(m *Metrics, doubts map[string]doubt) {
	t, estimates := c.truths(), map[string]estimate{}
	over := c.Signed.divisorOf(t, c.ofRemaining().Steps)
	records := over.records
	for i, l := range loss.Of(c.Target) {
		estimates[l.Figure] = over.mean(l, c.Sums()[i])
	}
	for _, l := range loss.Of(c.Target) {
		metric, e := Find(l.Figure).over(c.Table), estimates[l.Figure]
		variance := mostVariance(l, estimates)
		if c.spread != nil {
			// A few dozen records may well lack the rare one with the greatest loss.
			unseen := one(!c.Method.IgnoresUnseen) * square(l.Most-e.mean) * min(1, fewRecords/records) / records
			variance = min(variance, square(*c.spread)+unseen)
		}
		switch {
		case m.LeftOut[l.Figure] == noBins:
		case c.unfitted && metric.isOverClasses(c.Target):
			m.leaveOut(metric, noBins)
		case records == 0 && c.Signed == nil:
		case math.IsNaN(records):
			m.leaveOut(metric, TooNoisy)
		default:
			below, above := c.rounding(l, estimates)
			reach, ofNoise := float64(z*math.Sqrt(square(e.deviation)+variance/records)), float64(z*e.deviation)
			m.set(metric, e.mean, reach+below, reach+above)
			most := metric.capOf(l.Most, c.Method)
			m.endAt(metric, most)
			if c.Signed != nil {
				d := metric.doubtOfSum(t, e, stepOf(l))
				d.most = most
				if !c.Method.IsLinear {
					d.isFrail, d.isBrink = frail*swampedWithin*e.noise.ofRecords >= 1, brink*swampedWithin*e.noise.ofRecords >= 1
					far, ofSample := e.noise.reach(e.mean, d.allowance(0)), float64(z*math.Sqrt(variance/records))
					d.ends = new(metric.around(e.mean, math.Sqrt(square(far[0])+square(ofSample))+below, math.Sqrt(square(far[1])+square(ofSample))+above))
				}
				doubts[l.Figure] = d
			}
			ends := metric.around(e.mean, ofNoise+below, ofNoise+above)
			if ofTable, found := m.Enclosures[l.Figure]; found {
				m.Enclosures[l.Figure] = ends.holding(ofTable)
			} else if c.Kind == target.Number {
				m.Enclosures = with(m.Enclosures, l.Figure, ends)
			}
		}
	}
	if c.Kind == target.Number {
		m.addSummedR2(t, estimates["clipped_rmse"], doubts)
	}
}

func (c Counts) ofRemaining() loss.Loss {
	return loss.OfRemaining(len(loss.Of(c.Target)), uint64(c.Loss.Steps))
}

// ExpectedRemaining goes with [Counts.ExpectedSums] where patients may withdraw, and none has.
func (c Counts) ExpectedRemaining(width privacy.Width, hospitals int) *Sum {
	return new(c.Method.sum(loss.Remaining, int64(c.Signed.Records*c.ofRemaining().Steps), width, hospitals))
}

func stepOf(l loss.Loss) float64 { return (l.Most - l.Least) / float64(l.Steps) }

// doubtOfSum tolerates less noise by what rounding can add. It judges a mean square before its root, whose deviation is
// greatest near 0: otherwise the best models alone would be left out.
func (m Metric) doubtOfSum(t *table, e estimate, step float64) doubt {
	d := m.tolerating(t, e.mean, m.ofFigure(e.mean, e.deviation))
	if m.rooted {
		d.tolerated = d.deviation * (square(d.tolerated)/mostNoiseShare - step) / e.deviation
	} else {
		d.tolerated -= step
	}
	return d
}

// set takes what a metric's formula would give, and how far its interval reaches to each side.
func (m *Metrics) set(metric *Metric, value, below, above float64) {
	delete(m.LeftOut, metric.Name)
	*metric.field(m), m.Intervals[metric.Name] = new(metric.finish(value)), metric.around(value, below, above)
}

// endAt applies [Interval.withinCap] to a figure that is set.
func (m *Metrics) endAt(metric *Metric, most float64) {
	m.Intervals[metric.Name] = m.Intervals[metric.Name].withinCap(most, **metric.field(m))
}

// around keeps its width where noise has taken a value below the least that is possible.
func (m Metric) around(value, below, above float64) Interval {
	return Interval{m.finish(value - below), m.finish(max(value, m.least) + above)}
}

// mostVariance bounds that of one record's loss, which a sum does not show: by its range (Bhatia and Davis, 2000), and by the mean square of an error.
func mostVariance(l loss.Loss, estimates map[string]estimate) float64 {
	e := estimates[l.Figure]
	mean := min(max((l.Least+l.Most)/2, e.mean-float64(z*e.deviation)), e.mean+float64(z*e.deviation))
	most := (mean - l.Least) * (l.Most - mean)
	if squares, found := estimates["clipped_rmse"]; found && l.Figure != "clipped_rmse" {
		most = min(most, squares.mean+float64(z*squares.deviation))
	}
	return max(most, 0)
}

// rounding bounds how far the records' own mean loss can lie below and above that of their integers, which round a loss up and a gain down.
// An error is first rounded to its scale, and then to its column.
func (c Counts) rounding(l loss.Loss, estimates map[string]estimate) (below, above float64) {
	moved := func(size float64) float64 { return float64(columnShare*size) + scale.Value(c.ErrorScale, 1) }
	switch {
	case l.IsGain:
		return 0, stepOf(l)
	case l.Figure == "clipped_rmse":
		size := root(estimates[l.Figure].mean)
		above = square(size+moved(size)) - square(size)
	case c.Kind == target.Number:
		above = moved(max(estimates["clipped_mae"].mean, 0))
	}
	return above + stepOf(l), above
}

// addSummedR2 sets the sum of squares against the variance of the table's truths. The two have independent noise.
func (m *Metrics) addSummedR2(t *table, squares estimate, doubts map[string]doubt) {
	metric := Find("clipped_r2")
	spread, slope := variance(t)
	_, meanSlope := t.mean(func(row, _ int) float64 { return t.truth(row) })
	ofSpread := t.noiseVariance(slope)
	// Noise that inflates the variance, or moves the mean, also makes R² look sure. So the truths must vary by far more than either.
	if m.ClippedRMSE == nil || !(spread > max(2*swampedWithin*math.Sqrt(ofSpread), square(2*swampedWithin)*t.noiseVariance(meanSlope))) {
		m.leaveOut(metric, TooNoisy)
		return
	}
	share := squares.mean / spread
	reach := func(rmse float64) float64 {
		return math.Sqrt(square(square(rmse)-max(squares.mean, 0))+float64(square(z*share)*(ofSpread+t.samplingVariance(slope)))) / spread
	}
	m.set(metric, min(1-share, 1), reach(m.Intervals["clipped_rmse"][1]), reach(m.Intervals["clipped_rmse"][0]))
	doubts[metric.Name] = metric.tolerating(t, 1-share, math.Sqrt(square(squares.deviation)+float64(square(share)*ofSpread))/spread)
}

// ExpectedSums returns the sums that would go with a table which has no noise yet, if each had noise of this width. It is for forecasts.
func (c Counts) ExpectedSums(width privacy.Width, hospitals int) (sums []Sum) {
	from := c.samples()
	for _, l := range loss.Of(c.Target) {
		if c.Kind == target.Region {
			sums = append(sums, c.Method.sum(l.Figure, int64(typicalShare(l)*float64(l.Steps)*c.values().total), width, hospitals))
			continue
		}
		if target.HasLossOverClasses(c.Target) {
			t := c.truths()
			sums = append(sums, c.Method.sum(l.Figure, int64(typicalOfBlind*t.blindLossOverClasses()/stepOf(l)*t.total), width, hospitals))
			continue
		}
		metric := Find(l.Figure)
		t := from[metric.source].seen
		mean, _ := metric.formula(t)
		sums = append(sums, c.Method.sum(l.Figure, int64((mean-l.Least)/(l.Most-l.Least)*float64(l.Steps)*t.total), width, hospitals))
	}
	return sums
}
