// Package metrics turns a score's decrypted counts into the figures and curves that people read.
//
// [Compute] gives every figure in [All] with its 95% interval, and [CurvesOf] gives the curves.
// For counts with noise, see [Noisy].
// The definitions are scikit-learn's, except that a figure with nothing to divide by is nil, and
// null in JSON, where scikit-learn would warn and give 0 or NaN. Whatever needs a record's risk
// takes the one that its submission gave for its bin. The ledger holds only counts: anyone can derive these again.
package metrics

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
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
	BinsCouldHide    *Hidden  `json:"bins_could_hide,omitempty"`
	// CalibrationFloor is the calibration error that a score's noise alone would give a perfectly calibrated model.
	CalibrationFloor *float64 `json:"calibration_error_floor,omitempty"`

	// Intervals are by name. Every defined figure has one, but for the calibration error.
	Intervals map[string]Interval `json:"intervals"`
	Classes   []Class             `json:"classes"`
}

// Class holds the figures of one class against all the others.
type Class struct {
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	PPV         *float64 `json:"ppv"`
	NPV         *float64 `json:"npv"`
	F1          *float64 `json:"f1"`
}

// Compute takes a confusion matrix and, for two classes, a histogram of predicted risk
// with its bins, or nil for those two. Matrix and histogram are indexed first by true class.
func Compute(matrix, histogram [][]uint64, bins *binning.Bins) (Metrics, error) {
	if err := checkShapes(matrix, histogram, bins); err != nil {
		return Metrics{}, err
	}
	var risks samples
	if len(histogram) > 0 {
		risks = samplesOf(histogram, bins, padHistogram)
	}
	return compute(samplesOf(matrix, nil, padMatrix), risks), nil
}

// compute takes empty samples for risks if there is no histogram. Only noise can take a figure out of its range.
func compute(confusion, risks samples) Metrics {
	from := map[source]samples{anyMatrix: confusion}
	if len(confusion.seen.rows) == 2 {
		from[binaryMatrix] = confusion
	}
	m := Metrics{Intervals: make(map[string]Interval, len(All))}
	if risks.seen != nil {
		from[riskHistogram] = risks
		m.BinsCouldHide = hiddenBy(risks.seen)
	}
	for _, metric := range All {
		s, ok := from[metric.source]
		if !ok {
			continue
		}
		value, slope := metric.formula(s.seen)
		if defined(value) == nil {
			continue
		}
		value = clip(value, metric.least)
		*metric.field(&m) = &value
		if slope != nil {
			m.Intervals[metric.Name] = metric.interval(value, s.padded)
		}
	}
	for c := range confusion.seen.rows {
		m.Classes = append(m.Classes, classOf(confusion.seen, c))
	}
	return m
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

// CheckRanking says why a challenge with so many classes and bins cannot rank by the named metric, if it cannot.
func CheckRanking(name string, classes, bins int) error {
	var possible []string
	for _, m := range All {
		if m.Ranks && m.Applies(classes, bins) {
			possible = append(possible, m.Name)
		}
	}
	if !slices.Contains(possible, name) {
		return fmt.Errorf("with %d classes and %d bins, rank_by must be one of %s", classes, bins, strings.Join(possible, ", "))
	}
	return nil
}

func checkShapes[C count](matrix, histogram [][]C, bins *binning.Bins) error {
	if len(matrix) < 2 || slices.ContainsFunc(matrix, func(row []C) bool { return len(row) != len(matrix) }) {
		return errors.New("a confusion matrix is square, with at least two classes")
	}
	if len(histogram) > 0 && (len(matrix) != 2 || !isHistogram(histogram, bins)) {
		return errors.New("a histogram needs two classes with the same bins")
	}
	return nil
}

func isHistogram[C count](counts [][]C, bins *binning.Bins) bool {
	return len(counts) == 2 && bins != nil && len(counts[0]) == bins.Len() && len(counts[1]) == bins.Len()
}
