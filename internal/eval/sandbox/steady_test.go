package sandbox

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

func TestAUNetsRewrittenStepsAreSteadyAndGiveTheSameBits(t *testing.T) {
	must(0, ort.Load())
	shape, pool := []int{2, 16, 16, 16}, testPool(t, Options{}, Probe())
	for _, operands := range []int{2, 3} {
		b := onnx.NewBuilder()
		inputs := []string{b.Input("x", onnx.DataType_FLOAT, shape...), b.Constant(onnx.NewTensor(normals(108), 2, 2, 3, 3, 3)), b.Constant(onnx.NewTensor(normals(2), 2))}
		spread := b.Op("ConvTranspose", inputs[:operands], onnx.Ints("strides", 2, 2, 2))
		bent := b.Op("PRelu", []string{spread, b.Constant(onnx.NewTensor([]float32{0.3}, 1, 1, 1, 1))})
		b.Output(b.Op("Flatten", []string{b.Op("GlobalAveragePool", []string{bent})}), onnx.DataType_FLOAT, 2)
		n := exported{file: b.Model().Bytes(), graph: b.Model().Graph, Most: shape}
		n.admitted = must(model.Admit(n.file, model.Task{Shape: shape, Heads: make([]model.Head, 2), MaxCost: 1e8}))
		if n.admitted.Uneven {
			t.Errorf("%d of its %d ns are uneven", n.admitted.UnevenCost, n.admitted.Cost)
		}
		var records []bundlefile.Tensor
		for _, odd := range []float64{0, 1e20, math.NaN(), math.Inf(1), 1e38} {
			records = append(records, bundlefile.Tensor{Shape: shape, Floats: append(normals(bundle.Values(shape)-1), float32(odd))})
		}
		got := must(listed(pool.Run(t.Context(), n.admitted, n.features(t, records), 1)))
		n.inTheRuntime(t, records[:2], func(i int, _ []int64, want []float32) {
			if got[2*i].Risk != float64(want[0]) || got[2*i+1].Risk != float64(want[1]) {
				t.Errorf("record %d gets %+v, and from the runtime alone %v", i, got[2*i:][:2], want)
			}
		})
		if !slices.Equal(got[4:], failures(6)) {
			t.Errorf("values that could give no finite result gave %+v", got[4:])
		}
	}
}

func TestAttentionsWhereOnNaNIsSteadyAndGivesTheSameBits(t *testing.T) {
	must(0, ort.Load())
	shape, b := []int{2, 32, 33}, onnx.NewBuilder()
	weights := b.Op("Softmax", []string{b.Input("x", onnx.DataType_FLOAT, shape...)})
	kept := b.Op("Where", []string{b.Op("IsNaN", []string{weights}), b.Constant(onnx.NewTensor([]float32{0})), weights})
	attended := b.Op("MatMul", []string{kept, b.Constant(onnx.NewTensor(normals(33), 33, 1))})
	b.Output(b.Op("Flatten", []string{b.Op("GlobalAveragePool", []string{attended})}), onnx.DataType_FLOAT, 2)
	n := exported{file: b.Model().Bytes(), graph: b.Model().Graph, Most: shape}
	n.admitted = must(model.Admit(n.file, model.Task{Shape: shape, Heads: make([]model.Head, 2), MaxCost: 1e8}))
	if n.admitted.Uneven {
		t.Errorf("%d of its %d ns are uneven", n.admitted.UnevenCost, n.admitted.Cost)
	}
	var records []bundlefile.Tensor
	for _, odd := range []float64{0, -1e30, math.NaN(), math.Inf(1), math.Inf(-1)} {
		records = append(records, bundlefile.Tensor{Shape: shape, Floats: append(normals(bundle.Values(shape)-40), slices.Repeat([]float32{float32(odd)}, 40)...)})
	}
	got := must(listed(testPool(t, Options{}, Probe()).Run(t.Context(), n.admitted, n.features(t, records), 1)))
	n.inTheRuntime(t, records, func(i int, _ []int64, want []float32) {
		if got[2*i].Risk != float64(want[0]) || got[2*i+1].Risk != float64(want[1]) {
			t.Errorf("record %d gets %+v, and from the runtime alone %v", i, got[2*i:][:2], want)
		}
	})
}
