package metrics

import (
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Version 1 of the figures estimated those of a model without bins, and left out those that it guessed to be far off. The files whose
// names begin with "version1" hold what only it had. A published score never changes, and a test in verify/score pins all of it to the last bit.

// Version1 is the figures of one score of that version, or of one of its subgroups. Its methods are those of [Tables].
type Version1 struct {
	tables         Tables
	rough, overall Metrics
}

// ScoreByVersion1 is [Score] by version 1's formulas.
func ScoreByVersion1(counts ...Counts) (*Version1, error) {
	v := new(Version1)
	for _, c := range counts {
		if err := c.check(); err != nil {
			return nil, err
		}
		c.Method = MethodOf(1)
		c.Method.keepsBinValues, c.Method.inOldOrder = true, true
		if n := c.Signed; n != nil {
			c.Signed = &Noisy{Matrix: n.Matrix, Histogram: n.Histogram, Sigma: n.Sigma, Records: n.Records, inOldOrder: true}
		}
		from := c.samples()
		if s, ok := from[numberTable]; ok && s.seen.spares() == 0 && s.seen.mayHoldWild() { // bins that the team supplied still give what they can
			from[clippedTable] = s
		}
		rough, doubts := estimateFigures(from)
		v.tables = append(v.tables, Scored{c, rough.withheldByVersion1(doubts), c.survivalCurves(), c.observedPoints(), rough, doubts})
	}
	v.rough, v.overall = v.tables[0].rough, v.tables[0].Figures
	if len(v.tables) > 1 {
		v.takeMeans()
	}
	return v, nil
}

// inVersion1 returns the metric with that version's formula, or nil if it had none.
func (m Metric) inVersion1() *Metric {
	switch {
	case m.IsNew || m.askedBy != nil || m.source == regionSums:
		return nil
	case m.Name == "auroc":
		m.formula = aurocOfVersion1
	case m.Name == "average_precision":
		m.formula = interpolatedPrecision
	case m.Name == "c_index":
		m.formula = extrapolatedCIndex
	}
	m.pair = nil
	return &m
}

// estimateFigures is version 1's [compute].
func estimateFigures(from map[source]samples) (m Metrics, doubts map[string]doubt) {
	m.Intervals, doubts = map[string]Interval{}, map[string]doubt{}
	for i := range All {
		s, ok := from[All[i].source]
		metric := All[i].inVersion1()
		if !ok || metric == nil {
			continue
		}
		if reason := metric.whyUnfit(s.seen); reason != "" {
			m.leaveOut(metric, reason)
			continue
		}
		value, slope := metric.formula(s.seen)
		isNoisy := s.seen.noise.variance > 0
		if defined(value) == nil {
			if isNoisy {
				m.leaveOut(metric, TooNoisy)
			}
			continue
		}
		var d doubt
		if isNoisy {
			d = metric.doubtOf(s.seen, value, slope)
		}
		value = metric.finish(value)
		*metric.field(&m) = &value
		if slope != nil {
			m.addBlurredInterval(metric, value, s)
		}
		if reason := metric.couldFlatter(s.seen); reason != "" {
			m.giveUnranked(metric, s.seen, reason)
		} else {
			d.tooFine = metric.outdoes(s.seen)
		}
		doubts[metric.Name] = d
	}
	m.addEstimatedDetails(from)
	return m, doubts
}

// whyUnfit says why a table's bins can give no such figure, or is empty.
func (m Metric) whyUnfit(t *table) string {
	if reason := t.misfit(); reason != "" && m.source >= riskHistogram {
		return reason
	}
	if m.Name == "auroc" && hasMisplacedBins(t) {
		return misplaced
	}
	return m.strays(t)
}

// addBlurredInterval allows for sampling, for noise and for the table's blur.
func (m *Metrics) addBlurredInterval(metric *Metric, value float64, s samples) {
	ends := metric.interval(value, s)
	below, above := metric.blur(s.seen, value)
	slack := (ends[1] - ends[0]) / 10 // so small a shift costs an interval next to nothing, and the blur is overstated
	m.Intervals[metric.Name] = Interval{metric.clip(ends[0] - max(below-slack, 0)), metric.clip(ends[1] + max(above-slack, 0))}
	most := mostBlur
	if metric.HasUnit {
		most = mostBlurShare * value
	}
	if max(below, above) > max(most, slack) && metric.Ranks {
		m.Blurred = append(m.Blurred, metric.Name)
	}
}

// addEstimatedDetails adds the figures of each class, and what goes with the figures that are given.
func (m *Metrics) addEstimatedDetails(from map[source]samples) {
	for source, s := range from { // each fills in fields of its own
		switch source {
		case anyMatrix:
			for c := range s.seen.rows {
				m.Classes = append(m.Classes, plainClassOf(s.seen, c))
			}
		case riskHistogram:
			m.BinsCouldHide = hiddenBy(s.seen)
			if s.seen.noise.draws != nil && m.CalibrationError != nil {
				m.CalibrationFloor = defined(calibrationFloor(s.seen))
			}
		case survivalTable:
			m.BinsCouldHide = hiddenByIntervals(s.seen)
		case numberTable, clippedTable:
			m.BinsCouldHide = hiddenByRounding(s.seen)
		}
	}
	maps.DeleteFunc(m.BinsCouldHide, func(name string, _ float64) bool { return m.Named(name) == nil })
}

// plainClassOf gives a class its figures with no intervals.
func plainClassOf(t *table, c int) Class {
	hits := t.cells[c][c]
	cleared := t.total - t.rows[c] - t.columns[c] + hits
	inRow, inColumn, all := t.drawsInRow(0), t.drawsInColumn(c), t.draws()
	inCell := inColumn / float64(len(t.rows))
	inOthers := all - inRow - inColumn + inCell
	class := Class{
		Sensitivity: defined(t.shareOf(hits, t.rows[c], inCell, inRow)),
		Specificity: defined(t.shareOf(cleared, t.total-t.rows[c], inOthers, all-inRow)),
		PPV:         defined(t.shareOf(hits, t.columns[c], inCell, inColumn)),
		NPV:         defined(t.shareOf(cleared, t.total-t.columns[c], inOthers, all-inColumn)),
	}
	// The hits count twice in both terms of F1, and so their noise has four times its variance.
	class.F1 = defined(t.shareOf(2*hits, t.rows[c]+t.columns[c], 4*inCell, inRow+inColumn+2*inCell))
	return class
}

// withheldByVersion1 returns a copy without the figures that are in too much doubt, or in which the model is finer than its table.
func (m Metrics) withheldByVersion1(doubts map[string]doubt) Metrics {
	rough := m
	m = m.withheld(doubts)
	m.BinsCouldHide, m.Unranked, m.Blurred = maps.Clone(rough.BinsCouldHide), maps.Clone(rough.Unranked), slices.Clone(rough.Blurred)
	for name, d := range doubts {
		if d.tooFine != "" && m.Named(name) != nil {
			m.leaveOut(Find(name), d.tooFine)
		}
	}
	for name := range m.LeftOut {
		delete(m.BinsCouldHide, name)
		delete(m.Unranked, name)
	}
	m.Blurred = slices.DeleteFunc(m.Blurred, func(name string) bool { return m.LeftOut[name] != "" })
	if len(m.BinsCouldHide) == 0 {
		m.BinsCouldHide = nil
	}
	return m
}

// takeMeans sets the figures of the whole, for several tables.
func (v *Version1) takeMeans() {
	all, doubts := v.tables.roughMeans()
	for i := range All {
		m := &All[i]
		if *m.field(&all) != nil && slices.ContainsFunc(v.tables, func(t Scored) bool { return slices.Contains(t.rough.Blurred, m.Name) }) {
			all.Blurred = append(all.Blurred, m.Name)
		}
		for _, s := range v.tables.shares(m) {
			all.markUnranked(m.Name, s.rough.Unranked[m.Name])
		}
	}
	all.BinsCouldHide = v.tables.Means(func(t *Scored) map[string]float64 { return t.rough.BinsCouldHide })
	for i := range all.Classes {
		all.Classes[i].Intervals, all.Classes[i].LeftOut = nil, nil
	}
	v.rough, v.overall = all, all.withheldByVersion1(doubts)
}

// Table returns one table's figures and points to plot, without its counts.
func (v *Version1) Table(i int) Scored {
	t := &v.tables[i]
	return Scored{Figures: t.Figures, Survival: t.Survival, Observed: t.Observed}
}

// Overall returns the figures of the whole.
func (v *Version1) Overall() Metrics { return v.overall }

// Baseline returns the named figure of a model that ignores the patient, or nil.
func (v *Version1) Baseline(name string) *float64 { return v.tables.Baseline(name) }

// Leeway returns how far so many misreported records could move the figures of each table, and of the whole.
func (v *Version1) Leeway(most []uint64) (each []map[string]float64, overall map[string]float64) {
	return v.tables.eachAndMeans(func(t *Scored) map[string]float64 {
		if t.Kind != target.Survival {
			return t.Leeway(most)
		}
		if bound := extrapolatedLeeway(t.values(), float64(most[0])); t.rough.CIndex != nil && defined(bound) != nil {
			return map[string]float64{"c_index": bound}
		}
		return map[string]float64{}
	})
}

// Merit returns what a board lists the score by. That is the named figure, or else, if the model is finer than its table, the table's own.
// It mostly understates such a model, which must still not be listed below those that it beats even so.
// Wide bins earn no place, since they can make a poor model look perfect.
func (v *Version1) Merit(name string) Merit {
	figure := v.rough.Named(name)
	if figure == nil || v.overall.LeftOut[name] == TooNoisy || v.rough.Unranked[name] == wideBins {
		return Merit{Standing: Unclear}
	}
	if m := Find(name); v.tables[0].Signed == nil {
		return Merit{Figure: figure, Standing: m.exactStanding(*figure, v.tables.shares(m))}
	}
	merit := v.tables.meritOf(name, figure)
	return Merit{Figure: figure, Deviation: merit.Deviation, Standing: merit.Standing}
}
