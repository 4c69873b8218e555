package sandbox

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// trialModel returns a model of our own, which negates one feature.
func trialModel() (*model.Model, error) {
	b := onnx.NewBuilder()
	b.Output(b.Op("Neg", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	return model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1}, Heads: model.Classifier(2)})
}

// selfTest spends a forker's first child on the trial model; the others are copies of the same state.
// On a system whose libraries need a call that the filter refuses, every model would otherwise
// seem to fail by its own fault.
func selfTest(child *process, trial *model.Model) error {
	defer child.discard()
	features, err := NewFeatures([]float32{-0.75}, 1)
	if err != nil {
		return err
	}
	defer features.Close()
	req := requestFor(trial, 1, 1)
	if err := child.load(req); err != nil {
		return err
	}
	var done progress
	err = child.predict(req, features, &done)
	if got, _ := done.get(); err == nil && got.At(0) != (readout.Prediction{Class: 1, Risk: 0.75}) {
		return errors.New("ONNX Runtime does not work inside the sandbox: a known model gave the wrong answer")
	}
	return err
}
