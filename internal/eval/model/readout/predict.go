// Package readout turns what an admitted model gave for one record into a prediction for each target. Call [Predict].
package readout

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// A Prediction is what a model says about one record, in one table.
type Prediction struct {
	Class int
	// Risk is that of class 1, in [0, 1], if there are two classes. With none, it is the model's number, which a float32 can hold.
	Risk float64
	// Failed means that the model gave no usable answer. The other fields are
	// then zero, and the record gets the target's default class, or the number 0.
	Failed bool
}

// probabilitySlack allows for rounding in a sum of many single-precision terms.
const probabilitySlack = 1e-4

// slack returns by how much a head's probabilities may miss a sum of 1.
func slack(o model.Outputs, head int) float64 {
	if head < len(o.Rounded) && o.Rounded[head] {
		return model.RoundedSlack
	}
	return probabilitySlack
}

// Predict applies the one rule by which a batch's raw outputs become
// predictions, which it fills, one record after another. Pass nil for an output that the model does not have. An error
// means that the slices do not match o, which no model can cause.
//
// Each head reads its own scores. A record fails there if one is NaN or its label is not a class. Otherwise its
// class is its label if there is one, and else the first of its greatest scores,
// where a single score means class 1 if it is above 0.5.
//
// With two classes, the risk is a single score, or the second of two that add
// up to 1, or else the softmax of the two, held to [0, 1]. With no scores
// it is the label. Against the rest, a class's risk is its score if the scores add up to 1
// and none is negative, and else their softmax.
func Predict(o model.Outputs, predictions []Prediction, labels []int64, scores []float64) error {
	tables := len(o.Tables())
	if tables == 0 { // the model draws masks alone
		return nil
	}
	records, wantLabels := len(predictions)/tables, 0
	if o.Label != "" {
		wantLabels = records
	}
	if len(predictions) != records*tables || len(labels) != wantLabels || len(scores) != records*o.Width || (o.Label == "" && o.Width < 1) {
		return fmt.Errorf("%d labels and %d scores are not this model's outputs for %d records", len(labels), len(scores), records)
	}
	column, table := 0, 0
	for head, h := range o.Heads {
		width, slack := o.Width, slack(o, head)
		if len(o.Heads) > 1 {
			width = h.Width()
		}
		for i := range records {
			row, own := scores[i*o.Width+column:][:width], predictions[i*tables+table:]
			class, numbers := likeliest(row)
			if o.Label != "" {
				class = labels[i]
			}
			switch {
			case numbers && h.Classes == 0:
				own[0] = Prediction{Risk: min(max(row[0], -math.MaxFloat32), math.MaxFloat32)}
			case !numbers || class < 0 || class >= int64(h.Classes):
				own[0] = Prediction{Failed: true}
			case h.Classes != 2:
				own[0] = Prediction{Class: int(class)}
			default:
				own[0] = withRisk(class, row, slack)
			}
			if h.AgainstRest {
				againstRest(own[1:][:h.Classes], row, own[0].Failed, slack)
			}
		}
		column, table = column+width, table+1
		if h.AgainstRest {
			table += h.Classes
		}
	}
	return nil
}

// againstRest sets the risk of each class. It works out the softmax either way, so that its time does not show which applies.
func againstRest(predictions []Prediction, scores []float64, failed bool, slack float64) {
	least, greatest, total, exponentials := slices.Min(scores), slices.Max(scores), 0.0, 0.0
	for class, score := range scores {
		predictions[class].Risk = steadyExp(score - greatest)
		total, exponentials = total+score, exponentials+predictions[class].Risk
	}
	for class, score := range scores {
		risk := predictions[class].Risk / exponentials
		if max(math.Abs(total-1)/slack, -least/probabilitySlack) <= 1 {
			risk = min(max(score, 0), 1)
		}
		switch {
		case failed || math.IsNaN(risk):
			predictions[class] = Prediction{Failed: true}
		case risk > 0.5:
			predictions[class] = Prediction{Class: 1, Risk: risk}
		default:
			predictions[class] = Prediction{Risk: risk}
		}
	}
}

func withRisk(class int64, scores []float64, slack float64) Prediction {
	r := risk(class, scores, slack)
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
func risk(class int64, scores []float64, slack float64) float64 {
	switch {
	case len(scores) == 0:
		return float64(class)
	case len(scores) == 1:
		return scores[0]
	case math.Abs(scores[0]+scores[1]-1) <= slack:
		return scores[1]
	}
	return 1 / (1 + steadyExp(scores[0]-scores[1]))
}

// steadyExp is [math.Exp] for a result that is counted as a float32. That returns early for NaN and far from 0, and is slow where its result is
// denormal, so a model could make some records take five times as long as others. This gives it only numbers on which it takes the same steps.
func steadyExp(x float64) float64 {
	const limit, infinity = 200, 0x7ff << 52
	x = min(max(x, -limit), limit)
	bits := int64(math.Float64bits(x))
	isNaN := (infinity - bits&math.MaxInt64) >> 63
	return math.Exp(math.Float64frombits(uint64(bits&^isNaN))) + 0*x // which puts a NaN back
}
