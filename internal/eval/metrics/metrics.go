// Package metrics turns a score's decrypted counts into the figures and curves that people read.
//
// A score has a table of [Counts] for each of its targets. [Score] gives each table every figure in [All] that
// applies to it, with its 95% interval, and [Tables.Overall] takes their means. For counts with noise, see [Noisy].
// The figures are those of the step model, which gives each record the value of its bin: the formulas of scikit-learn and
// scikit-survival, applied to the table. Nothing is estimated of the same model without bins, which gets [Metrics.Enclosures].
//
// A figure with nothing to divide by is nil, and null in JSON, where scikit-learn would warn and give 0 or NaN. So is one that
// noise could put far off, and [Metrics.LeftOut] then says so. The ledger holds only counts: anyone can derive these again.
// A change to any figure takes a new version of them, and older scores keep theirs: see [Method] and [Version1].
package metrics

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Metrics are the figures of one score, each nil if undefined. [All] says what they mean.
type Metrics struct {
	Accuracy         *float64 `json:"accuracy"`
	BalancedAccuracy *float64 `json:"balanced_accuracy"`
	MacroF1          *float64 `json:"macro_f1"`
	MCC              *float64 `json:"mcc"`
	Kappa            *float64 `json:"kappa"`

	// These are for two classes, of which class 1 is the positive one.
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	PPV         *float64 `json:"ppv"`
	NPV         *float64 `json:"npv"`
	F1          *float64 `json:"f1"`

	// These need a histogram.
	AUROC            *float64 `json:"auroc"`
	AveragePrecision *float64 `json:"average_precision"`
	Brier            *float64 `json:"brier"`
	CalibrationError *float64 `json:"calibration_error"`
	CalibrationSlope *float64 `json:"calibration_slope,omitempty"`
	BinsCouldHide    Hidden   `json:"bins_could_hide,omitempty"`
	// CalibrationFloor is the calibration error that a score's noise alone would give a perfectly calibrated model.
	CalibrationFloor *float64 `json:"calibration_error_floor,omitempty"`

	// These are given only where the target asks for them.
	QuadraticKappa           *float64 `json:"quadratic_kappa,omitempty"`
	Cost                     *float64 `json:"cost,omitempty"`
	LogLoss                  *float64 `json:"log_loss,omitempty"`
	PartialAUROC             *float64 `json:"partial_auroc,omitempty"`
	SensitivityAtSpecificity *float64 `json:"sensitivity_at_specificity,omitempty"`

	// CIndex is for the time to an event, and the others for a number. They are left out of the JSON where they are nil.
	CIndex    *float64 `json:"c_index,omitempty"`
	MAE       *float64 `json:"mae,omitempty"`
	RMSE      *float64 `json:"rmse,omitempty"`
	R2        *float64 `json:"r2,omitempty"`
	MeanError *float64 `json:"mean_error,omitempty"`

	// These take the place of the last four where the target is clipped.
	ClippedMAE       *float64 `json:"clipped_mae,omitempty"`
	ClippedRMSE      *float64 `json:"clipped_rmse,omitempty"`
	ClippedR2        *float64 `json:"clipped_r2,omitempty"`
	ClippedMeanError *float64 `json:"clipped_mean_error,omitempty"`

	// These are for a mask.
	Dice        *float64 `json:"dice,omitempty"`
	SurfaceDice *float64 `json:"surface_dice,omitempty"`
	HD95        *float64 `json:"hd95,omitempty"`

	// Intervals are by name. Every defined figure has one, but for the calibration error.
	Intervals map[string]Interval `json:"intervals"`
	Classes   []Class             `json:"classes"`
	// LeftOut says, by name, why a figure that could be far off is not given, in words that follow "because".
	LeftOut map[string]string `json:"left_out,omitempty"`
	// Enclosures have, by name, the least and the greatest figure that the same model could have without its bins.
	// With exact counts they always hold, and with noise at least 95% of the time.
	Enclosures map[string]Interval `json:"enclosures,omitempty"`

	// Only version 1 of the figures has these. The first says why a figure that is given cannot rank the
	// score, and the second names those of which only the interval should be relied on.
	Unranked map[string]string `json:"unranked,omitempty"`
	Blurred  []string          `json:"blurred,omitempty"`
}

func exactSamples(matrix, histogram [][]uint64, bins *binning.Bins) map[source]samples {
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
	m, doubts = computeEach(All, from)
	m.addDetails(from)
	return m, doubts
}

func computeEach(metrics []Metric, from map[source]samples) (m Metrics, doubts map[string]doubt) {
	m = Metrics{Intervals: map[string]Interval{}} // with no room to spare, since a client holds one for each class of each score
	for i := range metrics {
		metric := &metrics[i]
		s, ok := from[metric.source]
		if !ok || !metric.isAskedBy(s.seen.terms) || metric.isOverClasses(s.seen.terms) {
			continue
		}
		if s.seen.bins != nil && s.seen.bins.Unfitted {
			m.leaveOut(metric, noBins)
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
		if isNoisy {
			lists.Put(&doubts, metric.Name, metric.doubtOf(s.seen, value, slope))
		}
		hasRange := slope != nil && !s.seen.method.IsLinear && (isNoisy || metric.bendsInSample(s.seen, value, slope))
		if hasRange && isNoisy {
			doubts[metric.Name] = metric.widened(doubts[metric.Name], s, value)
		}
		value = metric.finish(value)
		*metric.field(&m) = &value
		switch {
		case metric.plain() == "r2" && s.seen.errors != nil:
			m.Intervals[metric.Name] = countedR2Interval(value, m.Intervals[strings.Replace(metric.Name, "r2", "rmse", 1)], s.seen)
		case hasRange && metric.hasCorners:
			m.Intervals[metric.Name] = Interval{value, value}
		case slope != nil:
			m.Intervals[metric.Name] = metric.interval(value, s)
		}
		if hasRange {
			m.addRange(metric, s, doubts[metric.Name])
		}
		if metric.enclose != nil && *metric.field(&m) != nil {
			m.addEnclosure(metric, s.seen)
		}
	}
	return m, doubts
}

// addEnclosure takes a metric whose figure and interval are set.
func (m *Metrics) addEnclosure(metric *Metric, t *table) {
	ends, ok := metric.enclose(t)
	if !ok {
		return
	}
	value := **metric.field(m)
	ends = Interval{metric.finish(ends[0]), metric.finish(ends[1])}.holding(Interval{value, value})
	lists.Put(&m.Enclosures, metric.Name, ends)
	if t.errors != nil && metric.plain() != "r2" { // the figure itself is known no more closely, however many records there are
		m.Intervals[metric.Name] = m.Intervals[metric.Name].holding(ends)
	}
}

// withheld returns a copy without the figures that are in too much doubt.
func (m Metrics) withheld(doubts map[string]doubt) Metrics {
	if doubts != nil {
		m.Intervals, m.Enclosures, m.LeftOut = maps.Clone(m.Intervals), maps.Clone(m.Enclosures), maps.Clone(m.LeftOut)
	}
	for name, d := range doubts {
		m.withhold(Find(name), d)
	}
	m.BinsCouldHide = m.hidden()
	return m
}

// addDetails adds the figures of each class, and what noise does to those of a histogram.
func (m *Metrics) addDetails(from map[source]samples) {
	if s, ok := from[anyMatrix]; ok {
		for c := range s.seen.rows {
			m.Classes = append(m.Classes, classOf(s.seen, c))
		}
	}
	s, ok := from[riskHistogram]
	if !ok || s.seen.noise.draws == nil {
		return
	}
	if m.CalibrationError != nil {
		m.CalibrationFloor = defined(calibrationFloor(s.seen))
	}
	if ends, found := m.Intervals["average_precision"]; found {
		m.Intervals["average_precision"] = Interval{ends[0], clip(ends[1]+hiddenByPooling(s.seen, 1), 0)}
	}
}

// Named returns the figure with this name, or nil if it is undefined or there is none.
func (m *Metrics) Named(name string) *float64 {
	if metric := Find(name); metric != nil {
		return *metric.field(m)
	}
	return nil
}

// Find returns the metric with this name, or nil.
func Find(name string) *Metric {
	if i := slices.IndexFunc(All, func(m Metric) bool { return m.Name == name }); i >= 0 {
		return &All[i]
	}
	return nil
}

// Of returns the metrics that a challenge with these tables has.
func Of(tables []target.Table) []Metric {
	return slices.DeleteFunc(slices.Clone(All), func(m Metric) bool { return !m.Applies(tables...) })
}

// Headline returns up to n metrics that say the most about a score with these tables, starting with the one that ranks.
func Headline(tables []target.Table, rankBy string, n int) []Metric {
	names := []string{"auroc", "accuracy", "balanced_accuracy", "macro_f1", "mcc"}
	switch {
	case !target.IsOneLabel(tables) || tables[0].AgainstRest:
		names = []string{"dice", "surface_dice", "hd95", "auroc", "c_index", "mae", "rmse", "r2", "clipped_mae", "clipped_rmse", "clipped_r2",
			"average_precision", "brier", "mean_error", "clipped_mean_error", "accuracy", "balanced_accuracy", "macro_f1"}
	case tables[0].Rows == 2:
		names = []string{"sensitivity", "specificity", "auroc", "accuracy", "f1"}
	}
	var list []Metric
	for i, name := range append([]string{rankBy}, names...) {
		if m := Find(name); m != nil && len(list) < n && (i == 0 || name != rankBy) && m.Applies(tables...) {
			list = append(list, *m)
		}
	}
	return list
}

func checkShapes[C count](matrix, histogram [][]C, bins *binning.Bins) error {
	if len(matrix) < 2 || !hasShape(matrix, len(matrix), len(matrix)) {
		return errors.New("a confusion matrix is square, with at least two classes")
	}
	if len(histogram) > 0 && (len(matrix) != 2 || !isHistogram(histogram, bins)) {
		return errors.New("a histogram needs two classes with the same bins")
	}
	return nil
}

func isHistogram[C count](counts [][]C, bins *binning.Bins) bool {
	return bins != nil && hasShape(counts, 2, bins.Len())
}

func hasShape[C count](counts [][]C, rows, columns int) bool {
	return len(counts) == rows && !slices.ContainsFunc(counts, func(row []C) bool { return len(row) != columns })
}
