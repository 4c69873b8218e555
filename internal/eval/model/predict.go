package model

import (
	"fmt"
	"math"
)

// Outputs describes the outputs of [Model.Runnable]. There is at least one.
// Whatever the submitted file declared, they have these types and shapes.
type Outputs struct {
	Label   string // names an int64 tensor [N, 1], or is empty
	Scores  string // names a float64 tensor [N, Width], or is empty
	Width   int    // Classes, or 1 for the risk of class 1 of two, or 0 with no scores
	Classes int
}

// A Prediction is what a model says about one record.
type Prediction struct {
	Class int
	Risk  float64 // of class 1, in [0, 1], if there are two classes
	// Failed means that the model gave no usable answer. The other fields are
	// then zero, and the record gets the challenge's default class.
	Failed bool
}

// probabilitySlack allows for rounding in a sum of many single-precision terms.
const probabilitySlack = 1e-4

// Predict applies the one rule by which a batch's raw outputs become
// predictions, which it fills. Pass nil for an output that the model does not have. An error
// means that the slices do not match o, which no model can cause.
//
// A record fails if a score is NaN or its label is not a class. Otherwise its
// class is its label if there is one, and else the first of its greatest scores,
// where a single score means class 1 if it is above 0.5.
//
// With two classes, the risk is a single score, or the second of two that add
// up to 1, or else the softmax of the two, held to [0, 1]. With no scores
// it is the label.
func (o Outputs) Predict(predictions []Prediction, labels []int64, scores []float64) error {
	records, wantLabels := len(predictions), 0
	if o.Label != "" {
		wantLabels = records
	}
	if len(labels) != wantLabels || len(scores) != records*o.Width || (o.Label == "" && o.Width < 1) {
		return fmt.Errorf("%d labels and %d scores are not this model's outputs for %d records", len(labels), len(scores), records)
	}
	for i := range predictions {
		row := scores[i*o.Width : (i+1)*o.Width]
		class, numbers := likeliest(row)
		if o.Label != "" {
			class = labels[i]
		}
		switch {
		case !numbers || class < 0 || class >= int64(o.Classes):
			predictions[i] = Prediction{Failed: true}
		case o.Classes != 2:
			predictions[i] = Prediction{Class: int(class)}
		default:
			predictions[i] = withRisk(class, row)
		}
	}
	return nil
}

func withRisk(class int64, scores []float64) Prediction {
	r := risk(class, scores)
	if math.IsNaN(r) { // the softmax of two equal infinities
		return Prediction{Failed: true}
	}
	return Prediction{Class: int(class), Risk: min(max(r, 0), 1)}
}

// likeliest returns the class that scores point to, and whether none of them is NaN. It compares
// integers that order as the scores do, since that needs no branch for the processor to guess.
func likeliest(scores []float64) (class int64, numbers bool) {
	const infinity = 0x7ff << 52
	greatest, largest := int64(math.MinInt64), int64(0)
	for i, score := range scores {
		bits := int64(math.Float64bits(score))
		size, sign := bits&math.MaxInt64, bits>>63
		key := (size ^ sign) - sign
		if key > greatest {
			class = int64(i)
		}
		greatest, largest = max(greatest, key), max(largest, size)
	}
	if len(scores) == 1 && scores[0] > 0.5 {
		class = 1
	}
	return class, largest <= infinity
}

// risk judges whether scores are probabilities from this record alone: to look
// at the whole batch would let one record change another's risk. Two that add up to 1 count
// even if one is negative, or a linear model's risk would fall where its score rises past 1.
func risk(class int64, scores []float64) float64 {
	switch {
	case len(scores) == 0:
		return float64(class)
	case len(scores) == 1:
		return scores[0]
	case math.Abs(scores[0]+scores[1]-1) <= probabilitySlack:
		return scores[1]
	}
	return 1 / (1 + math.Exp(scores[0]-scores[1]))
}
