package figures

import (
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

// Metrics are the figures of one score, each nil if undefined. [All] says what they mean.
type Metrics struct {
	metrics.Metrics

	// tooFine has a reason for each figure in which the model is finer than its table, and understated those figures once they are left out.
	tooFine     map[string]string
	understated map[string]float64
}

func exactSamples(matrix, histogram [][]uint64, bins *Bins) map[source]samples {
	var risks samples
	if len(histogram) > 0 {
		risks = samplesOf(histogram, bins, padHistogram)
	}
	return classSamples(samplesOf(matrix, nil, padMatrix), risks)
}

// classSamples takes empty samples for risks if there is no histogram.
func classSamples(confusion, risks samples) map[source]samples {
	from := map[source]samples{anyMatrix: confusion}
	if len(confusion.seen.rows) == 2 {
		from[binaryMatrix] = confusion
	}
	if risks.seen != nil {
		from[riskHistogram] = risks
	}
	return from
}

// compute returns the figures however wide their noise is, with the doubt in each. It clips each to its range, which only noise can take it out of.
func compute(from map[source]samples) (m Metrics, doubts map[string]doubt) {
	m.Intervals = make(map[string]Interval, len(All))
	for i := range All {
		metric := &All[i]
		s, ok := from[metric.source]
		if !ok {
			continue
		}
		if reason := s.seen.misfit(); reason != "" && metric.source >= riskHistogram {
			m.leaveOut(metric, reason)
			continue
		}
		if reason := metric.strays(s.seen); reason != "" {
			m.leaveOut(metric, reason)
			continue
		}
		if metric.Name == "auroc" && hasMisplacedBins(s.seen) {
			m.leaveOut(metric, misplaced)
			continue
		}
		value, slope := metric.formula(s.seen)
		isNoisy := s.seen.noise.variance > 0
		if defined(value) == nil {
			if isNoisy {
				m.leaveOut(metric, tooNoisy)
			}
			continue
		}
		if isNoisy {
			if doubts == nil {
				doubts = map[string]doubt{}
			}
			doubts[metric.Name] = metric.doubtOf(s.seen, value, slope)
		}
		value = metric.finish(value)
		*metric.field(&m) = &value
		if slope != nil {
			m.addInterval(metric, value, s)
		}
		if reason := metric.couldFlatter(s.seen); reason != "" {
			m.giveUnranked(metric, s.seen, reason)
		} else {
			m.markTooFine(metric.Name, metric.outdoes(s.seen))
		}
	}
	m.addDetails(from)
	return m, doubts
}

// addInterval allows for sampling, for noise and for the table's blur.
func (m *Metrics) addInterval(metric *Metric, value float64, s samples) {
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

// withheld returns a copy without the figures that are in too much doubt, or in which the model is finer than its table.
func (m Metrics) withheld(doubts map[string]doubt) Metrics {
	if doubts == nil && m.tooFine == nil {
		return m
	}
	m.Unranked = maps.Clone(m.Unranked)
	m.Intervals, m.BinsCouldHide, m.LeftOut, m.Blurred = maps.Clone(m.Intervals), maps.Clone(m.BinsCouldHide), maps.Clone(m.LeftOut), slices.Clone(m.Blurred)
	for i := range All {
		if d, found := doubts[All[i].Name]; found {
			m.withhold(&All[i], d)
		}
		if reason, value := m.tooFine[All[i].Name], *All[i].field(&m); reason != "" && value != nil {
			if m.understated == nil {
				m.understated = map[string]float64{}
			}
			if m.Merit(All[i].Name) != nil { // another table of a mean may have wide bins
				m.understated[All[i].Name] = *value
			}
			m.leaveOut(&All[i], reason)
		}
	}
	if len(m.BinsCouldHide) == 0 {
		m.BinsCouldHide = nil
	}
	return m
}

// addDetails adds the figures of each class, and what goes with the figures that are given.
func (m *Metrics) addDetails(from map[source]samples) {
	for source, s := range from { // each fills in fields of its own
		switch source {
		case anyMatrix:
			for c := range s.seen.rows {
				m.Classes = append(m.Classes, classOf(s.seen, c))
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
	if len(m.BinsCouldHide) == 0 {
		m.BinsCouldHide = nil
	}
}

// Find returns the metric with this name, or nil.
func Find(name string) *Metric {
	if i := slices.IndexFunc(All, func(m Metric) bool { return m.Name == name }); i >= 0 {
		return &All[i]
	}
	return nil
}
