package metrics

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Scored is a table's counts with their figures.
type Scored struct {
	Counts
	Figures Metrics
	// Survival has a time's Kaplan-Meier curves, by rising risk, and Observed what was observed of a number, by rising prediction.
	Survival []SurvivalCurve
	Observed []ObservedPoint

	// rough also has the figures that are in too much doubt to be shown. Their noise may average out in a mean.
	rough  Metrics
	doubts map[string]doubt
}

// Tables are all those of one score, or of one of its subgroups, in the challenge's order.
//
// A figure of the whole is the mean over the targets that have it, and a target with a table for each class has the mean
// over those, as with scikit-learn's average="macro". If the records themselves leave a table's figure undefined, as when
// none has some label, that table is left out, which is the same for every team. If the model or the noise does, the mean
// is undefined too: otherwise a team could drop its worst label by predicting it for nobody.
type Tables []Scored

// Score computes the figures of each table.
func Score(counts ...Counts) (Tables, error) {
	tables := make(Tables, len(counts))
	for i, c := range counts {
		if err := c.check(); err != nil {
			return nil, err
		}
		rough, doubts := compute(c.samples())
		if c.hasSums() {
			if doubts == nil {
				doubts = map[string]doubt{}
			}
			c.addSums(&rough, doubts)
		}
		if !c.Method.IgnoresGrid {
			c.allowForGrid(&rough)
		}
		if !c.Method.ShowsRoundedErrors {
			doubts = c.doubtRoundedErrors(&rough, doubts)
		}
		tables[i] = Scored{c, rough.withheld(doubts), c.survivalCurves(), c.observedPoints(), rough, doubts}
	}
	return tables, nil
}

// Curves is [Counts.Curves], without those whose figures are left out.
func (t *Scored) Curves() *Curves {
	curves := t.Counts.Curves()
	if curves != nil && t.Figures.LeftOut["auroc"] != "" {
		curves.ROC = []ROCPoint{}
	}
	if curves != nil && t.Figures.LeftOut["average_precision"] != "" {
		curves.PrecisionRecall = []PrecisionPoint{}
	}
	return curves
}

// Kinds returns the tables without their counts.
func (tables Tables) Kinds() []target.Table {
	return lists.Map(tables, func(t Scored) target.Table { return t.Table })
}

// A share is one table's part in a mean.
type share struct {
	*Scored
	weight float64
}

// isPassedOver reports whether the records themselves leave a table's figure undefined, so that a mean goes without it.
func (t *Scored) isPassedOver(m *Metric) bool {
	return *m.field(&t.rough) == nil && t.Signed == nil && t.rough.LeftOut[m.Name] == "" && m.source != anyMatrix && m.source != binaryMatrix
}

// shares returns the tables that a metric is the mean of, or nil if it is undefined.
func (tables Tables) shares(m *Metric) (shares []share) {
	inTarget := map[int]float64{}
	for i := range tables {
		t := &tables[i]
		switch {
		case !m.isIn(t.Table):
		case *m.field(&t.rough) != nil:
			shares = append(shares, share{Scored: t})
			inTarget[t.Of]++
		case !t.isPassedOver(m):
			return nil
		}
	}
	for i := range shares {
		shares[i].weight = 1 / (inTarget[shares[i].Of] * float64(len(inTarget)))
	}
	return shares
}

// Means takes something that each table has by the names of its figures, such as a bound on each, and weighs it as the
// figures are weighed. It leaves out a figure that is undefined, or for which a table has nothing. It is nil if that is all.
func (tables Tables) Means(of func(*Scored) map[string]float64) (means map[string]float64) {
	for _, m := range All {
		if mean := tables.mean(m.Name, func(t *Scored) *float64 { return lookUp(of(t), m.Name) }); mean != nil {
			lists.Put(&means, m.Name, *mean)
		}
	}
	return means
}

func (tables Tables) mean(name string, of func(*Scored) *float64) *float64 {
	shares := tables.shares(Find(name))
	if shares == nil {
		return nil
	}
	var mean float64
	for _, s := range shares {
		part := of(s.Scored)
		if part == nil {
			return nil
		}
		mean += float64(s.weight * *part)
	}
	return &mean
}

// Overall returns the figures of the whole score.
func (tables Tables) Overall() Metrics {
	if len(tables) == 1 {
		return tables[0].Figures
	}
	all, doubts := tables.roughMeans()
	return all.withheld(doubts)
}

// roughMeans returns the figures of several tables, with those that are in too much doubt to be shown.
func (tables Tables) roughMeans() (Metrics, map[string]doubt) {
	all := Metrics{Intervals: map[string]Interval{}}
	doubts, kinds := map[string]doubt{}, tables.Kinds()
	for i := range All {
		m := All[i].over(kinds...)
		value := tables.mean(m.Name, func(t *Scored) *float64 { return *m.field(&t.rough) })
		if value == nil {
			if t := slices.IndexFunc(tables, func(t Scored) bool { return t.rough.LeftOut[m.Name] != "" }); t >= 0 {
				all.leaveOut(m, tables[t].rough.LeftOut[m.Name])
			}
			continue
		}
		if ends, ok := enclosureOfMean(m.Name, tables.shares(m)); ok {
			all.Enclosures = with(all.Enclosures, m.Name, ends)
		}
		doubts[m.Name] = doubtOfMean(m.Name, tables.shares(m))
		*m.field(&all) = value
		if interval, ok := m.intervalOfMean(*value, tables.shares(m)); ok {
			all.Intervals[m.Name] = interval
		}
	}
	all.CalibrationFloor = tables.mean("calibration_error", func(t *Scored) *float64 { return t.rough.CalibrationFloor })
	if target.IsOneLabel(tables.Kinds()) {
		all.Classes = append(all.Classes, tables[0].Figures.Classes...)
		for _, t := range tables[1:] {
			all.Classes[t.Positive] = all.Classes[t.Positive].withAUROC(&t.Figures)
		}
	}
	return all, doubts
}

func enclosureOfMean(name string, shares []share) (mean Interval, _ bool) {
	for _, s := range shares {
		ends, found := s.rough.Enclosures[name]
		if !found {
			return Interval{}, false
		}
		mean = Interval{mean[0] + float64(s.weight*ends[0]), mean[1] + float64(s.weight*ends[1])}
	}
	return mean, true
}

func doubtOfMean(name string, shares []share) (mean doubt) {
	for _, s := range shares {
		d := s.doubts[name]
		mean.deviation, mean.tolerated = math.Hypot(mean.deviation, s.weight*d.deviation), mean.tolerated+s.weight*d.tolerated
		if name == "calibration_error" { // its noise is a bias, which does not average out
			mean.deviation = max(mean.deviation, d.deviation)
		}
		mean.isRounded, mean.tooFine = mean.isRounded || d.isRounded, cmp.Or(d.tooFine, mean.tooFine)
		mean.pooled, mean.most = mean.pooled+float64(s.weight*d.pooled), mean.most+float64(s.weight*d.most)
	}
	mean.deviation = max(mean.deviation, mean.pooled)
	if len(shares) == 1 {
		mean.ends = shares[0].doubts[name].ends
	}
	if len(shares) < 2 || shares[0].Signed == nil || shares[0].Method.IsLinear || !Find(name).hasCorners {
		return mean
	}
	// Beside a corner, noise moves a figure mostly one way, so it does not average out either.
	mean.deviation, mean.ends = 0, new(Interval)
	for _, s := range shares {
		d := s.doubts[name]
		mean.deviation += float64(s.weight * d.deviation)
		for side, end := range cmp.Or(d.ends, new(s.rough.Intervals[name])) {
			mean.ends[side] += float64(s.weight * end)
		}
	}
	return mean
}

// intervalOfMean errs on the wide side. The tables count the same patients, and do not show how one patient's labels go together,
// so their sampling errors are added up as if they always pointed the same way. Their noise is independent, and mostly averages out.
func (m *Metric) intervalOfMean(value float64, shares []share) (Interval, bool) {
	var sampling, bias, ofBrink [2]float64
	var noiseSquared float64
	for _, s := range shares {
		ends, ok := s.rough.Intervals[m.Name]
		if !ok {
			return Interval{}, false
		}
		noise := z * s.doubts[m.Name].deviation
		noiseSquared += square(s.weight * noise)
		own := **m.field(&s.rough)
		for side, end := range ends {
			sampling[side] += float64(s.weight * root(square(end-own)-square(noise)))
			if d := s.doubts[m.Name]; d.isBrink && len(shares) > 1 { // the mean is shown only if noise lets this table's figure through
				ofBrink[side] += float64(square(s.weight) * max(square(d.ends[side]-own)-square(end-own), 0))
			}
		}
		// Noise does not average out where it is clipped: a figure at the end of its range is drawn in by 0.4 of a deviation.
		for side, room := range [2]float64{own - m.least, m.clip(math.Inf(1)) - own} {
			bias[side] += float64(s.weight * 0.2 * max(noise-room/2, 0))
		}
		bias[1] += float64(s.weight * s.doubts[m.Name].pooled)
	}
	reach := func(side int) float64 {
		return math.Sqrt(square(sampling[side])+noiseSquared+ofBrink[side]) + bias[side]
	}
	return Interval{m.clip(value - reach(0)), m.clip(value + reach(1))}, true
}

// NoiseError returns the standard deviation that noise alone gives the named figure of the whole, or nil if that is undefined.
// Given the true counts that a challenge expects, it forecasts the error.
func (tables Tables) NoiseError(name string) *float64 {
	shares := tables.shares(Find(name))
	if shares == nil {
		return nil
	}
	var variance float64
	for _, s := range shares {
		deviation := new(s.doubts[name].deviation)
		if !s.isSummed(name) && !Find(name).hasCorners {
			deviation = s.NoiseError(name)
		}
		if deviation == nil {
			return nil
		}
		variance += square(s.weight * *deviation)
	}
	return new(math.Sqrt(variance))
}

// Baseline is the mean of [Counts.Baseline] over the tables that a figure is the mean of. It is nil if one of those has none.
func (tables Tables) Baseline(name string) *float64 {
	var sum float64
	var inTarget [target.MaxTables][]float64
	for _, t := range tables {
		if m := Find(name); !m.isIn(t.Table) || t.isPassedOver(m) {
			continue
		}
		figure := t.Baseline(name)
		if figure == nil {
			return nil
		}
		inTarget[t.Of] = append(inTarget[t.Of], *figure)
	}
	var targets float64
	for _, figures := range inTarget {
		if figures != nil {
			sum, targets = sum+lists.Sum(figures)/float64(len(figures)), targets+1
		}
	}
	return defined(sum / targets)
}

// IsAllOf reports whether a table is the only one to have its figures, which are then those of the whole score.
func (tables Tables) IsAllOf(t *Scored) bool {
	kinds := tables.Kinds()
	return !slices.ContainsFunc(Of([]target.Table{t.Table}), func(m Metric) bool { return m.isMeanIn(kinds) })
}
