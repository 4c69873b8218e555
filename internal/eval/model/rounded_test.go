package model_test

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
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
		got := make([]model.Prediction, 1)
		if err := m.Outputs.Predict(got, nil, []float64{0.105, 0.9}); err != nil || math.Abs(got[0].Risk-want) > 1e-6 {
			t.Errorf("after %s the risk is %v, and should be %v (%v)", last, got[0].Risk, want, err)
		}
	}
}
