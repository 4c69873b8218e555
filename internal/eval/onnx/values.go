package onnx

import (
	"encoding/binary"
	"math"
)

// NewTensor returns a tensor that shares values. With no dims it is a scalar.
func NewTensor[T float32 | float64 | int32 | int64](values []T, dims ...int) *Tensor {
	t := new(Tensor)
	for _, size := range dims {
		t.Dims = append(t.Dims, int64(size))
	}
	switch values := any(values).(type) {
	case []float32:
		t.DataType, t.FloatData = DataType_FLOAT, values
	case []float64:
		t.DataType, t.DoubleData = DataType_DOUBLE, values
	case []int32:
		t.DataType, t.Int32Data = DataType_INT32, values
	case []int64:
		t.DataType, t.Int64Data = DataType_INT64, values
	}
	return t
}

// Numbers returns the elements of a tensor that admission has passed. Large integers are rounded.
func (t *Tensor) Numbers() (numbers []float64) {
	for raw := t.RawData; len(raw) > 0; {
		number, size := decodeElement(t.DataType, raw)
		numbers, raw = append(numbers, number), raw[size:]
	}
	return appendAll(appendAll(appendAll(appendAll(numbers, t.FloatData), t.DoubleData), t.Int32Data), t.Int64Data)
}

func decodeElement(elem DataType, raw []byte) (number float64, size int) {
	switch elem {
	case DataType_FLOAT:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(raw))), 4
	case DataType_DOUBLE:
		return math.Float64frombits(binary.LittleEndian.Uint64(raw)), 8
	case DataType_INT32:
		return float64(int32(binary.LittleEndian.Uint32(raw))), 4
	case DataType_INT64:
		return float64(int64(binary.LittleEndian.Uint64(raw))), 8
	}
	return float64(raw[0]), 1
}

func appendAll[T float32 | float64 | int32 | int64](numbers []float64, values []T) []float64 {
	for _, value := range values {
		numbers = append(numbers, float64(value))
	}
	return numbers
}

// Int returns an attribute that holds one integer.
func Int(name string, value int64) *Attribute {
	return &Attribute{Name: name, Type: Attribute_INT, I: &value}
}

// Ints returns an attribute that holds a list of integers.
func Ints(name string, values ...int64) *Attribute {
	return &Attribute{Name: name, Type: Attribute_INTS, Ints: values}
}

// Float returns an attribute that holds one number.
func Float(name string, value float32) *Attribute {
	return &Attribute{Name: name, Type: Attribute_FLOAT, F: &value}
}

// Floats returns an attribute that holds a list of numbers.
func Floats(name string, values ...float32) *Attribute {
	return &Attribute{Name: name, Type: Attribute_FLOATS, Floats: values}
}

// String returns an attribute that holds one string.
func String(name, value string) *Attribute {
	return &Attribute{Name: name, Type: Attribute_STRING, S: []byte(value)}
}

// Strings returns an attribute that holds a list of strings.
func Strings(name string, values ...string) *Attribute {
	a := &Attribute{Name: name, Type: Attribute_STRINGS, Strings: make([][]byte, len(values))}
	for i, value := range values {
		a.Strings[i] = []byte(value)
	}
	return a
}

// TensorValue returns an attribute that holds a tensor.
func TensorValue(name string, value *Tensor) *Attribute {
	return &Attribute{Name: name, Type: Attribute_TENSOR, T: value}
}
