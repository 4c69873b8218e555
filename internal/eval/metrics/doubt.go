package metrics

import (
	"cmp"
	"math"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// MostNoise is the greatest standard deviation that noise may give a figure which is shown.
// mostNoiseShare is the same for an error, whose scale depends on the records, as a share of that scale.
const MostNoise, mostNoiseShare = 0.04, 0.1

// These are the reasons for which a figure is not given. Each follows "because".
const (
	TooNoisy  = "noise could put it far off"
	noBins    = "the submission brought no bins"
	tooFew    = "it rests on too few records"
	noDivisor = "the figure has nothing to divide by"
)

// A doubt is the standard deviation that noise gives a figure, and the greatest at which the figure is shown.
type doubt struct {
	deviation, tolerated float64
	pooled               float64   // the part of the deviation that only ever lowers the figure
	ends                 *Interval // that its interval must hold if it is shown by itself: see [Metric.widened]
	isFrail, isBrink     bool      // so many times the noise would leave it undefined: see [frail] and [brink]
	most                 float64   // see [Metric.capOf]
	isRounded            bool      // see [Counts.doubtRoundedErrors]
	tooFine              string    // why version 1 leaves it out, if the model is finer than its table
}

// doubtOf takes a formula's value and slope on a table with noise.
func (m Metric) doubtOf(t *table, value float64, slope slope) doubt {
	if slope == nil {
		return doubt{deviation: calibrationFloor(t), tolerated: MostNoise}
	}
	d := m.tolerating(t, value, m.deviation(t, value, slope))
	switch m.plain() {
	case "mcc": // its slopes mean little while few records can be seen to be flagged
		d.tolerated = min(d.tolerated, d.deviation*secondClearest(t.columns, t.noiseInColumn)/swampedWithin)
	case "average_precision":
		d.pooled = hiddenByPooling(t, 0)
		d.deviation = math.Hypot(d.deviation, d.pooled)
	}
	return d
}

// tolerating returns the doubt of a figure with this deviation, on the records of a table.
func (m Metric) tolerating(t *table, value, deviation float64) doubt {
	d := doubt{deviation: deviation, tolerated: cmp.Or(m.mostNoise, MostNoise)}
	switch m.plain() {
	case "brier", "log_loss", "cost", "mae", "rmse":
		d.tolerated = mostNoiseShare * max(m.finish(value), t.baselines()[m.plain()])
	case "hd95": // its noise grows with its cap, and a smaller share would leave out only the best models
		d.tolerated = MostNoise * t.target.Mask.Hd95Cap
	case "mean_error":
		d.tolerated = mostNoiseShare * max(math.Abs(value), t.baselines()["rmse"])
	case "r2":
		d.tolerated = max(d.tolerated, mostNoiseShare*(1-value))
	}
	return d
}

// secondClearest returns by how many standard deviations of noise the second clearest of these sums is above 0.
func secondClearest(sums []float64, noiseIn func(int) float64) float64 {
	clarity := make([]float64, len(sums))
	for i, sum := range sums {
		clarity[i] = sum / noiseIn(i)
	}
	return secondLargest(clarity)
}

// withhold leaves a figure out if it is in too much doubt. A figure near that limit is shown only when noise happened to make
// it look surer, and such noise tends to have moved it too. So from half of the limit on, its interval widens by up to four fifths.
func (all *Metrics) withhold(m *Metric, d doubt) {
	switch {
	case !(d.deviation <= d.tolerated):
		all.leaveOut(m, TooNoisy)
		return
	case d.isRounded:
		all.leaveOut(m, tooRounded)
		return
	case d.deviation == 0:
		return
	}
	if ends, found := all.Intervals[m.Name]; found {
		more := z * d.deviation * (nearLimit(d.deviation, d.tolerated) - 1)
		all.Intervals[m.Name] = Interval{max(ends[0]-more, m.least), ends[1] + more}
		if ends[1] <= 1 { // as it is for all that have no unit, but a Brier score over classes
			all.Intervals[m.Name] = Interval{m.clip(ends[0] - more), m.clip(ends[1] + more)}
		}
		if d.ends != nil {
			all.Intervals[m.Name] = all.Intervals[m.Name].holding(*d.ends)
		}
		all.endAt(m, d.most)
	}
}

// nearLimit is the factor by which such an interval's allowance for noise grows.
func nearLimit(deviation, tolerated float64) float64 {
	return 1 + 0.8*max(2*deviation/tolerated-1, 0)
}

func (all *Metrics) leaveOut(m *Metric, reason string) {
	lists.Put(&all.LeftOut, m.Name, reason)
	*m.field(all) = nil
	delete(all.Intervals, m.Name)
	delete(all.Enclosures, m.Name)
	if m.Name == "calibration_error" {
		all.CalibrationFloor = nil
	}
}
