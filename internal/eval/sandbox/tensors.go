package sandbox

import (
	"unsafe"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// tensors lends Go's memory to the runtime.
type tensors struct {
	values []onnxruntime.Value
	err    error
}

func lend[T onnxruntime.TensorData](to *tensors, data []T, shape ...int) {
	lendShaped(to, data, lists.Convert[int64](shape))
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

// A conversion is room for an input in the shape and the type that the model takes.
type conversion struct {
	padded  bundlefile.Tensor
	flags   []bool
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
	case onnx.DataType_BOOL:
		for i := range sized(&room.flags, len(values)) {
			room.flags[i] = values[i] != 0
		}
		lend(to, room.flags, shape...)
	default:
		lend(to, converted(values, &room.int64s), shape...)
	}
}

// vectorBytes is the size of the widest vector, on whose boundaries the runtime puts its own tensors.
const vectorBytes = 64

// converted returns the values in a type, starting on such a boundary. The runtime adds up a tensor in an order that goes by its address,
// and a buffer moves when a longer series comes. By the rounding, a model could otherwise tell on every later patient that one had come.
func converted[From, To float32 | float64 | int32 | int64](values []From, room *[]To) []To {
	if same, ok := any(values).([]To); ok && beforeBoundary(same) == 0 {
		return same
	}
	spare := sized(room, len(values)+vectorBytes)
	aligned := spare[beforeBoundary(spare):][:len(values)]
	for i, value := range values {
		aligned[i] = To(value)
	}
	return aligned
}

// beforeBoundary returns how many of the values lie before the first boundary of a vector.
func beforeBoundary[T any](values []T) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(values))) % vectorBytes / unsafe.Sizeof(values[0]))
}

// cleared is sized for a buffer that must hold zeros.
func cleared[T any](buffer *[]T, length int) []T {
	clear(sized(buffer, length))
	return *buffer
}
