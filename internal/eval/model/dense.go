package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func matMul(n *node) (value, error) {
	n.sameTypes(0)
	a, b := n.in[0].shape, n.in[1].shape
	if len(a) < 2 || len(b) < 1 {
		return value{}, fmt.Errorf("it multiplies %v by %v; make the first a matrix", a, b)
	}
	n.alongRecords = len(b) > 2
	vector := len(b) == 1
	if vector {
		b = shape{b[0], 1}
	}
	out, err := multiply(n, a, b)
	if err == nil && vector {
		out.shape = out.shape[:len(out.shape)-1]
		n.work += product(out.shape.elements(), perMatrix) // each row is multiplied by itself
	}
	return out, err
}

func gemm(n *node) (value, error) {
	n.sameTypes(0)
	n.allowFloats("alpha", "beta")
	a, b := n.in[0].shape, n.in[1].shape
	if len(a) != 2 || len(b) != 2 {
		return value{}, fmt.Errorf("it multiplies %v by %v; both must be matrices", a, b)
	}
	if n.flag("transA", minOpset, 0) {
		a, n.alongRecords = shape{a[1], a[0]}, true
	}
	if n.flag("transB", minOpset, 0) {
		b = shape{b[1], b[0]}
	}
	out, err := multiply(n, a, b)
	if err != nil {
		return value{}, err
	}
	if !n.has(2) {
		n.since(11, "leaving out the bias")
		return out, nil
	}
	if s, err := broadcast(out.shape, n.in[2].shape); err != nil || !slices.Equal(s, out.shape) {
		return value{}, fmt.Errorf("a bias of shape %v does not fit a result of shape %v", n.in[2].shape, out.shape)
	}
	return out, nil
}

// multiply is the product of two stacks of matrices.
func multiply(n *node, a, b shape) (value, error) {
	rows, inner, columns := a[len(a)-2], a[len(a)-1], b[len(b)-1]
	if inner != b[len(b)-2] {
		return value{}, fmt.Errorf("a matrix of shape %v cannot be multiplied by one of shape %v", a, b)
	}
	stack, err := broadcast(a[:len(a)-2], b[:len(b)-2])
	if err != nil {
		return value{}, err
	}
	out := value{elem: n.in[0].elem, shape: slices.Concat(stack, shape{rows, columns})}
	n.work = multiplyWork(out.elem, out.shape[:len(out.shape)-1].elements(), inner, columns)
	if len(b) > 2 { // each pair of matrices is laid out and multiplied by itself
		n.work += product(stack.elements(), perMatrix+product(b[len(b)-2:].elements(), copying.narrow))
		n.scratchBytes = product(stack.elements(), 128)
	}
	return out, nil
}

func multiplyWork(elem onnx.DataType, rows, inner, columns int64) picoseconds {
	return product(rows, inner, wholeVectors(columns), perMultiply*elementBytes[elem]/4)
}

func batchNorm(n *node) (value, error) {
	n.sameTypes(0)
	n.allowFloats("epsilon", "momentum")
	if n.flag("training_mode", 14, 0) {
		return value{}, errors.New("it is in training mode; export the model in evaluation mode")
	}
	in := n.in[0].shape
	if len(in) < 2 {
		return value{}, fmt.Errorf("its input has shape %v and must start with the batch and the channels", in)
	}
	for _, parameter := range n.in[1:] {
		if !slices.Equal(parameter.shape, in[1:2]) {
			return value{}, fmt.Errorf("a parameter of shape %v does not fit an input of shape %v", parameter.shape, in)
		}
	}
	return unary()(n)
}

func layerNorm(n *node) (value, error) {
	n.sameTypes(0)
	n.allowFloats("epsilon")
	if n.int("stash_type", int64(f32)) != int64(f32) {
		return value{}, errors.New("its stash_type must be FLOAT")
	}
	in := n.in[0].shape
	axis, err := n.axis(n.int("axis", -1), len(in))
	if err != nil {
		return value{}, err
	}
	for i := 1; i < len(n.in); i++ {
		if n.has(i) && !slices.Equal(n.in[i].shape, in[axis:]) {
			return value{}, fmt.Errorf("a parameter of shape %v does not fit an input of shape %v", n.in[i].shape, in)
		}
	}
	return unary()(n)
}

func instanceNorm(n *node) (value, error) {
	n.sameTypes(0)
	in := n.in[0].shape
	if len(in) < 3 || !slices.Equal(n.in[1].shape, in[1:2]) || !slices.Equal(n.in[2].shape, in[1:2]) {
		return value{}, fmt.Errorf("parameters of shapes %v and %v do not fit an input of shape %v", n.in[1].shape, n.in[2].shape, in)
	}
	n.work = product(in[0], in[1], 2*normalising.row)
	return unary("epsilon")(n)
}

func lpNorm(n *node) (value, error) {
	if p := n.int("p", 2); p != 1 && p != 2 {
		return value{}, errors.New("its p must be 1 or 2")
	}
	if _, err := n.axis(n.int("axis", -1), len(n.in[0].shape)); err != nil {
		return value{}, err
	}
	return unary()(n)
}
