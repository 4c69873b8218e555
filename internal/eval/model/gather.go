package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The operators in this file take indices as their second input.

// anyIndex is the indices that an axis of this size has, from either end.
func anyIndex(size int64) span { return span{-size, size - 1} }

// keepIndices sees that the indices are within bounds: the same for all, or one for each place on their last axis. It refuses
// constants that are not, and has any others clamped. A record that stopped the runtime would take less time than the rest.
func (n *node) keepIndices(bounds ...span) error {
	indices := n.in[1]
	if !integers.has(indices.elem) {
		return fmt.Errorf("its indices have the type %v; cast them to INT64", indices.elem)
	}
	if indices.varies {
		n.rate = &scattering
	}
	n.work += scattering.over(indices)
	for i, index := range indices.known {
		if b := bounds[i%len(bounds)]; index < b.low || index > b.high {
			return fmt.Errorf("its index %d is outside an axis of size %d", index, b.high+1)
		}
	}
	if indices.known == nil && slices.ContainsFunc(bounds, func(b span) bool { return !indices.span.within(b.low, b.high) }) {
		n.clamp = bounds
	}
	return nil
}

// clamped adds the nodes that hold some indices within bounds, and returns their result.
func (g *graph) clamped(indices string, bounds []span) (string, error) {
	var lows, highs []int64
	for _, b := range bounds {
		lows, highs = append(lows, b.low), append(highs, b.high)
	}
	var dims []int
	if len(bounds) > 1 {
		dims = []int{len(bounds)}
	}
	low, errLow := g.addConstant(onnx.NewTensor(lows, dims...))
	high, errHigh := g.addConstant(onnx.NewTensor(highs, dims...))
	wide, errWide := g.apply("Cast", []string{indices}, onnx.Int("to", int64(i64)))
	tooLow, errTooLow := g.apply("Less", []string{wide, low}) // Max and Min take integers only from opset 12
	tooHigh, errTooHigh := g.apply("Greater", []string{wide, high})
	raised, errRaised := g.apply("Where", []string{tooLow, low, wide})
	within, errWithin := g.apply("Where", []string{tooHigh, high, raised})
	return within, cmp.Or(errLow, errHigh, errWide, errTooLow, errTooHigh, errRaised, errWithin)
}

func gather(n *node) (value, error) {
	in, indices := n.in[0], n.in[1]
	axis, err := n.axis(n.int("axis", 0), len(in.shape))
	if err != nil {
		return value{}, err
	}
	size, inner := in.shape[axis], in.shape[axis+1:].elements()
	if err := n.keepIndices(anyIndex(size)); err != nil {
		return value{}, err
	}
	out := slices.Concat(in.shape[:axis], indices.shape, in.shape[axis+1:])
	// It copies a block for each index, and reads nothing else of a table.
	n.work += product(in.shape[:axis].elements(), indices.shape.elements(), scattering.row)
	n.rate = &rate{narrow: simple.narrow, wide: simple.wide, uneven: indices.varies}
	if !n.allKnown() || out.elements() > maxKnown {
		return in.part(out), nil
	}
	return folded(in.elem, out, func(i int) int64 {
		block, picks := int64(i)/inner, int64(len(indices.known))
		return in.known[(block/picks*size+clamp(indices.known[block%picks], size))*inner+int64(i)%inner]
	}), nil
}

// alongAxis checks indices that each stand for one element of the first input, at their own place on every other axis.
func alongAxis(n *node) error {
	in, indices := n.in[0].shape, n.in[1].shape
	axis, err := n.axis(n.int("axis", 0), len(in))
	if err != nil {
		return err
	}
	fits := len(indices) == len(in)
	for i := 0; fits && i < len(in); i++ {
		fits = i == axis || indices[i] <= in[i]
	}
	if !fits {
		return fmt.Errorf("indices of shape %v do not fit an input of shape %v", indices, in)
	}
	return n.keepIndices(anyIndex(in[axis]))
}

func gatherElements(n *node) (value, error) { return n.in[0].part(n.in[1].shape), alongAxis(n) }

func scatterElements(n *node) (value, error) {
	return scatter(n, n.in[1].shape, alongAxis(n))
}

// blocks checks indices whose last axis gives places on several axes of the first input, after those that the two share.
// It returns the shape of the blocks that they stand for.
func blocks(n *node, shared int64) (shape, error) {
	in, indices := n.in[0].shape, n.in[1].shape
	last := int64(len(indices) - 1)
	if n.in[1].elem != i64 || shared < 0 || shared > last || shared+indices[last] > int64(len(in)) || !slices.Equal(in[:shared], indices[:shared]) {
		return nil, fmt.Errorf("its indices must be INT64, of a shape that fits %v", in)
	}
	bounds := lists.Map(in[shared:][:indices[last]], anyIndex)
	n.scratchBytes = 8 * indices[:last].elements()
	return slices.Concat(indices[:last], in[shared+indices[last]:]), n.keepIndices(bounds...)
}

func gatherBlocks(n *node) (value, error) {
	var shared int64
	if n.opset >= 12 {
		shared = n.int("batch_dims", 0)
	}
	out, err := blocks(n, shared)
	return n.in[0].part(out), err
}

func scatterBlocks(n *node) (value, error) {
	updates, err := blocks(n, 0)
	return scatter(n, updates, err)
}

// scatter checks updates, which must have the given shape unless the indices had an error.
func scatter(n *node, updates shape, err error) (value, error) {
	if n.opset >= 16 {
		n.choice("reduction", "none", "add")
	}
	if err == nil && (n.in[2].elem != n.in[0].elem || !slices.Equal(n.in[2].shape, updates)) {
		err = fmt.Errorf("its updates must have the type %v and the shape %v", n.in[0].elem, updates)
	}
	n.work, n.scratchBytes = n.work+scattering.over(n.in[2]), 8*n.in[1].shape.elements()
	return value{elem: n.in[0].elem, shape: n.in[0].shape}, err
}

func oneHotTensor(n *node) (value, error) {
	in, depth, levels := n.in[0].shape, n.knownInteger(1), n.in[2]
	axis, err := n.axis(n.int("axis", -1), len(in)+1)
	if err != nil {
		return value{}, err
	}
	if n.in[1].elem != i64 || depth < 1 || len(in) == 0 || (levels.elem != i64 && levels.elem != f32) || !slices.Equal(levels.shape, shape{2}) {
		return value{}, errors.New("it must have a tensor of indices, a positive depth in INT64, and two values in INT64 or FLOAT")
	}
	n.scratchBytes = n.in[0].bytes()
	return levels.part(slices.Insert(slices.Clone(in), axis, depth)), nil
}
