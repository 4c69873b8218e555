package model

import (
	"errors"
	"fmt"
	"math"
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
		return constant(onnx.NewTensor([]float32{n.float(name, 0)}))
	case "value_floats":
		list := n.floats(name)
		if len(list) == 0 {
			break
		}
		return constant(onnx.NewTensor(list, len(list)))
	case "value_int":
		return constant(onnx.NewTensor([]int64{n.int(name, 0)}))
	case "value_ints":
		list := n.ints(name)
		if len(list) == 0 {
			n.keep(onnx.Ints(name))
		}
		return constant(onnx.NewTensor(list, len(list)))
	}
	return value{}, errors.New("its value must be a dense tensor of numbers")
}

func constantOfShape(n *node) (value, error) {
	fill, ok := n.tensor("value")
	if !ok {
		fill = value{elem: f32, shape: shape{1}, known: []int64{0}}
	}
	if !slices.Equal(fill.shape, shape{1}) {
		return value{}, fmt.Errorf("its value has shape %v and must have shape [1]", fill.shape)
	}
	return fill.expanded(slices.Clone(n.knownList(0))), nil
}

func shapeOf(n *node) (value, error) {
	s := n.in[0].shape
	if rank := int64(len(s)); n.opset >= 15 {
		start, end := clamp(n.int("start", 0), rank), clamp(n.int("end", rank), rank)
		s = s[start:max(start, end)]
	}
	return folded(i64, shape{int64(len(s))}, func(i int) int64 { return s[i] }), nil
}

func sizeOf(n *node) (value, error) {
	return folded(i64, nil, func(int) int64 { return n.in[0].shape.elements() }), nil
}

// count is the rule of Range, whose length must be known.
func count(n *node) (value, error) {
	n.sameTypes(0)
	elem := n.in[0].elem
	if !n.allKnown() || slices.ContainsFunc(n.in, func(in value) bool { return len(in.shape) > 0 || !in.isModest() }) {
		return value{}, errors.New("its start, limit and step must be small scalars that are fixed in the file or taken from a shape: no shape may depend on data")
	}
	var at [3]float64
	for i, in := range n.in {
		at[i] = in.asNumber(in.known[0])
		if at[i] != math.Trunc(at[i]) || (elem == f32 && math.Abs(at[i]) > 1<<22) {
			return value{}, errors.New("it must count in whole numbers; scale them afterwards")
		}
	}
	if at[2] == 0 {
		return value{}, errors.New("its step is 0")
	}
	start, step, length := int64(at[0]), int64(at[2]), int64(max(math.Ceil((at[1]-at[0])/at[2]), 0))
	if reals.has(elem) {
		return value{elem: elem, shape: shape{length}}, nil
	}
	out, last := folded(elem, shape{length}, func(i int) int64 { return start + int64(i)*step }), start+(length-1)*step
	out.span = &span{min(start, last), max(start, last)}
	return out, nil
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
	asked := n.knownList(1)
	for axis, size := range asked {
		switch {
		case size == 0 && !literalZero && axis < len(in.shape):
			size = in.shape[axis]
		case size == -1 && open < 0:
			open, size = axis, 1
		case size < 1:
			return value{}, fmt.Errorf("it asks for size %d on axis %d", size, axis)
		}
		out = append(out, size)
	}
	if open >= 0 {
		out[open] = max(in.shape.elements()/max(out.elements(), 1), 1)
	}
	if in.shape.elements() != out.elements() {
		return value{}, fmt.Errorf("it cannot reshape %v to %v; export it for one record, or with a dynamic first axis", in.shape, out)
	}
	n.alongRecords = len(asked) == 0 || asked[0] > 0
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
	n.alongRecords = axis == 0
	return in.reshaped(shape{in.shape[:axis].elements(), in.shape[axis:].elements()}), nil
}

func squeeze(n *node) (value, error) {
	in := n.in[0]
	axes, err := n.axes(n.listedAxes(13), len(in.shape))
	if err != nil {
		return value{}, err
	}
	if len(axes) == 0 {
		n.alongRecords = true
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
