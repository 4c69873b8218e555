// Package metrics turns a score's opened counts into the figures that people read.
//
// The definitions are scikit-learn's, except that a figure with nothing to divide
// by is nil, and null in JSON, where scikit-learn would warn and give 0 or NaN.
// The ledger holds only counts: anyone can derive these again.
package metrics

import (
	"errors"
	"fmt"
)

// Metrics are the figures of one score, each from 0 to 1, or nil if undefined.
type Metrics struct {
	Accuracy *float64 `json:"accuracy"`
	// BalancedAccuracy is the mean sensitivity of the classes that have records.
	BalancedAccuracy *float64 `json:"balanced_accuracy"`
	// MacroF1 is the mean F1 of the classes that have records or were predicted.
	MacroF1 *float64 `json:"macro_f1"`

	// These are for two classes, of which class 1 is the positive one.
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	// AUROC needs a histogram. Records in one bin count as tied, so it is close
	// to the AUROC of the exact risks only if the model spreads them over the bins.
	AUROC *float64 `json:"auroc"`

	Classes []Class `json:"classes"`
}

// Class holds the figures of one class against all the others.
type Class struct {
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	Precision   *float64 `json:"precision"`
	F1          *float64 `json:"f1"`
}

// Compute takes a confusion matrix and, for two classes, a histogram of predicted
// risk or nil. Both are indexed first by true class.
func Compute(matrix, histogram [][]uint64) (Metrics, error) {
	if err := checkShapes(matrix, histogram); err != nil {
		return Metrics{}, err
	}
	// Sums of counts are far below 2^53, so they are exact.
	var total, right float64
	actual, predicted := make([]float64, len(matrix)), make([]float64, len(matrix))
	for label, row := range matrix {
		for class, count := range row {
			actual[label] += float64(count)
			predicted[class] += float64(count)
		}
		total, right = total+actual[label], right+float64(row[label])
	}

	m := Metrics{Accuracy: ratio(right, total)}
	var sensitivities, f1s []*float64
	for c := range matrix {
		hits, others := float64(matrix[c][c]), total-actual[c]
		class := Class{
			Sensitivity: ratio(hits, actual[c]),
			Specificity: ratio(others-(predicted[c]-hits), others),
			Precision:   ratio(hits, predicted[c]),
			F1:          ratio(2*hits, actual[c]+predicted[c]),
		}
		m.Classes = append(m.Classes, class)
		sensitivities, f1s = append(sensitivities, class.Sensitivity), append(f1s, class.F1)
	}
	m.BalancedAccuracy, m.MacroF1 = mean(sensitivities), mean(f1s)
	if len(matrix) == 2 {
		m.Sensitivity, m.Specificity = m.Classes[1].Sensitivity, m.Classes[1].Specificity
	}
	if len(histogram) > 0 {
		m.AUROC = auroc(histogram[0], histogram[1])
	}
	return m, nil
}

// Named returns the figure with this JSON name, such as a challenge ranks by.
// To check a name, call it on the zero Metrics.
func (m Metrics) Named(name string) (*float64, error) {
	switch name {
	case "accuracy":
		return m.Accuracy, nil
	case "balanced_accuracy":
		return m.BalancedAccuracy, nil
	case "macro_f1":
		return m.MacroF1, nil
	case "sensitivity":
		return m.Sensitivity, nil
	case "specificity":
		return m.Specificity, nil
	case "auroc":
		return m.AUROC, nil
	}
	return nil, fmt.Errorf("no metric is called %q: use accuracy, balanced_accuracy, macro_f1, sensitivity, specificity or auroc", name)
}

func checkShapes(matrix, histogram [][]uint64) error {
	for _, row := range matrix {
		if len(row) != len(matrix) {
			return errors.New("the confusion matrix is not square")
		}
	}
	if len(histogram) > 0 && (len(matrix) != 2 || len(histogram) != 2 || len(histogram[0]) != len(histogram[1])) {
		return errors.New("a histogram needs two classes with the same bins")
	}
	return nil
}

// auroc is the chance that a positive record is in a higher bin than a negative
// one, with ties counting half.
func auroc(negatives, positives []uint64) *float64 {
	var below, allPositives, pairs float64
	for bin := range negatives {
		n, p := float64(negatives[bin]), float64(positives[bin])
		pairs += float64(p * (below + n/2)) // the conversion forbids fusing, which differs by processor
		below, allPositives = below+n, allPositives+p
	}
	return ratio(pairs, below*allPositives)
}

func ratio(part, whole float64) *float64 {
	if whole == 0 {
		return nil
	}
	return new(part / whole)
}

// mean passes over undefined values.
func mean(values []*float64) *float64 {
	var sum, n float64
	for _, v := range values {
		if v != nil {
			sum, n = sum+*v, n+1
		}
	}
	return ratio(sum, n)
}
