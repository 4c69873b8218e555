package model

import "slices"

// reduce is the rule of a reduction whose axes became an input at the given opset.
func reduce(inputSince int64) func(*node) (value, error) { return reduceAt(inputSince, 0) }

// addUp is reduce for a sum or a mean. If a later axis is kept, the runtime adds up each block by a product of matrices.
func addUp(inputSince int64) func(*node) (value, error) { return reduceAt(inputSince, perSummed) }

// norm is reduce for a norm or a sum of squares, for which the runtime has only a general loop, begun anew for each result.
func norm(n *node) (value, error) {
	out, err := reduce(18)(n)
	if err == nil {
		n.work = product(out.shape.elements(), perNorm)
	}
	return out, err
}

// multiplyOut is reduce for a product, which TensorFlow takes of sizes.
func multiplyOut(n *node) (value, error) {
	out, err := norm(n)
	in := n.in[0]
	if err != nil || in.known == nil || out.shape.elements() != 1 || !in.span.within(0, maxFolded) || product(in.known...) > maxFolded {
		return out, err
	}
	return folded(in.elem, out.shape, func(int) int64 { return product(in.known...) }), nil
}

func reduceAt(inputSince int64, perBlock picoseconds) func(*node) (value, error) {
	return func(n *node) (value, error) {
		in := n.in[0]
		if integers.has(in.elem) { // the runtime tests for overflow
			n.rate = &scattering
		}
		keep := n.flag("keepdims", minOpset, 1)
		skipIfNone := n.flag("noop_with_empty_axes", inputSince, 0)
		axes, err := n.axes(n.listedAxes(inputSince), len(in.shape))
		if err != nil {
			return value{}, err
		}
		if len(axes) == 0 && skipIfNone {
			n.failf("it reduces no axes; remove it")
		}
		if len(axes) == 0 {
			n.alongRecords = true
			for axis := range in.shape {
				axes = append(axes, axis)
			}
		}
		// Axes of one element may not count, so a block begins with the last axis that is reduced before a kept one.
		for axis := range len(in.shape) - 1 {
			if slices.Contains(axes, axis) && !slices.Contains(axes, axis+1) {
				n.work = product(reduced(in.shape[:axis], axes, false).elements(), perBlock)
			}
		}
		return value{elem: in.elem, shape: reduced(in.shape, axes, keep)}, nil
	}
}

func argMax(n *node) (value, error) {
	in := n.in[0]
	keep := n.flag("keepdims", minOpset, 1)
	n.flag("select_last_index", 12, 0)
	axis, err := n.axis(n.int("axis", 0), len(in.shape))
	if err != nil {
		return value{}, err
	}
	return value{elem: i64, shape: reduced(in.shape, []int{axis}, keep), span: &span{0, in.shape[axis] - 1}}, nil
}

// reduced removes axes from s, or keeps them with size 1.
func reduced(s shape, axes []int, keep bool) shape {
	var out shape
	for axis, size := range s {
		if !slices.Contains(axes, axis) {
			out = append(out, size)
		} else if keep {
			out = append(out, 1)
		}
	}
	return out
}

func softmax(n *node) (value, error) {
	in := n.in[0]
	usual := int64(-1)
	if n.opset < 13 {
		usual = 1
	}
	axis, err := n.axis(n.int("axis", usual), len(in.shape))
	if err != nil {
		return value{}, err
	}
	if axis != len(in.shape)-1 { // the runtime moves the axis to the end and back
		n.work = in.shape.with(axis, 1).elements()*normalising.row + 2*scattering.over(in)
		n.scratchBytes = 2 * in.bytes()
	}
	return unary()(n)
}

func cumSum(n *node) (value, error) {
	n.flag("exclusive", 11, 0)
	n.flag("reverse", 11, 0)
	if _, err := n.axis(n.knownInteger(1), len(n.in[0].shape)); err != nil {
		return value{}, err
	}
	return unary()(n)
}
