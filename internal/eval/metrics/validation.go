package metrics

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// A validation study reports some figures that no score has. They follow from a histogram of risk, and get their intervals as any other figure does.

// An Estimate is one figure, with all that is shown beside it.
type Estimate struct {
	*Metric
	Defined  bool
	Value    float64
	Interval *Interval
	// Unbinned holds the figure of the same model without its bins.
	Unbinned   *Interval
	WhyMissing string // in words that follow "because"
}

// Estimate returns one of the figures.
func (m *Metrics) Estimate(metric *Metric) Estimate {
	e := Estimate{Metric: metric, WhyMissing: cmp.Or(m.LeftOut[metric.Name], noDivisor)}
	if value := *metric.field(m); value != nil {
		e.Defined, e.Value, e.WhyMissing = true, *value, ""
	}
	if interval, ok := m.Intervals[metric.Name]; ok {
		e.Interval = &interval
	}
	if ends, ok := m.Enclosures[metric.Name]; ok {
		e.Unbinned = &ends
	}
	return e
}

var (
	prevalence = Metric{Name: "prevalence", Title: "observed rate", Meaning: "The share of the patients who have the outcome.",
		formula: meanOf(func(_ *table, label, _ int) float64 { return float64(label) })}
	meanRisk = Metric{Name: "mean_risk", Title: "mean predicted risk", Meaning: "The share that the model expects to have it.",
		formula: meanOf(func(t *table, _, bin int) float64 { return t.risk(bin) })}
	observedToExpected = Metric{Name: "observed_to_expected", Title: "observed to expected", least: -math.MaxFloat32, unbounded: true,
		Meaning: "The ratio of the outcomes to those that the model expects. 1 is ideal, and above 1 it understates the risks.", formula: logOfObservedToExpected}
	calibrationIntercept = Metric{Name: "calibration_intercept", Title: "calibration intercept", least: -math.MaxFloat32, unbounded: true,
		Meaning: "What must be added to each risk's log odds, with the slope held at 1, for as many outcomes as were seen. 0 is ideal.", formula: interceptAtSlopeOne}
)

// Validation returns the figures that a validation study reports of a table of risk, in the order in which to show them.
func (t *Scored) Validation() []Estimate {
	ratio := t.withEnclosure(observedToExpected)
	ratio.Value = math.Exp(ratio.Value)
	for _, ends := range []*Interval{ratio.Interval, ratio.Unbinned} {
		if ends != nil {
			*ends = Interval{math.Exp(ends[0]), math.Exp(ends[1])}
		}
	}
	own := func(name string) Estimate { return t.Figures.Estimate(Find(name)) }
	slope := own("calibration_slope")
	if slope.WhyMissing == TooNoisy { // a board leaves it out long before its interval is too wide for a paper
		slope = t.estimate(*slope.Metric)
	}
	return []Estimate{
		own("auroc"), slope, t.withEnclosure(calibrationIntercept), ratio, t.estimate(prevalence), t.withEnclosure(meanRisk),
		own("brier"), own("sensitivity"), own("specificity"), own("ppv"), own("npv"),
	}
}

// NetBenefit returns that of acting on the risks above a threshold, which must be an edge of the bins, and what that gains over treating everyone.
func (t *Scored) NetBenefit(threshold float64) (model, overAll Estimate) {
	first := slices.Index(t.Bins.Edges, float32(threshold)) + 1
	worth := [2]float64{-threshold / (1 - threshold), 1} // of treating a patient, by the outcome
	model = t.estimate(Metric{Name: "net_benefit", Title: "net benefit", least: worth[0],
		formula: meanOf(func(_ *table, label, bin int) float64 { return worth[label] * one(bin >= first) })})
	overAll = t.estimate(Metric{Name: "net_benefit_over_treat_all", Title: "gain over treating all", least: -1, HasUnit: true,
		formula: meanOf(func(_ *table, label, bin int) float64 { return -worth[label] * one(bin < first) })})
	return model, overAll
}

// mostNoiseInReport is [MostNoise] for these figures, which rank nobody, and are never shown without their intervals.
const mostNoiseInReport = 0.15

// estimate works out a figure of a histogram that a score lacks. It takes the newest method, whatever the score's.
func (c Counts) estimate(m Metric) Estimate {
	c.Method, m.source = Method{}, riskHistogram
	m.field = func(into *Metrics) **float64 { return &into.CalibrationSlope } // any will do, since it is their only figure
	m.mostNoise = mostNoiseInReport
	figures, doubts := computeEach([]Metric{m}, c.samples())
	if d, isNoisy := doubts[m.Name]; isNoisy {
		figures.withhold(&m, d)
	}
	return figures.Estimate(&m)
}

// withEnclosure is [Counts.estimate] for a figure that moves one way as any risk rises. Its ends have every risk at the same edge of its bin.
func (c Counts) withEnclosure(m Metric) Estimate {
	e, bins := c.estimate(m), *c.Bins
	ends := Interval{e.Value, e.Value}
	c.Bins = &bins
	for _, bins.Risks = range [][]float32{slices.Concat([]float32{0}, bins.Edges), slices.Concat(bins.Edges, []float32{1})} {
		switch end := c.estimate(m); {
		case !e.Defined || !end.Defined:
			return e
		case c.Signed != nil:
			ends = ends.holding(*end.Interval)
		default:
			ends = ends.holding(Interval{end.Value, end.Value})
		}
	}
	e.Unbinned = &ends
	return e
}

// meanOf returns the formula for the mean of a value that each record has by its cell.
func meanOf(value func(t *table, label, bin int) float64) formula {
	return func(t *table) (float64, slope) {
		return t.mean(func(label, bin int) float64 { return value(t, label, bin) })
	}
}

// logOfObservedToExpected is on the scale on which the ratio's error is even, as in a Poisson regression with the risks as exposures.
func logOfObservedToExpected(t *table) (float64, slope) {
	observed, expected, value := t.inRow(1), 0.0, math.NaN()
	for bin, count := range t.columns {
		expected += float64(count * t.risk(bin))
	}
	if min(observed, expected) > 0 {
		value = binning.Log(observed / expected)
	}
	return value, func(label, bin int) float64 { return float64(label)/observed - t.risk(bin)/expected }
}

// interceptAtSlopeOne fits a logistic regression whose offset is the risk's log odds, by halving the range of its one parameter.
func interceptAtSlopeOne(t *table) (float64, slope) {
	logOdds, fitted, value, information := t.logOdds(), make([]float64, len(t.columns)), 0.0, 0.0
	for step := 16.0; step > 1e-10; step /= 2 {
		missing := t.rows[1]
		information = 0
		for bin, count := range t.columns {
			fitted[bin] = logistic(value + logOdds[bin])
			missing, information = missing-float64(count*fitted[bin]), information+float64(count*fitted[bin]*(1-fitted[bin]))
		}
		value += math.Copysign(step, missing)
	}
	if !(min(t.inRow(0), t.inRow(1), information) > 0) {
		value = math.NaN()
	}
	return value, func(label, bin int) float64 { return (float64(label) - fitted[bin]) / information }
}
