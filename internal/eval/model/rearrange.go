package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

func transpose(n *node) (value, error) {
	in := n.in[0]
	out := slices.Clone(in.shape)
	order := n.ints("perm")
	if order == nil {
		order = lists.UpTo[int64](len(out))
		slices.Reverse(order)
	}
	axes, err := n.axes(order, len(in.shape))
	if err != nil || len(axes) != len(in.shape) || slices.ContainsFunc(order, func(axis int64) bool { return axis < 0 }) {
		return value{}, fmt.Errorf("its perm is not an order of the axes of %v", in.shape)
	}
	n.alongRecords = len(axes) == 0 || axes[0] != 0
	var strides []int64
	for i, axis := range axes {
		out[i], strides = in.shape[axis], append(strides, in.shape.strides()[axis])
	}
	return in.strided(out, 0, strides), nil
}

func concat(n *node) (value, error) {
	n.sameTypes(0)
	n.require("axis")
	first := n.in[0]
	axis, err := n.axis(n.int("axis", 0), len(first.shape))
	if err != nil {
		return value{}, err
	}
	var size int64
	for _, in := range n.in {
		if len(in.shape) != len(first.shape) || !slices.Equal(in.shape.with(axis, 1), first.shape.with(axis, 1)) {
			return value{}, fmt.Errorf("the shapes %v and %v cannot be joined on axis %d", first.shape, in.shape, axis)
		}
		size += in.shape[axis]
		n.work += pairing.over(in)
	}
	out := first.shape.with(axis, size)
	if !n.allKnown() || out.elements() > maxKnown {
		return value{elem: first.elem, shape: out}, nil
	}
	var known []int64
	for outer := range out[:axis].elements() {
		for _, in := range n.in {
			inner := in.shape[axis:].elements()
			known = append(known, in.known[outer*inner:][:inner]...)
		}
	}
	return folded(first.elem, out, func(i int) int64 { return known[i] }), nil
}

func split(n *node) (value, error) {
	in := n.in[0]
	axis, err := n.axis(n.int("axis", 0), len(in.shape))
	if err != nil {
		return value{}, err
	}
	var sizes []int64
	whole, parts := in.shape[axis], int64(max(n.outputs, 1))
	switch {
	case n.has(1) && n.in[1].elem == i64 && n.in[1].known == nil && n.in[1].span.within(whole/parts, whole/parts) && slices.Equal(n.in[1].shape, shape{parts}):
		n.since(13, "giving sizes as an input")
		sizes = slices.Repeat([]int64{whole / parts}, int(parts)) // a long list, all alike
	case n.has(1):
		n.since(13, "giving sizes as an input")
		sizes = n.knownList(1)
	case n.opset < 13:
		sizes = n.ints("split")
	case n.opset >= 18 && n.int("num_outputs", 0) != parts:
		return value{}, errors.New("its num_outputs must be the number of its outputs")
	}
	if each := ceilDiv(whole, parts); sizes == nil && (n.opset >= 18 || whole%parts == 0) {
		sizes = append(slices.Repeat([]int64{each}, int(parts-1)), whole-each*(parts-1))
	}
	var first int64
	for _, size := range sizes {
		if size < 1 || size > whole-first {
			break
		}
		strides := in.shape.strides()
		n.others = append(n.others, in.strided(in.shape.with(axis, size), first*strides[axis], strides))
		first += size
	}
	if first != whole || len(n.others) != len(sizes) || len(sizes) != n.outputs {
		return value{}, fmt.Errorf("it cannot split an axis of size %d into these %d parts", whole, n.outputs)
	}
	n.work = product(parts, perNode/4+product(in.shape[:axis].elements(), pairing.row))
	out := n.others[0]
	n.others = n.others[1:]
	return out, nil
}

// moveBlocks is the rule of an operator that moves square blocks of an image into its channels, or out of them.
func moveBlocks(intoChannels bool) func(*node) (value, error) {
	return func(n *node) (value, error) {
		n.require("blocksize")
		in, side := n.in[0].shape, n.int("blocksize", 1)
		if !intoChannels && n.opset >= 11 {
			n.choice("mode", "DCR", "CRD")
		}
		switch {
		case len(in) != 4 || side < 1 || side > maxExtent:
		case intoChannels && in[2]%side == 0 && in[3]%side == 0:
			return n.in[0].part(shape{in[0], in[1] * side * side, in[2] / side, in[3] / side}), nil
		case !intoChannels && in[1]%(side*side) == 0:
			return n.in[0].part(shape{in[0], in[1] / (side * side), in[2] * side, in[3] * side}), nil
		}
		return value{}, fmt.Errorf("blocks of side %d do not fit an image of shape %v", side, in)
	}
}

func triangle(n *node) (value, error) {
	n.flag("upper", 14, 1)
	if n.has(1) && (n.in[1].elem != i64 || n.knownInteger(1) > maxFolded || n.knownInteger(1) < -maxFolded) || len(n.in[0].shape) < 2 {
		return value{}, errors.New("it must take matrices, and a diagonal that is a small INT64")
	}
	return unary()(n)
}

func slice(n *node) (value, error) {
	in := n.in[0]
	starts, ends, listed, steps := sliceArguments(n)
	if len(starts) == 0 || len(ends) != len(starts) || len(listed) != len(starts) || len(steps) != len(starts) {
		return value{}, errors.New("its starts, ends, axes and steps must have one entry for each axis that it cuts")
	}
	axes, err := n.axes(listed, len(in.shape))
	if err != nil {
		return value{}, err
	}
	out, first, strides := slices.Clone(in.shape), int64(0), in.shape.strides()
	for i, axis := range axes {
		size, step := in.shape[axis], steps[i]
		if step == 0 || step > maxElements || step < -maxElements {
			return value{}, fmt.Errorf("its step is %d; use a small one that is not 0", step)
		}
		start, end := clamp(starts[i], size), clamp(ends[i], size)
		length := end - start
		if step < 0 {
			start = min(start, size-1)
			length = start - end
			if ends[i] == math.MaxInt32 || ends[i] == math.MaxInt64 {
				return value{}, errors.New("it steps backwards to the greatest integer, which runtimes read differently")
			}
			if ends[i] < -size {
				length++ // it ends before the first element
			}
		}
		out[axis] = ceilDiv(max(length, 0), max(step, -step))
		first, strides[axis] = first+start*strides[axis], step*strides[axis]
	}
	return in.strided(out, first, strides), nil
}

// sliceArguments reads attributes before opset 10, and inputs from then on.
func sliceArguments(n *node) (starts, ends, axes, steps []int64) {
	if n.opset < 10 && len(n.in) == 1 {
		starts, ends, axes = n.ints("starts"), n.ints("ends"), n.ints("axes")
	} else {
		n.since(10, "giving bounds as inputs")
		starts, ends = n.bounds(1), n.bounds(2)
	}
	if len(starts) > maxRank {
		return nil, nil, nil, nil
	}
	if n.has(3) {
		axes = n.bounds(3)
	} else if axes == nil {
		axes = lists.UpTo[int64](len(starts))
	}
	if n.has(4) {
		return starts, ends, axes, n.bounds(4)
	}
	return starts, ends, axes, slices.Repeat([]int64{1}, len(starts))
}

// bounds is knownList for Slice, which takes INT32 too.
func (n *node) bounds(input int) []int64 {
	n.sameTypes(1)
	if n.has(input) && n.in[input].elem == i32 && len(n.in[input].shape) == 1 && n.in[input].known != nil {
		return n.in[input].known
	}
	return n.knownList(input)
}
