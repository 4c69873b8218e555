package figures

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Scored is a table's counts with their figures.
type Scored struct {
	Counts
	Figures Metrics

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
		case !m.source.isIn(t.Table):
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
			if means == nil {
				means = map[string]float64{}
			}
			means[m.Name] = *mean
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
	all := Metrics{Metrics: metrics.Metrics{Intervals: map[string]Interval{}}}
	doubts := map[string]doubt{}
	for i := range All {
		m := &All[i]
		value := tables.mean(m.Name, func(t *Scored) *float64 { return *m.field(&t.rough) })
		if value == nil {
			if t := slices.IndexFunc(tables, func(t Scored) bool { return t.rough.LeftOut[m.Name] != "" }); t >= 0 {
				all.leaveOut(m, tables[t].rough.LeftOut[m.Name])
			}
			continue
		}
		if slices.ContainsFunc(tables, func(t Scored) bool { return slices.Contains(t.rough.Blurred, m.Name) }) {
			all.Blurred = append(all.Blurred, m.Name)
		}
		for _, s := range tables.shares(m) {
			all.markTooFine(m.Name, s.rough.tooFine[m.Name])
			all.markUnranked(m.Name, s.rough.Unranked[m.Name])
		}
		doubts[m.Name] = doubtOfMean(m.Name, tables.shares(m))
		*m.field(&all) = value
		if interval, ok := m.intervalOfMean(*value, tables.shares(m)); ok {
			all.Intervals[m.Name] = interval
		}
	}
	all.BinsCouldHide = tables.Means(func(t *Scored) map[string]float64 { return t.rough.BinsCouldHide })
	all.CalibrationFloor = tables.mean("calibration_error", func(t *Scored) *float64 { return t.rough.CalibrationFloor })
	if tables[0].HasClasses() && tables[len(tables)-1].Of == 0 {
		all.Classes = append(all.Classes, tables[0].Figures.Classes...)
		for _, t := range tables[1:] {
			all.Classes[t.Positive].AUROC = t.Figures.AUROC
		}
	}
	return all.withheld(doubts)
}

func doubtOfMean(name string, shares []share) (mean doubt) {
	for _, s := range shares {
		d := s.doubts[name]
		mean.deviation, mean.tolerated = math.Hypot(mean.deviation, s.weight*d.deviation), mean.tolerated+s.weight*d.tolerated
		if name == "calibration_error" { // its noise is a bias, which does not average out
			mean.deviation = max(mean.deviation, d.deviation)
		}
		mean.pooled += float64(s.weight * d.pooled)
	}
	mean.deviation = max(mean.deviation, mean.pooled)
	return mean
}

// intervalOfMean errs on the wide side. The tables count the same patients, and do not show how one patient's labels go together,
// so their sampling errors are added up as if they always pointed the same way. Their noise is independent, and mostly averages out.
func (m *Metric) intervalOfMean(value float64, shares []share) (Interval, bool) {
	var sampling, bias [2]float64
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
		}
		// Noise does not average out where it is clipped: a figure at the end of its range is drawn in by 0.4 of a deviation.
		for side, room := range [2]float64{own - m.least, m.clip(math.Inf(1)) - own} {
			bias[side] += float64(s.weight * 0.2 * max(noise-room/2, 0))
		}
		bias[1] += float64(s.weight * s.doubts[m.Name].pooled)
	}
	reach := func(side int) float64 { return math.Sqrt(square(sampling[side])+noiseSquared) + bias[side] }
	return Interval{m.clip(value - reach(0)), m.clip(value + reach(1))}, true
}

// Baseline is the mean of [Counts.Baseline] over the tables that a figure is the mean of. It is nil if one of those has none.
func (tables Tables) Baseline(name string) *float64 {
	var sum float64
	var inTarget [target.MaxTables][]float64
	for _, t := range tables {
		if m := Find(name); !m.source.isIn(t.Table) || t.isPassedOver(m) {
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
			sum, targets = sum+total(figures)/float64(len(figures)), targets+1
		}
	}
	return defined(sum / targets)
}
