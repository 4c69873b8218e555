package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func identity(n *node) (value, error) { return n.in[0], nil }

func constantNode(n *node) (value, error) {
	if v, ok := n.tensor("value"); ok {
		return v, nil
	}
	if len(n.unread) != 1 {
		return value{}, errors.New("it must have exactly one value")
	}
	n.since(12, "a constant that is not a tensor")
	switch name := n.unread[0].Name; name {
	case "value_float":
		n.allowFloats(name)
		return value{elem: f32}, nil
	case "value_floats":
		return value{elem: f32, shape: shape{int64(len(n.floats(name)))}}, nil
	case "value_int":
		return constant(onnx.NewTensor([]int64{n.int(name, 0)}))
	case "value_ints":
		list := n.ints(name)
		return constant(onnx.NewTensor(list, len(list)))
	}
	return value{}, errors.New("its value must be a dense tensor of numbers")
}

func constantOfShape(n *node) (value, error) {
	out := value{elem: f32}
	if fill, ok := n.tensor("value"); ok {
		if !slices.Equal(fill.shape, shape{1}) {
			return value{}, fmt.Errorf("its value has shape %v and must have shape [1]", fill.shape)
		}
		out = fill.part(nil)
	}
	var err error
	out.shape, err = n.askedShape(0)
	if out.span != nil && len(out.shape) == 1 && !out.shape.batched() && out.shape[0] <= maxKnown {
		return folded(out.elem, out.shape, func(int) integer { return integer{n: out.span.low} }), nil
	}
	return out, err
}

func shapeOf(n *node) (value, error) {
	s := n.in[0].shape
	if rank := int64(len(s)); n.opset >= 15 {
		start, end := clamp(n.int("start", 0), rank), clamp(n.int("end", rank), rank)
		s = s[start:max(start, end)]
	}
	return folded(i64, shape{int64(len(s))}, func(i int) integer {
		return integer{n: s[i], batchSize: s[i] == batch}
	}), nil
}

// clamp turns a position that may count from the end into one from 0 to size.
func clamp(position, size int64) int64 {
	if position < 0 {
		position += size
	}
	return min(max(position, 0), size)
}

func reshape(n *node) (value, error) {
	in := n.in[0]
	literalZero := n.flag("allowzero", 14, 0)
	var out shape
	open := -1 // the axis that takes what is left
	for axis, size := range n.knownList(1) {
		switch {
		case size.batchSize:
			size.n = batch
		case size.n == 0 && !literalZero && axis < len(in.shape):
			size.n = in.shape[axis]
		case size.n == -1 && open < 0:
			open, size.n = axis, 1
		case size.n < 1:
			return value{}, fmt.Errorf("it asks for size %d on axis %d", size.n, axis)
		}
		out = append(out, size.n)
	}
	if open >= 0 && in.shape.batched() && !out.batched() {
		out[open] = batch
	} else if open >= 0 {
		out[open] = max(in.shape.elements()/out.elements(), 1)
	}
	return regroup(in, out)
}

// regroup gives a tensor's elements another shape. Each stays with its record
// if as many come before the batch axis, and after it, as did before.
func regroup(in value, out shape) (value, error) {
	if in.shape.batched() && !out.batched() {
		return value{}, fmt.Errorf("it mixes records by reshaping %v to a fixed %v; export with a dynamic batch axis", in.shape, out)
	}
	if in.shape.batched() != out.batched() || in.shape.elements() != out.elements() {
		return value{}, fmt.Errorf("it cannot reshape %v to %v; keep one axis for the records alone", in.shape, out)
	}
	if out.batched() && in.shape[:slices.Index(in.shape, batch)].elements() != out[:slices.Index(out, batch)].elements() {
		return value{}, errMixes
	}
	return in.reshaped(out), nil
}

func flatten(n *node) (value, error) {
	in := n.in[0]
	axis := len(in.shape)
	if listed := n.int("axis", 1); listed != int64(axis) {
		var err error
		axis, err = n.axis(listed, len(in.shape))
		if err != nil {
			return value{}, err
		}
	}
	var out shape
	for _, half := range []shape{in.shape[:axis], in.shape[axis:]} {
		switch {
		case !half.batched():
			out = append(out, half.elements())
		case half.elements() == 1:
			out = append(out, batch)
		default:
			return value{}, errMixes
		}
	}
	return in.reshaped(out), nil
}

func squeeze(n *node) (value, error) {
	in := n.in[0]
	axes, err := n.axes(n.listedAxes(13), len(in.shape))
	if err != nil {
		return value{}, err
	}
	if len(axes) == 0 && in.shape.batched() {
		return value{}, errors.New("it would remove the batch axis from a batch of one record; name the axes to squeeze")
	}
	if len(axes) == 0 {
		return in.reshaped(slices.DeleteFunc(slices.Clone(in.shape), func(size int64) bool { return size == 1 })), nil
	}
	for _, axis := range axes {
		if in.shape[axis] != 1 {
			return value{}, fmt.Errorf("axis %d of %v does not have size 1", axis, in.shape)
		}
	}
	return in.reshaped(reduced(in.shape, axes, false)), nil
}

func unsqueeze(n *node) (value, error) {
	in := n.in[0]
	listed := n.listedAxes(13)
	if len(listed) == 0 {
		return value{}, errors.New("it lists no axes")
	}
	axes, err := n.axes(listed, len(in.shape)+len(listed))
	if err != nil {
		return value{}, err
	}
	out := slices.Clone(in.shape)
	slices.Sort(axes)
	for _, axis := range axes {
		out = slices.Insert(out, axis, 1)
	}
	return in.reshaped(out), nil
}
