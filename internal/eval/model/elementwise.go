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
	in := n.in[0]
	out := value{elem: onnx.DataType(to), shape: in.shape}
	// TensorFlow keeps sizes in INT32, which holds that of any batch.
	fits := in.span.within(math.MinInt32, math.MaxInt32) ||
		(in.known != nil && !slices.ContainsFunc(in.known, func(i integer) bool { return i.n != int64(int32(i.n)) }))
	if out.elem == i64 || (out.elem == i32 && fits) {
		out.known, out.span = in.known, in.span
	}
	return out, nil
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

func compare(n *node) (value, error) {
	n.sameTypes(0)
	return broadcastInputs(n, boolean)
}

func equal(n *node) (value, error) {
	if reals.has(n.in[0].elem) {
		n.since(11, "testing floating-point numbers for equality")
	}
	out, err := compare(n)
	// PyTorch looks for -1 among the sizes that it expands to. No batch has such a size, so the answer says nothing of the batch.
	sizes, wanted := n.in[0], n.in[1]
	if err != nil || sizes.known == nil || wanted.known == nil || !wanted.span.within(-1, -1) {
		return out, err
	}
	return folded(boolean, out.shape, func(i int) integer {
		if sizes.knownAt(i) == (integer{n: -1}) {
			return integer{n: 1}
		}
		return integer{}
	}), nil
}

func where(n *node) (value, error) {
	n.sameTypes(1)
	if !numbers.has(n.in[1].elem) {
		return value{}, fmt.Errorf("it chooses between values of type %v; cast them to one of %v", n.in[1].elem, numbers)
	}
	out, err := broadcastInputs(n, n.in[1].elem)
	if err != nil || slices.ContainsFunc(n.in, func(in value) bool { return in.known == nil }) {
		return out, err
	}
	return folded(out.elem, out.shape, func(i int) integer {
		if n.in[0].knownAt(i).n != 0 {
			return n.in[1].knownAt(i)
		}
		return n.in[2].knownAt(i)
	}), nil
}

func pRelu(n *node) (value, error) {
	out, err := elementwise(n)
	if err == nil && !slices.Equal(out.shape, n.in[0].shape) {
		err = fmt.Errorf("slopes of shape %v do not fit an input of shape %v", n.in[1].shape, n.in[0].shape)
	}
	return out, err
}

// maxFolded bounds the operands of folded arithmetic, so that no result
// overflows an int64.
const maxFolded = math.MaxInt32

func addIntegers(a, b int64) int64      { return a + b }
func subtractIntegers(a, b int64) int64 { return a - b }
func multiplyIntegers(a, b int64) int64 { return a * b }
func divideIntegers(a, b int64) int64   { return a / b }

// foldable is elementwise, but also follows arithmetic on sizes, as exporters
// write for x.view(-1, channels*height*width).
func foldable(apply func(a, b int64) int64) func(*node) (value, error) {
	return func(n *node) (value, error) {
		out, err := elementwise(n)
		a, b := n.in[0], n.in[1]
		if err != nil || out.elem != i64 || a.known == nil || b.known == nil ||
			!a.span.within(-maxFolded, maxFolded) || !b.span.within(-maxFolded, maxFolded) {
			return out, err
		}
		return folded(i64, out.shape, func(i int) integer {
			return integer{n: apply(a.knownAt(i).n, b.knownAt(i).n)}
		}), nil
	}
}

func divide(n *node) (value, error) {
	if integers.has(n.in[0].elem) && !n.in[1].span.within(1, math.MaxInt64) {
		return value{}, errors.New("it divides by an integer that may not be positive, which could stop the runtime; cast to FLOAT first")
	}
	return foldable(divideIntegers)(n)
}
