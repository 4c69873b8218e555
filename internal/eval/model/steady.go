package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A run is padded by the whole cost of each step whose time depends on the values. These rewrites take such steps out of usual U-Nets and transformers.

// leastLeaky is the fewest elements for which a PRelu is rewritten. Smaller ones may be in a model that is proved, whose conversion reads the graph.
const leastLeaky = 1 << 16

// asLeakyRelu returns the LeakyRelu that a PRelu with one slope is, or nil. The runtime branches on each sign in the one, and not in the other.
func (g *graph) asLeakyRelu(source *onnx.Node) *onnx.Node {
	if source.OpType != "PRelu" {
		return nil
	}
	x, slope := g.values[source.Input[0]], g.values[source.Input[1]]
	if len(slope.known) != 1 || x.shape.elements() < leastLeaky {
		return nil
	}
	return &onnx.Node{OpType: "LeakyRelu", Input: source.Input[:1], Output: source.Output, Attribute: []*onnx.Attribute{onnx.Float("alpha", float32(number(slope.known[0])))}}
}

// leastAttended is likewise the fewest elements of a softmax whose NaN are dropped without a Where.
const leastAttended = 1 << 10

// dropsNaNOfSoftmax reports whether a node is the Where(IsNaN(x), 0, x) that PyTorch's attention has after each softmax x.
func (g *graph) dropsNaNOfSoftmax(source *onnx.Node) bool {
	if source.OpType != "Where" || g.opsets[""] < 10 {
		return false
	}
	test, zero, x := g.makers[source.Input[0]], g.values[source.Input[1]], g.values[source.Input[2]]
	return test.GetOpType() == "IsNaN" && test.Input[0] == source.Input[2] && g.makers[source.Input[2]].GetOpType() == "Softmax" &&
		x.elem == f32 && x.shape.elements() >= leastAttended && slices.Equal(zero.known, []int64{0}) && len(zero.shape) <= len(x.shape)
}

// asThreshold turns that node into one with the same result and no branch. No softmax is negative, and NaN passes no threshold.
func asThreshold(where *onnx.Node, n *node) {
	where.OpType, where.Input = "ThresholdedRelu", where.Input[2:]
	n.in, n.understood, n.rate, n.work, n.scratchBytes = n.in[2:], []*onnx.Attribute{onnx.Float("alpha", -1)}, &smooth, 0, 0
}

// mostMagnitude bounds the greatest value times the greatest weight, so that no sum of such products overflows.
const mostMagnitude = 1e28

// keptFinite adds the nodes that keep a transposed convolution off the runtime's slow path, and returns its new inputs.
// If a result might not be finite, it gets zeros to work on, and a bias of NaN.
func (g *graph) keptFinite(inputs []string, channels int) (guarded []string, err error) {
	note := func(name string, failure error) string {
		err = cmp.Or(err, failure)
		return name
	}
	apply := func(opType string, inputs ...string) string { return note(g.apply(opType, inputs)) }
	scalar := func(x float64) string { return note(g.addConstant(onnx.NewTensor([]float32{float32(x)}))) }
	magnitude := func(of string) string { return note(g.apply("ReduceL1", []string{of}, onnx.Int("keepdims", 0))) }
	if len(inputs) < 3 {
		inputs = append(inputs, note(g.apply("ConstantOfShape", []string{note(g.addConstant(onnx.NewTensor([]int64{int64(channels)}, 1)))})))
	}
	// On one condition for a whole tensor, Where only copies or fills, which is little beside the convolution.
	defer func(uneven picoseconds) { g.usage.unevenWork = uneven }(g.usage.unevenWork)
	isSafe, zero := apply("Less", apply("Mul", magnitude(inputs[0]), magnitude(inputs[1])), scalar(mostMagnitude)), scalar(0)
	guarded = []string{apply("Where", isSafe, inputs[0], zero), apply("Where", isSafe, inputs[1], zero), apply("Where", isSafe, inputs[2], scalar(math.NaN()))}
	return guarded, err
}
