package model

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

func transpose(n *node) (value, error) {
	in := n.in[0]
	out := slices.Clone(in.shape)
	order := n.ints("perm")
	if order == nil {
		slices.Reverse(out)
		return in.part(out), nil
	}
	axes, err := n.axes(order, len(in.shape))
	if err != nil || len(axes) != len(in.shape) || slices.Min(order) < 0 {
		return value{}, fmt.Errorf("its perm is not an order of the axes of %v", in.shape)
	}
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
	var known []integer
	for _, in := range n.in {
		if len(in.shape) != len(first.shape) || !slices.Equal(in.shape.with(axis, 1), first.shape.with(axis, 1)) {
			return value{}, fmt.Errorf("the shapes %v and %v cannot be joined on axis %d", first.shape, in.shape, axis)
		}
		if in.shape[axis] == batch {
			return value{}, errMixes
		}
		size += in.shape[axis]
		known = append(known, in.known...)
		n.work += pairing.over(in)
	}
	out := first.shape.with(axis, size)
	if len(out) == 1 && int64(len(known)) == size {
		return folded(first.elem, out, func(i int) integer { return known[i] }), nil
	}
	return value{elem: first.elem, shape: out}, nil
}

// checkIndices refuses indices unless they are sure to be in range. Otherwise
// one record could make the runtime fail, and so change its whole batch.
func checkIndices(indices value, low, size int64) error {
	if size == batch {
		return errMixes
	}
	if !integers.has(indices.elem) || !indices.span.within(low, size-1) {
		return fmt.Errorf("its indices may fall outside an axis of size %d; use constants, or the result of ArgMax", size)
	}
	return nil
}

func gather(n *node) (value, error) {
	in, indices := n.in[0], n.in[1]
	axis, err := n.axis(n.int("axis", 0), len(in.shape))
	if err != nil {
		return value{}, err
	}
	size := in.shape[axis]
	if err := checkIndices(indices, -size, size); err != nil {
		return value{}, err
	}
	out := slices.Concat(in.shape[:axis], indices.shape, in.shape[axis+1:])
	if in.known == nil || indices.known == nil {
		return in.part(out), nil
	}
	return folded(in.elem, out, func(i int) integer { return in.known[clamp(indices.known[i].n, size)] }), nil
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
		if size == batch {
			if whole := starts[i] == 0 && ends[i] >= toTheEnd && step == 1; !whole {
				return value{}, errMixes
			}
			continue
		}
		start, end := clamp(starts[i], size), clamp(ends[i], size)
		length := end - start
		if step < 0 {
			start = min(start, size-1)
			length = start - end
			if ends[i] < -size {
				length++ // it ends before the first element
			}
		}
		out[axis] = ceilDiv(max(length, 0), max(step, -step))
		first, strides[axis] = first+start*strides[axis], step*strides[axis]
	}
	return in.strided(out, first, strides), nil
}

// toTheEnd is the least that exporters write for the end of x[:].
const toTheEnd = math.MaxInt32

func firstAxes(count int) (axes []int64) {
	for axis := range int64(count) {
		axes = append(axes, axis)
	}
	return axes
}

// sliceArguments reads attributes before opset 10, and inputs from then on.
func sliceArguments(n *node) (starts, ends, axes, steps []int64) {
	if n.opset < 10 && len(n.in) == 1 {
		starts, ends, axes = n.ints("starts"), n.ints("ends"), n.ints("axes")
	} else {
		n.since(10, "giving bounds as inputs")
		starts, ends = n.fixedList(1), n.fixedList(2)
	}
	if len(starts) > maxRank {
		return nil, nil, nil, nil
	}
	if n.has(3) {
		axes = n.fixedList(3)
	} else if axes == nil {
		axes = firstAxes(len(starts))
	}
	if n.has(4) {
		return starts, ends, axes, n.fixedList(4)
	}
	return starts, ends, axes, slices.Repeat([]int64{1}, len(starts))
}
