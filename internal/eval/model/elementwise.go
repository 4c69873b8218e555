package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// unary is the rule of a function of one element, with the given parameters.
func unary(parameters ...string) func(*node) (value, error) {
	return func(n *node) (value, error) {
		n.allowFloats(parameters...)
		return value{elem: n.in[0].elem, shape: n.in[0].shape}, nil
	}
}

func gelu(n *node) (value, error) {
	n.choice("approximate", "none", "tanh")
	return unary()(n)
}

// dropout admits the operator as exporters leave it in evaluation mode, where it changes nothing.
func dropout(n *node) (value, error) {
	if n.opset < 12 && len(n.in) == 1 {
		n.allowFloats("ratio")
		return n.in[0], nil
	}
	n.since(12, "giving the ratio as an input")
	n.int("seed", 0)
	if n.has(2) && (n.in[2].elem != boolean || !slices.Equal(n.in[2].known, []int64{0}) || len(n.in[2].shape) > 0) {
		return value{}, errors.New("random operators are not allowed; export the model in evaluation mode")
	}
	if n.has(1) && (n.in[1].elem != f32 || n.in[1].known == nil || len(n.in[1].shape) > 0 || !(number(n.in[1].known[0]) >= 0 && number(n.in[1].known[0]) < 1)) {
		return value{}, errors.New("its ratio must be one constant from 0 to below 1")
	}
	return n.in[0], nil
}

func isNaN(n *node) (value, error) {
	return value{elem: boolean, shape: n.in[0].shape}, nil
}

func isInf(n *node) (value, error) {
	n.flag("detect_negative", 10, 1)
	n.flag("detect_positive", 10, 1)
	return isNaN(n)
}

func clip(n *node) (value, error) {
	if len(n.in) > 1 {
		n.since(11, "giving bounds as inputs")
	} else if n.opset < 11 {
		if low, high := n.float("min", -math.MaxFloat32), n.float("max", math.MaxFloat32); !(low <= high) {
			return value{}, fmt.Errorf("its min is %v and its max %v, so the runtime would not load it; put them in order", low, high)
		}
	}
	if n.in[0].elem != f32 {
		n.since(12, "clipping anything but FLOAT")
	}
	n.sameTypes(0)
	for _, bound := range n.in[1:] {
		if len(bound.shape) > 0 {
			return value{}, fmt.Errorf("a bound has shape %v and must be a scalar", bound.shape)
		}
	}
	return unary()(n)
}

func cast(n *node) (value, error) {
	n.require("to")
	n.flag("saturate", 19, 1)
	to := n.int("to", 0)
	if to != int64(int32(to)) || !anyType.has(onnx.DataType(to)) {
		return value{}, fmt.Errorf("it casts to %v; use one of %v", onnx.DataType(to), anyType)
	}
	return n.in[0].as(onnx.DataType(to)), nil
}

func castLike(n *node) (value, error) {
	n.flag("saturate", 19, 1)
	return n.in[0].as(n.in[1].elem), nil
}

// elementwise is the rule of a function of several tensors of one type.
func elementwise(n *node) (value, error) {
	n.sameTypes(0)
	return broadcastInputs(n, n.in[0].elem)
}

func broadcastInputs(n *node, elem onnx.DataType) (value, error) {
	out := value{elem: elem}
	for _, in := range n.in {
		var err error
		out.shape, err = broadcast(out.shape, in.shape)
		if err != nil {
			return value{}, err
		}
	}
	if err := out.shape.check(); err != nil {
		return value{}, err
	}
	// The runtime takes the inputs two at a time.
	extra := int64(max(len(n.in)-2, 0))
	n.work = product(extra, pairing.over(out))
	n.scratchBytes = min(extra, 2) * out.bytes()
	return out, nil
}

func extreme(n *node) (value, error) {
	if integers.has(n.in[0].elem) {
		n.since(12, "comparing integers")
	}
	return elementwise(n)
}

func compare(n *node) (value, error) {
	n.sameTypes(0)
	return broadcastInputs(n, boolean)
}

func equal(n *node) (value, error) {
	if reals.has(n.in[0].elem) {
		n.since(11, "testing floating-point numbers for equality")
	}
	return compare(n)
}

func where(n *node) (value, error) {
	n.sameTypes(1)
	if !numbers.has(n.in[1].elem) {
		return value{}, fmt.Errorf("it chooses between values of type %v; cast them to one of %v", n.in[1].elem, numbers)
	}
	if !n.in[0].varies { // it branches on the condition alone
		n.rate = &repeating
	}
	out, err := broadcastInputs(n, n.in[1].elem)
	if n.rate != nil {
		n.work += scattering.over(out)
	}
	return out, err
}

func power(n *node) (value, error) {
	exponent := n.in[1]
	if exponent.elem != n.in[0].elem {
		n.since(12, "an exponent of another type")
	}
	if !numbers.has(exponent.elem) {
		return value{}, errors.New("its exponent must be a number")
	}
	// The runtime multiplies out a square or a cube, unless the base is one number too.
	if len(exponent.known) == 1 && n.in[0].shape.elements() > 1 && slices.Contains([]float64{2, 3}, exponent.asNumber(exponent.known[0])) {
		n.rate = &simple
	}
	return broadcastInputs(n, n.in[0].elem)
}

func pRelu(n *node) (value, error) {
	out, err := elementwise(n)
	if err == nil && !slices.Equal(out.shape, n.in[0].shape) {
		err = fmt.Errorf("slopes of shape %v do not fit an input of shape %v", n.in[1].shape, n.in[0].shape)
	}
	return out, err
}

// divide refuses what could stop the runtime on some records only, since such a record would take less time than the others.
func divide(n *node) (value, error) {
	if integers.has(n.in[0].elem) && !n.in[1].span.within(1, math.MaxInt64) {
		return value{}, errors.New("it divides by an integer that may not be positive, which could stop the runtime; cast to FLOAT first")
	}
	if integers.has(n.in[0].elem) {
		n.rate = &hashing
	}
	return elementwise(n)
}

func modulo(n *node) (value, error) {
	if truncates := n.flag("fmod", 10, 0); truncates == integers.has(n.in[0].elem) {
		return value{}, errors.New("its fmod must be 0 for integers, and 1 for floating-point numbers")
	}
	if reals.has(n.in[0].elem) {
		n.rate = &reducing
	}
	return divide(n)
}
