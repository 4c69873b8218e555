// Package metrics turns a score's decrypted counts into the figures and curves that people read.
//
// A score has a table of [Counts] for each of its targets. [Score] gives each table every figure in [All] that
// applies to it, with its 95% interval, and [Tables.Overall] takes their means. For counts with noise, see [Noisy].
// The definitions are scikit-learn's and scikit-survival's, except that a figure with nothing to divide by is nil, and
// null in JSON, where scikit-learn would warn and give 0 or NaN. So is one that noise or bins could put far off,
// and [Metrics.LeftOut] then says why. Whatever needs a record's risk
// takes the one that its submission gave for its bin. The ledger holds only counts: anyone can derive these again.
package metrics

import (
	"errors"
	"maps"
	"slices"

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

	// These need a histogram. They are close to the figures for the exact
	// risks if the bins suit the model, and BinsCouldHide says how close at worst.
	AUROC            *float64 `json:"auroc"`
	AveragePrecision *float64 `json:"average_precision"`
	Brier            *float64 `json:"brier"`
	CalibrationError *float64 `json:"calibration_error"`
	BinsCouldHide    Hidden   `json:"bins_could_hide,omitempty"`
	// CalibrationFloor is the calibration error that a score's noise alone would give a perfectly calibrated model.
	CalibrationFloor *float64 `json:"calibration_error_floor,omitempty"`

	// CIndex is for the time to an event, and the others for a number. They are left out of the JSON where they are nil.
	CIndex    *float64 `json:"c_index,omitempty"`
	MAE       *float64 `json:"mae,omitempty"`
	RMSE      *float64 `json:"rmse,omitempty"`
	R2        *float64 `json:"r2,omitempty"`
	MeanError *float64 `json:"mean_error,omitempty"`

	// These take the place of the last four where the target is clipped. They are the errors of
	// the model with each prediction held between the values that stand for its outer bins.
	ClippedMAE       *float64 `json:"clipped_mae,omitempty"`
	ClippedRMSE      *float64 `json:"clipped_rmse,omitempty"`
	ClippedR2        *float64 `json:"clipped_r2,omitempty"`
	ClippedMeanError *float64 `json:"clipped_mean_error,omitempty"`

	// Intervals are by name. Every defined figure has one, but for the calibration error.
	Intervals map[string]Interval `json:"intervals"`
	Classes   []Class             `json:"classes"`
	// LeftOut says, by name, why a figure that could be far off is not given, in words that follow "because".
	LeftOut map[string]string `json:"left_out,omitempty"`
	// Unranked says in the same way why a figure that is given, with its bound, cannot rank the score.
	Unranked map[string]string `json:"unranked,omitempty"`
	// Blurred names the figures for which the table is so coarse that only their intervals should be relied on.
	Blurred []string `json:"blurred,omitempty"`

	// tooFine has a reason for each figure in which the model is finer than its table, and understated those figures once they are left out.
	tooFine     map[string]string
	understated map[string]float64
}

// Class holds the figures of one class against all the others.
type Class struct {
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	PPV         *float64 `json:"ppv"`
	NPV         *float64 `json:"npv"`
	F1          *float64 `json:"f1"`
	// AUROC is set if there are more than two classes, and each has a table of risk.
	AUROC *float64 `json:"auroc,omitempty"`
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
	m = Metrics{Intervals: make(map[string]Interval, len(All))}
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
		names = []string{"auroc", "c_index", "mae", "rmse", "r2", "clipped_mae", "clipped_rmse", "clipped_r2",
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
