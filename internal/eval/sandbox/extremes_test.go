package sandbox

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// K8. On rows of two, each element took about 10 ns more when half of them were NaN.
func TestMaxAndMinArePaddedToTheirTimeOnNaN(t *testing.T) {
	const rows, nodes, perElement = 512, 10, 10
	planOf := func(op string) Plan {
		b := onnx.NewBuilder()
		x, pair := b.Input("x", onnx.DataType_FLOAT, rows, 2), b.Constant(onnx.NewTensor([]float32{1, 1}, 2))
		for range nodes {
			x = b.Op(op, []string{x, pair})
		}
		b.Output(b.Op("MatMul", []string{b.Op("Flatten", []string{x}), b.Constant(onnx.NewTensor(make([]float32, 2*rows), 2*rows, 1))}), onnx.DataType_FLOAT, 1)
		return new(Pool).Plan(must(model.Admit(b.Model().Bytes(), model.Task{Shape: []int{rows, 2}, Heads: model.Classifier(2), MaxCost: 1e9})))
	}
	steady := planOf("Add")
	for _, op := range []string{"Max", "Min"} {
		if p := planOf(op); steady.Uneven || !p.Uneven || p.Cost < steady.Cost+2*rows*nodes*perElement || p.Model.Cost != steady.Model.Cost {
			t.Errorf("%s is admitted at %d ns and given %d, and is padded: %t; Add takes %d", op, p.Model.Cost, p.Cost, p.Uneven, steady.Cost)
		}
	}
}
