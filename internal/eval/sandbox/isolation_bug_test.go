package sandbox

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// droppedAxis returns x, which is [N, 1], as a tensor that admission takes for [1, N, 1].
// The runtime's optimiser rewrites (1/a)·b as b/a, forgets the axes of the 1, and so makes it [N, 1].
func droppedAxis(b *onnx.Builder, x string, ones ...int) string {
	a := b.Op("Exp", []string{b.Op("Mul", []string{x, b.Constant(onnx.NewTensor([]float32{0}))})})
	inverse := b.Op("Div", []string{b.Constant(onnx.NewTensor([]float32{1}, ones...)), a})
	return b.Op("Mul", []string{inverse, b.Op("Abs", []string{x})})
}

// changedByOneRecord returns how many other records' predictions differ once record 7 holds a 1 in place of a 0.
func changedByOneRecord(t *testing.T, file []byte) (changed, of int) {
	m, err := model.Admit(file, model.Task{Shape: []int{1}, Heads: model.Classifier(2)})
	if err != nil {
		t.Fatal(err)
	}
	const records = 20_000
	pool, values := testPool(t, Options{}, Probe()), make([]float32, records)
	before := mustRun(t, pool, m, testFeatures(t, values, 1), 2)
	values[7] = 1
	after := mustRun(t, pool, m, testFeatures(t, values, 1), 2)
	for i := range before {
		if i != 7 && before[i] != after[i] {
			changed++
		}
	}
	return changed, records - 1
}

func TestOneRecordChangesNoOtherPredictionInItsBatch(t *testing.T) {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	// To admission this is a maximum over an axis of size 1. The runtime takes it over the batch.
	most := b.Op("ReduceMax", []string{droppedAxis(b, x, 1, 1, 1)}, onnx.Ints("axes", 0))
	each := b.Op("Add", []string{most, b.Op("Mul", []string{b.Op("Neg", []string{x}), b.Constant(onnx.NewTensor([]float32{0}))})})
	b.Output(b.Op("Reshape", []string{each, b.Constant(onnx.NewTensor([]int64{-1, 1}, 2))}), onnx.DataType_FLOAT, 1)
	if changed, of := changedByOneRecord(t, b.Model().Bytes()); changed > 0 {
		t.Errorf("one record changed the predictions of %d of the %d others", changed, of)
	}
}

func TestOneRecordCannotFailEveryOther(t *testing.T) {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
	// Admission has the shape [1, N, 1, 3], and the runtime [N, 1, 3]. So the divisor is 1 to admission, and -1 in the runtime.
	wide := b.Op("Mul", []string{b.Op("Reshape", []string{x, list(-1, 1, 1)}), b.Constant(onnx.NewTensor([]float32{1, 2, 3}, 3))})
	size := b.Op("Gather", []string{b.Op("Shape", []string{droppedAxis(b, wide, 1, 1, 1, 1)}), list(2)})
	divisor := b.Op("Sub", []string{list(2), size})
	least := b.Op("Mul", []string{b.Op("Cast", []string{x}, onnx.Int("to", int64(onnx.DataType_INT64))), list(math.MinInt64)})
	b.Output(b.Op("Div", []string{least, divisor}), onnx.DataType_INT64, 1)
	if changed, of := changedByOneRecord(t, b.Model().Bytes()); changed > 0 {
		t.Errorf("one record changed the predictions of %d of the %d others", changed, of)
	}
}

// The optimiser merges a Transpose into a product with a vector, whose kernel then ignores the transposition.
func TestOneRecordChangesNoOtherThroughAProductWithAVector(t *testing.T) {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	row := b.Op("Reshape", []string{x, b.Constant(onnx.NewTensor([]int64{1, -1}, 2))})
	rows := b.Op("Mul", []string{row, b.Constant(onnx.NewTensor([]float32{1, 1, 1, 1}, 4, 1))})
	sum := b.Op("MatMul", []string{b.Op("Transpose", []string{rows}, onnx.Ints("perm", 1, 0)), b.Constant(onnx.NewTensor([]float32{0.25, 0.25, 0.25, 0.25}, 4))})
	b.Output(sum, onnx.DataType_FLOAT)
	if changed, of := changedByOneRecord(t, b.Model().Bytes()); changed > 0 {
		t.Errorf("one record changed the predictions of %d of the %d others", changed, of)
	}
}
