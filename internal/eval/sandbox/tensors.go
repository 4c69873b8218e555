package sandbox

import (
	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// tensors lends Go's memory to the runtime.
type tensors struct {
	values []onnxruntime.Value
	err    error
}

func lend[T onnxruntime.TensorData](to *tensors, data []T, shape ...int) {
	sizes := make(onnxruntime.Shape, len(shape))
	for i, size := range shape {
		sizes[i] = int64(size)
	}
	lendShaped(to, data, sizes)
}

func lendShaped[T onnxruntime.TensorData](to *tensors, data []T, shape []int64) {
	tensor, err := onnxruntime.NewTensor(shape, data)
	if err != nil {
		to.err = err
		return
	}
	to.values = append(to.values, tensor)
}

func (t *tensors) destroy() {
	for _, v := range t.values {
		v.Destroy()
	}
}

// A conversion is room for an input in the type that the model takes.
type conversion struct {
	singles []float32
	doubles []float64
	int32s  []int32
	int64s  []int64
}

// lendAs lends so many records, each with these sides, as a tensor of the given type.
func lendAs[T float32 | int64](to *tensors, elem onnx.DataType, values []T, room *conversion, records int, sides []int) {
	switch shape := append([]int{records}, sides...); elem {
	case onnx.DataType_FLOAT:
		lend(to, converted(values, &room.singles), shape...)
	case onnx.DataType_DOUBLE:
		lend(to, converted(values, &room.doubles), shape...)
	case onnx.DataType_INT32:
		lend(to, converted(values, &room.int32s), shape...)
	default:
		lend(to, converted(values, &room.int64s), shape...)
	}
}

func converted[From, To float32 | float64 | int32 | int64](values []From, room *[]To) []To {
	if same, ok := any(values).([]To); ok {
		return same
	}
	for i := range sized(room, len(values)) {
		(*room)[i] = To(values[i])
	}
	return *room
}

// cleared is sized for a buffer that must hold zeros.
func cleared[T any](buffer *[]T, length int) []T {
	clear(sized(buffer, length))
	return *buffer
}
