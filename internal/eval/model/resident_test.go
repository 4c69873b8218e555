package model

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// The runtime would take 900 MiB for these 4.7 million weights, unless they are zero.
func TestAForestThatWouldFillAHospitalIsRefused(t *testing.T) {
	const classes = 1000
	for weight, refused := range map[float32]bool{0: false, 1: true} {
		b := onnx.NewBuilder()
		trees := slices.Repeat([]onnx.Tree{{{Weights: slices.Repeat([]float32{weight}, classes)}}}, 4700)
		label, _ := b.Forest(b.Input("x", onnx.DataType_FLOAT, 4), trees, classes, "NONE")
		b.Output(label, onnx.DataType_INT64)
		_, err := Check(b.Model().Bytes(), Task{Shape: []int{4}, Heads: Classifier(classes), MaxBytes: 128 << 20, MaxCost: 1 << 40})
		if (err != nil) != refused || (refused && !strings.Contains(err.Error(), "at a hospital")) {
			t.Errorf("with weights of %v: %v", weight, err)
		}
	}
}
