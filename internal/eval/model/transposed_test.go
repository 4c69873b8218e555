package model

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// P584. One value that is not finite sends the runtime down a slow path, and a model can choose which records get one.
func TestAnOverlappingTransposedConvolutionIsUnevenOrKeptFinite(t *testing.T) {
	for _, c := range []struct {
		axes, kernel        int
		isUneven, isGuarded bool
	}{{1, 3, true, false}, {3, 3, false, true}, {2, 3, false, false}, {3, 2, false, false}} {
		record, kernel := append([]int{1}, slices.Repeat([]int{24}, c.axes)...), append([]int{1, 1}, slices.Repeat([]int{c.kernel}, c.axes)...)
		b := onnx.NewBuilder()
		weights := b.Constant(onnx.NewTensor(make([]float32, shapeFor(kernel).elements()), kernel...))
		spread := b.Op("ConvTranspose", []string{b.Input("x", f32, record...), weights}, onnx.Ints("strides", slices.Repeat([]int64{2}, c.axes)...))
		b.Output(b.Op("Flatten", []string{b.Op("GlobalAveragePool", []string{spread})}), f32, 1)
		m, err := Admit(b.Model().Bytes(), Task{Shape: record, Heads: []Head{{}}, MaxCost: 1e8})
		if err != nil {
			t.Fatal(err)
		}
		if m.Uneven != c.isUneven || slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.OpType == "Where" }) != c.isGuarded {
			t.Errorf("%+v: %d of its %d ns are uneven", c, m.UnevenCost, m.Cost)
		}
	}
}
