package model

import (
	"errors"
	"fmt"
	"slices"
)

// The operators in this file make a tensor larger, by repeating or padding it.

// askedShape returns an input that lists the sizes of a tensor's axes.
func (n *node) askedShape(input int) (s shape, _ error) {
	for _, size := range n.knownList(input) {
		if size.batchSize {
			size.n = batch
		} else if size.n < 1 {
			return nil, fmt.Errorf("it asks for an axis of size %d", size.n)
		}
		s = append(s, size.n)
	}
	return s, nil
}

func expand(n *node) (value, error) {
	asked, err := n.askedShape(1)
	if err != nil {
		return value{}, err
	}
	out, err := broadcast(n.in[0].shape, asked)
	return n.in[0].part(out), err
}

func tile(n *node) (value, error) {
	out, repeats := slices.Clone(n.in[0].shape), n.fixedList(1)
	if len(repeats) != len(out) {
		return value{}, errors.New("its repeats must have one entry for each axis")
	}
	for axis, times := range repeats {
		switch {
		case times < 1:
			return value{}, fmt.Errorf("it repeats an axis %d times", times)
		case out[axis] != batch:
			out[axis] = product(out[axis], times)
		case times > 1:
			return value{}, errMixes
		}
	}
	return n.in[0].part(out), nil
}

func pad(n *node) (value, error) {
	in, pads, mode := n.in[0], n.fixedList(1), n.choice("mode", "constant", "reflect", "edge")
	if n.has(2) && (n.in[2].elem != in.elem || n.in[2].shape.batched() || n.in[2].shape.elements() != 1) {
		return value{}, errors.New("it must pad with one number, of its input's type")
	}
	listed := firstAxes(len(in.shape))
	if n.has(3) {
		n.since(18, "naming the axes to pad")
		listed = n.fixedList(3)
	}
	axes, err := n.axes(listed, len(in.shape))
	if err != nil {
		return value{}, err
	}
	if len(pads) != 2*len(axes) {
		return value{}, errors.New("its pads must have two entries for each axis")
	}
	out := slices.Clone(in.shape)
	for i, axis := range axes {
		switch before, after := pads[i], pads[len(axes)+i]; {
		case before == 0 && after == 0:
		case out[axis] == batch:
			return value{}, errMixes
		case min(before, after) < 0 || max(before, after) > maxElements:
			return value{}, fmt.Errorf("it pads an axis by %d and %d; use small pads, and Slice to crop", before, after)
		case mode == "reflect" && max(before, after) >= out[axis]:
			return value{}, fmt.Errorf("it reflects more than an axis of size %d holds", out[axis])
		default:
			out[axis] += before + after
		}
	}
	return value{elem: in.elem, shape: out}, nil
}
