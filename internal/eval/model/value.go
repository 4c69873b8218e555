package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// The element types that a model may use.
const (
	f32     = onnx.DataType_FLOAT
	f64     = onnx.DataType_DOUBLE
	i32     = onnx.DataType_INT32
	i64     = onnx.DataType_INT64
	boolean = onnx.DataType_BOOL
)

type types []onnx.DataType

var (
	singles  = types{f32}
	reals    = types{f32, f64}
	integers = types{i32, i64}
	numbers  = types{f32, f64, i32, i64}
	booleans = types{boolean}
	anyType  = types{f32, f64, i32, i64, boolean}

	elementBytes = map[onnx.DataType]int64{f32: 4, f64: 8, i32: 4, i64: 8, boolean: 1}
)

func (t types) has(elem onnx.DataType) bool { return slices.Contains(t, elem) }

// maxKnown is the size of the largest tensor whose contents admission
// follows. It is enough for any list of sizes, axes or pads.
const maxKnown = 32

// A value is what admission knows about a tensor.
type value struct {
	elem  onnx.DataType
	shape shape
	// varies means that the elements depend on what the record holds.
	varies bool
	// known holds the elements of a small tensor that does not vary, in order. A floating-point number
	// is there as the bits of a float64. It is nil if admission has not worked them out.
	known []int64
	// span bounds the elements of an integer tensor, or is nil.
	span *span
}

// A span includes both its ends.
type span struct{ low, high int64 }

// within reports whether the elements are sure to be between low and high.
func (s *span) within(low, high int64) bool { return s != nil && s.low >= low && s.high <= high }

func (v value) bytes() int64 { return v.shape.elements() * elementBytes[v.elem] }

// knownAt returns the known element at a place in the shape to which v is broadcast.
func (v value) knownAt(s shape, place int) int64 {
	strides := make([]int64, len(s))
	for axis, stride := range v.shape.strides() {
		if v.shape[axis] > 1 {
			strides[len(s)-len(v.shape)+axis] = stride
		}
	}
	return v.known[s.offset(place, strides)]
}

// number returns the floating-point number that a known element stands for, and bitsOf does the opposite.
func number(known int64) float64 { return math.Float64frombits(uint64(known)) }

func bitsOf(elem onnx.DataType, x float64) int64 {
	if elem == f32 {
		x = float64(float32(x))
	}
	return int64(math.Float64bits(x))
}

// reshaped returns the same elements, in the same order, in another shape.
func (v value) reshaped(s shape) value {
	v.shape = s
	return v
}

// part returns a tensor made of some of v's elements, in any order.
func (v value) part(s shape) value { return value{elem: v.elem, shape: s, span: v.span} }

// strided returns the part of v that begins at the element first, and goes along each axis by these strides.
func (v value) strided(s shape, first int64, strides []int64) value {
	if v.known == nil {
		return v.part(s)
	}
	return folded(v.elem, s, func(i int) int64 { return v.known[first+s.offset(i, strides)] })
}

// folded returns a tensor with the elements that at gives, if it is small enough for admission to follow.
func folded(elem onnx.DataType, s shape, at func(i int) int64) value {
	v := value{elem: elem, shape: s}
	if s.check() != nil || s.elements() > maxKnown {
		return v
	}
	v.known = make([]int64, s.elements())
	for i := range v.known {
		v.known[i] = at(i)
	}
	if integers.has(elem) && len(v.known) > 0 {
		v.span = &span{slices.Min(v.known), slices.Max(v.known)}
	}
	return v
}

// constant checks a tensor that is stored in the file.
func constant(t *onnx.Tensor) (value, error) {
	if t.DataLocation != 0 || len(t.ExternalData) > 0 {
		return value{}, errors.New("it is kept as external data; save the model as one file (in PyTorch, external_data=False)")
	}
	if !anyType.has(t.DataType) {
		return value{}, fmt.Errorf("its type is %v; use one of %v", t.DataType, anyType)
	}
	v := value{elem: t.DataType, shape: t.Dims}
	if err := v.shape.check(); err != nil {
		return value{}, err
	}
	if !holdsItsShape(t, v) {
		return value{}, fmt.Errorf("its data does not fit its shape %d; export the model again", t.Dims)
	}
	if v.elem == boolean && (slices.ContainsFunc(t.RawData, func(b byte) bool { return b > 1 }) ||
		slices.ContainsFunc(t.Int32Data, func(b int32) bool { return b != 0 && b != 1 })) {
		return value{}, errors.New("it holds a truth value other than 0 or 1; export the model again")
	}
	switch count := int(v.shape.elements()); {
	case count <= maxKnown && !integers.has(v.elem):
		numbers := t.Numbers()
		return folded(v.elem, v.shape, func(i int) int64 {
			if v.elem == boolean {
				return int64(numbers[i])
			}
			return bitsOf(v.elem, numbers[i])
		}), nil
	case count <= maxKnown:
		return folded(v.elem, v.shape, func(i int) int64 { return storedInteger(t, i) }), nil
	case integers.has(v.elem):
		v.span = &span{math.MaxInt64, math.MinInt64}
		for i := range count {
			v.span.low, v.span.high = min(v.span.low, storedInteger(t, i)), max(v.span.high, storedInteger(t, i))
		}
	}
	return v, nil
}

// holdsItsShape reports whether exactly one of t's fields holds its elements.
func holdsItsShape(t *onnx.Tensor, v value) bool {
	listed := len(t.FloatData) + len(t.DoubleData) + len(t.Int32Data) + len(t.Int64Data)
	if len(t.RawData) > 0 {
		return listed == 0 && int64(len(t.RawData)) == v.bytes()
	}
	own := len(t.Int32Data)
	switch v.elem {
	case f32:
		own = len(t.FloatData)
	case f64:
		own = len(t.DoubleData)
	case i64:
		own = len(t.Int64Data)
	}
	return own == listed && int64(own) == v.shape.elements()
}

func storedInteger(t *onnx.Tensor, i int) int64 {
	switch raw := len(t.RawData) > 0; {
	case raw && t.DataType == i64:
		return int64(binary.LittleEndian.Uint64(t.RawData[8*i:]))
	case raw:
		return int64(int32(binary.LittleEndian.Uint32(t.RawData[4*i:])))
	case t.DataType == i64:
		return t.Int64Data[i]
	}
	return int64(t.Int32Data[i])
}
