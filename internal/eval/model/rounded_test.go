package model_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// About one record in two hundred of an ordinary model has two logits that add up to nearly 1.
func TestOnlyExponentialsAreTakenForRoundedProbabilities(t *testing.T) {
	for last, want := range map[string]float64{"Exp": 0.9, "Tanh": 1 / (1 + math.Exp(0.105-0.9))} {
		b := onnx.NewBuilder()
		scores := b.Op(last, []string{b.Input("x", onnx.DataType_FLOAT, 2)})
		b.Output(b.Op("Identity", []string{scores}), onnx.DataType_FLOAT, 2)
		m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{2}, Heads: model.Classifier(2)})
		if err != nil {
			t.Fatal(err)
		}
		got := make([]readout.Prediction, 1)
		if err := readout.Predict(m.Outputs, got, nil, []float64{0.105, 0.9}); err != nil || math.Abs(got[0].Risk-want) > 1e-6 {
			t.Errorf("after %s the risk is %v, and should be %v (%v)", last, got[0].Risk, want, err)
		}
	}
}

// The converters put classes in the challenge's order with a Gather, and join several targets' scores with a Concat.
func TestRoundedProbabilitiesOutlastReorderingAndOtherTargets(t *testing.T) {
	grade := model.Head{Name: "grade", Classes: 3, AgainstRest: true}
	scores, softmax := []float64{0.05, 0.055, 0.9}, 1/(1+math.Exp(0.05-0.9)+math.Exp(0.055-0.9))
	for name, want := range map[string][]float64{"one target": {0.9}, "two outputs": {softmax, 0.9}, "joined": {softmax, 0.9}} {
		b := onnx.NewBuilder()
		x, order := b.Input("x", onnx.DataType_FLOAT, 3), b.Constant(onnx.NewTensor([]int64{2, 0, 1}, 3))
		reordered := func(op string) string {
			return b.Op("Gather", []string{b.Op(op, []string{x}), order}, onnx.Int("axis", 1))
		}
		switch name {
		case "joined":
			b.Output(b.Op("Concat", []string{reordered("Tanh"), reordered("Exp")}, onnx.Int("axis", 1)), onnx.DataType_FLOAT, 6)
		case "two outputs":
			b.Output(reordered("Tanh"), onnx.DataType_FLOAT, 3)
			fallthrough
		default:
			b.Output(reordered("Exp"), onnx.DataType_FLOAT, 3)
		}
		m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{3}, Heads: slices.Repeat([]model.Head{grade}, len(want))})
		if err != nil {
			t.Fatal(err)
		}
		got := make([]readout.Prediction, 4*len(want))
		if err := readout.Predict(m.Outputs, got, nil, slices.Repeat(scores, len(want))); err != nil {
			t.Fatal(err)
		}
		for head, risk := range want {
			if got := got[4*head+3].Risk; math.Abs(got-risk) > 1e-6 {
				t.Errorf("%s: the last risk of target %d is %v, and should be %v", name, head, got, risk)
			}
		}
	}
}

// A soft vote weighs each member by one number. A layer that weighs each exponential apart gives logits.
func TestAVoteWithRoundedProbabilitiesIsNotTakenForLogits(t *testing.T) {
	for weights, want := range map[int]float64{1: 0.9, 2: 1 / (1 + math.Exp(0.105-0.9))} {
		b := onnx.NewBuilder()
		x, weight := b.Input("x", onnx.DataType_FLOAT, 2), b.Constant(onnx.NewTensor(slices.Repeat([]float32{0.5}, weights), weights))
		member := func(op string) string { return b.Op("Mul", []string{b.Op(op, []string{x}), weight}) }
		b.Output(b.Op("Sum", []string{member("Softmax"), member("Exp")}), onnx.DataType_FLOAT, 2)
		m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{2}, Heads: model.Classifier(2)})
		if err != nil {
			t.Fatal(err)
		}
		got := make([]readout.Prediction, 1)
		if err := readout.Predict(m.Outputs, got, nil, []float64{0.105, 0.9}); err != nil || math.Abs(got[0].Risk-want) > 1e-6 {
			t.Errorf("with %d weights the risk is %v, and should be %v (%v)", weights, got[0].Risk, want, err)
		}
	}
}
