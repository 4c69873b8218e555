package scorecard

import (
	"errors"
	"math"
)

// These name no record and no value, so that they are safe to log.
var (
	errLengths = errors.New("labels, predictions and risks differ in number")
	errClass   = errors.New("a label or prediction is not one of the challenge's classes")
)

// ClassCounts returns how many records have each label: the counts of an enrolment.
func ClassCounts(labels []int, classes int) ([]uint64, error) {
	if err := (Layout{Classes: classes}).Validate(); err != nil {
		return nil, err
	}
	counts := make([]uint64, classes)
	for _, label := range labels {
		if label < 0 || label >= classes {
			return nil, errClass
		}
		counts[label]++
	}
	return counts, nil
}

// Count returns a report's counts from each record's true class, its predicted
// class, and the predicted risk that it is of class 1. Without bins, risks is not read.
// No risk is an error, so a model cannot signal by making a report fail.
func (l Layout) Count(labels, predicted []int, risks []float32) ([]uint64, error) {
	if len(predicted) != len(labels) || l.Bins > 0 && len(risks) != len(labels) {
		return nil, errLengths
	}
	return l.CountFunc(labels, func(i int) (class int, risk float32) {
		if l.Bins > 0 {
			risk = risks[i]
		}
		return predicted[i], risk
	})
}

// CountFunc is [Layout.Count] for predictions that are kept in another form.
func (l Layout) CountFunc(labels []int, predict func(record int) (class int, risk float32)) ([]uint64, error) {
	records := uint64(len(labels))
	if err := l.Admits(records); err != nil {
		return nil, err
	}
	lanes := l.lanes(records)
	counts := make([]uint64, l.Opened()+lanes)
	inLane, lane := counts[l.lane(0):], 0
	for i, label := range labels {
		class, risk := predict(i)
		if min(label, class) < 0 || max(label, class) >= l.Classes {
			return nil, errClass
		}
		counts[l.cell(label, class)]++
		if l.Bins > 0 {
			counts[l.bin(label, l.binOf(risk, class))]++
		}
		if lanes > 0 {
			var right uint64
			if label == class { // compiles to no branch
				right = 1
			}
			inLane[lane] += right
			if lane++; lane == lanes {
				lane = 0
			}
		}
	}
	return counts, nil
}

// binOf returns ceil(risk·Bins) − 1, moved if need be to the nearest bin in the
// half of the predicted class. Bins include their upper edge because a risk of
// exactly one half predicts class 0. NaN counts as one half.
func (l Layout) binOf(risk float32, predicted int) int {
	if math.IsNaN(float64(risk)) {
		risk = 0.5
	}
	// The product is exact in 64 bits, so every machine finds the same bin.
	bin := math.Ceil(float64(risk)*float64(l.Bins)) - 1
	lowest := predicted * l.Bins / 2
	return int(min(max(bin, float64(lowest)), float64(lowest+l.Bins/2-1)))
}
