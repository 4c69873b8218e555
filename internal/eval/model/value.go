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

// maxKnown is the length of the longest integer vector whose contents admission
// follows. It is enough for any list of sizes or axes.
const maxKnown = 16

// A value is what admission knows about a tensor.
type value struct {
	elem  onnx.DataType
	shape shape
	// known holds the elements of a small integer scalar or vector that does
	// not depend on what the records hold. Otherwise it is nil.
	known []integer
	// matrix holds them, row by row, while such a vector of fixed numbers has two axes. PyTorch reorders its pads in that form.
	matrix []integer
	// span bounds the elements of an integer tensor, or is nil.
	span *span
}

// An integer is a fixed number, or the number of records in the batch.
type integer struct {
	n         int64
	batchSize bool
}

// A span includes both its ends.
type span struct{ low, high int64 }

// within reports whether the elements are sure to be between low and high.
func (s *span) within(low, high int64) bool { return s != nil && s.low >= low && s.high <= high }

func (v value) bytes() int64 { return v.shape.elements() * elementBytes[v.elem] }

func (v value) holdsBatchSize() bool {
	return slices.ContainsFunc(v.known, func(i integer) bool { return i.batchSize })
}

// knownAt returns a known element, of a vector that may be broadcast.
func (v value) knownAt(i int) integer { return v.known[i%len(v.known)] }

// reshaped returns the same elements, in the same order, in another shape.
func (v value) reshaped(s shape) value {
	known := slices.Concat(v.known, v.matrix)
	isFixed := !v.holdsBatchSize()
	v.shape, v.known, v.matrix = s, nil, nil
	if len(s) <= 1 {
		v.known = known
	} else if len(s) == 2 && isFixed {
		v.matrix = known
	}
	return v
}

// part returns a tensor made of some of v's elements, in any order.
func (v value) part(s shape) value { return value{elem: v.elem, shape: s, span: v.span} }

// strided returns the part of v that begins at the element first, and goes along each axis by these strides.
// Admission follows no tensor of more than two axes, and for those the places do not matter.
func (v value) strided(s shape, first int64, strides []int64) value {
	out := v.part(s)
	switch {
	case v.known != nil && len(s) == 1:
		return folded(v.elem, s, func(i int) integer { return v.known[first+int64(i)*strides[0]] })
	case v.matrix != nil:
		for i := range s.elements() {
			out.matrix = append(out.matrix, v.matrix[first+i/s[1]*strides[0]+i%s[1]*strides[1]])
		}
	}
	return out
}

// folded returns an integer tensor whose elements admission has worked out.
func folded(elem onnx.DataType, s shape, at func(i int) integer) value {
	v := value{elem: elem, shape: s}
	bounds, bounded := span{math.MaxInt64, math.MinInt64}, true
	count := int(s.elements())
	for i := range count {
		e := at(i)
		bounds = span{min(bounds.low, e.n), max(bounds.high, e.n)}
		bounded = bounded && !e.batchSize
		if len(s) <= 1 && count <= maxKnown {
			v.known = append(v.known, e)
		}
	}
	if bounded {
		v.span = &bounds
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
	if v.shape.batched() || !holdsItsShape(t, v) {
		return value{}, fmt.Errorf("its data does not fit its shape %d; export the model again", t.Dims)
	}
	if integers.has(v.elem) {
		return folded(v.elem, v.shape, func(i int) integer { return integer{n: storedInteger(t, i)} }), nil
	}
	if v.elem == boolean && (slices.ContainsFunc(t.RawData, func(b byte) bool { return b > 1 }) ||
		slices.ContainsFunc(t.Int32Data, func(b int32) bool { return b != 0 && b != 1 })) {
		return value{}, errors.New("it holds a truth value other than 0 or 1; export the model again")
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
