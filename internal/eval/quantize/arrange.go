package quantize

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The operators in this file move numbers without computing.

// places returns start + Σ index[axis]·strides[axis] for each index into a shape, in row-major order.
func places(start int, shape, strides []int) []int {
	list := []int{start}
	for axis, size := range shape {
		longer := make([]int, 0, len(list)*size)
		for _, place := range list {
			for i := range size {
				longer = append(longer, place+i*strides[axis])
			}
		}
		list = longer
	}
	return list
}

func stridesOf(shape []int) []int {
	strides := make([]int, len(shape))
	for axis := range shape {
		strides[axis] = count(shape[axis+1:])
	}
	return strides
}

// broadcast returns the place in a tensor of one shape of each element of a larger shape.
func broadcast(from, to []int) []int {
	strides := make([]int, len(to))
	for axis, stride := range stridesOf(from) {
		if from[axis] > 1 {
			strides[len(to)-len(from)+axis] = stride
		}
	}
	return places(0, to, strides)
}

// moving returns the operator that takes its result from these places in its first input.
func moving(inputs int, places func(step) []int) operator {
	return operator{
		inputs,
		func(s step) []element { return lists.Pick(s.in[0].elements, places(s)) },
		func(s step) []float64 { return lists.Pick(s.in[0].numbers, places(s)) },
	}
}

func inOrder(s step) []int { return places(0, []int{count(s.shape)}, []int{1}) }

func transposed(s step) []int {
	strides := stridesOf(s.in[0].shape)
	if order := s.list(all, "perm"); order != nil {
		return places(0, s.shape, lists.Pick(strides, order))
	}
	slices.Reverse(strides)
	return places(0, s.shape, strides)
}

func sliced(s step) []int {
	shape, axes, steps := s.in[0].shape, s.list(3, "axes"), s.list(4, "")
	first, strides := 0, stridesOf(shape)
	for i, start := range s.list(1, "starts") {
		axis := i
		if axes != nil {
			axis = (axes[i] + len(shape)) % len(shape)
		}
		if start < 0 {
			start = max(start+shape[axis], 0)
		}
		first += min(start, shape[axis]-1) * strides[axis]
		if steps != nil {
			strides[axis] *= steps[i]
		}
	}
	return places(first, s.shape, strides)
}

// picking returns the operator that picks along an axis by constant indices, or looks a label up in the list of classes.
func picking(axisOf func(step) int) operator {
	op := moving(2, func(s step) (list []int) {
		shape, axis := s.in[0].shape, axisOf(s)
		inner, indices := count(shape[axis+1:]), s.list(1, "")
		for outer := range count(shape[:axis]) {
			for _, index := range indices {
				list = append(list, places((outer*shape[axis]+(index+shape[axis])%shape[axis])*inner, []int{inner}, []int{1})...)
			}
		}
		return list
	})
	byConstants := op.elements
	op.elements = func(s step) []element {
		if s.in[1].numbers != nil {
			return byConstants(s)
		}
		return lookUpLabel(s)
	}
	return op
}

// lookUpLabel follows a list that numbers the classes 0, 1 and so on, or that puts them in another order.
func lookUpLabel(s step) []element {
	classes := s.list(0, "")
	if !s.spend(termWork*len(classes)) || len(s.in[0].shape) != 1 || len(s.in[1].elements) != 1 {
		return nil
	}
	label, inOrder := s.in[1].elements[0], places(0, []int{len(classes)}, []int{1})
	switch {
	case slices.Equal(s.in[0].numbers, lists.Convert[float64](inOrder)):
	case slices.Equal(slices.Sorted(slices.Values(s.in[0].numbers)), lists.Convert[float64](inOrder)) && len(label.among) == len(classes) && label.ranks == nil:
		ranks := make([]int, len(classes))
		for rank, class := range classes {
			ranks[class] = rank
		}
		label = element{kind: class, among: lists.Pick(label.among, ranks), ranks: ranks}
	default:
		s.fail(errors.New("it numbers its classes other than 0, 1 and so on"))
	}
	return []element{label}
}

func concat(s step) (out []element) {
	axis := s.axis(0)
	for outer := range count(s.shape[:axis]) {
		for _, in := range s.in {
			for i, inner := 0, count(in.shape[axis:]); i < inner; i++ {
				out = append(out, in.at(outer*inner+i))
			}
		}
	}
	return out
}

func storedConstant(s step) []float64 {
	switch a := s.Attribute[0]; a.Type {
	case onnx.Attribute_TENSOR:
		return a.T.Numbers()
	case onnx.Attribute_FLOAT:
		return []float64{float64(a.GetF())}
	case onnx.Attribute_INT:
		return []float64{float64(a.GetI())}
	default:
		return append(onnx.NewTensor(a.Floats).Numbers(), onnx.NewTensor(a.Ints).Numbers()...)
	}
}
