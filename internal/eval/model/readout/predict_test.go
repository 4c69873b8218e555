package readout

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

func TestPredict(t *testing.T) {
	nan, inf := math.NaN(), math.Inf(1)
	failed := Prediction{Failed: true}
	for _, c := range []struct {
		name    string
		classes int
		label   []int64
		scores  []float64
		want    Prediction
	}{
		{"greatest score", 3, nil, []float64{-2, 5, 1}, Prediction{Class: 1}},
		{"first of a tie", 3, nil, []float64{0, 1, 1}, Prediction{Class: 1}},
		{"label wins", 2, []int64{0}, []float64{0.25, 0.75}, Prediction{Class: 0, Risk: 0.75}},
		{"label alone", 2, []int64{1}, nil, Prediction{Class: 1, Risk: 1}},
		{"label too large", 3, []int64{3}, []float64{1, 0, 0}, failed},
		{"negative label", 2, []int64{-1}, nil, failed},
		{"NaN beside a label", 3, []int64{0}, []float64{1, 0, nan}, failed},
		{"NaN risk", 2, nil, []float64{nan}, failed},
		{"probabilities", 2, nil, []float64{0.25, 0.75}, Prediction{Class: 1, Risk: 0.75}},
		{"rounded probabilities", 2, nil, []float64{-1e-7, 1 + 1e-7}, Prediction{Class: 1, Risk: 1}},
		{"logits", 2, nil, []float64{math.Log(3), 0}, Prediction{Class: 0, Risk: 0.25}},
		{"probabilities out of range", 2, nil, []float64{-1, 2}, Prediction{Class: 1, Risk: 1}},
		{"positive logits that nearly add up to one", 2, nil, []float64{0.101, 0.9}, Prediction{Class: 1, Risk: 1 / (1 + math.Exp(0.101-0.9))}},
		{"logits that nearly add up to one", 2, nil, []float64{-1, 2.001}, Prediction{Class: 1, Risk: 1 / (1 + math.Exp(-3.001))}},
		{"logits between zero and one", 2, nil, []float64{0.25, 0.25}, Prediction{Class: 0, Risk: 0.5}},
		{"huge logits", 2, nil, []float64{1e300, -1e300}, Prediction{Class: 0, Risk: 0}},
		{"log of zero", 2, nil, []float64{-inf, 0}, Prediction{Class: 1, Risk: 1}},
		{"two infinities", 2, nil, []float64{inf, inf}, failed},
		{"risk of a half", 2, nil, []float64{0.5}, Prediction{Class: 0, Risk: 0.5}},
		{"risk over a half", 2, nil, []float64{0.51}, Prediction{Class: 1, Risk: 0.51}},
		{"risk out of range", 2, nil, []float64{-3}, Prediction{Class: 0, Risk: 0}},
	} {
		o := model.Outputs{Width: len(c.scores), Heads: model.Classifier(c.classes)}
		var labels []int64
		if c.label != nil {
			o.Label, labels = "label", []int64{-1, c.label[0]}
		}
		// The record follows one that fails, which must make no difference to it.
		got := make([]Prediction, 2)
		err := Predict(o, got, labels, slices.Concat(slices.Repeat([]float64{nan}, o.Width), c.scores))
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		if p := got[1]; got[0] != failed || p.Class != c.want.Class || p.Failed != c.want.Failed || !(math.Abs(p.Risk-c.want.Risk) < 1e-12) {
			t.Errorf("%s: got %+v, want a failure and then %+v", c.name, got, c.want)
		}
	}
}

func TestPredictRefusesOutputsOfTheWrongSize(t *testing.T) {
	o := model.Outputs{Label: "label", Scores: "scores", Width: 2, Heads: model.Classifier(2)}
	for _, sizes := range [][2]int{{2, 6}, {3, 5}, {0, 6}, {3, 0}} {
		if err := Predict(o, make([]Prediction, 3), make([]int64, sizes[0]), make([]float64, sizes[1])); err == nil {
			t.Errorf("%d labels and %d scores were taken for three records", sizes[0], sizes[1])
		}
	}
}

func TestLikeliestMatchesPlainComparisons(t *testing.T) {
	tiny := math.SmallestNonzeroFloat64
	values := []float64{math.Inf(-1), -2, -1, -tiny, math.Copysign(0, -1), 0, tiny, 1, math.MaxFloat64, math.Inf(1), math.NaN(), -math.NaN()}
	for i := range len(values) * len(values) * len(values) {
		scores := []float64{values[i%len(values)], values[i/len(values)%len(values)], values[i/len(values)/len(values)]}
		class, numbers := likeliest(scores)
		if numbers == slices.ContainsFunc(scores, math.IsNaN) || numbers && int(class) != slices.Index(scores, slices.Max(scores)) {
			t.Errorf("%v: class %d, all numbers: %v", scores, class, numbers)
		}
	}
}
