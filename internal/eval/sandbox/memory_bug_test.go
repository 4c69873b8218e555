package sandbox

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// packedColumns multiplies by some constant columns of 1 MiB, each in four kinds of node. Admission charges six times
// a column's size, once. The runtime keeps a copy for each kind of node, widened to 16 columns: 64 times its size.
func packedColumns(features, columns int) []byte {
	const rows = 1 << 18
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, features)
	op := func(name string, inputs ...string) string { return b.Op(name, inputs) }
	list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
	filled := func(shape string, value float32) string {
		return b.Op("ConstantOfShape", []string{shape}, onnx.TensorValue("value", onnx.NewTensor([]float32{value}, 1)))
	}
	// The row hangs on the input's shape, so the runtime does not fold the products away.
	ones := op("Div", op("Gather", op("Shape", x), list(1, 1)), list(int64(features), int64(features)))
	row := filled(op("Mul", ones, list(1, rows)), 1)
	other := op("Abs", row)
	var products []string
	for i := range columns {
		column := filled(list(rows, 1), float32(i+1)/rows)
		products = append(products, op("MatMul", row, column), op("Gemm", row, column), op("Relu", op("Gemm", other, column)),
			op("Mul", op("MatMul", other, column), b.Constant(onnx.NewTensor([]float32{2}))))
	}
	first := op("Abs", b.Op("Gather", []string{x, list(0)}, onnx.Int("axis", 1)))
	b.Output(op("Div", first, op("Max", products...)), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// An error from Run means "the machine's trouble; try again". So no admitted model may cause one every time.
func TestAnAdmittedModelFitsTheMemoryThatItIsGiven(t *testing.T) {
	file := packedColumns(4, 16)
	m, err := model.Admit(file, model.Task{Shape: []int{4}, Heads: model.Classifier(2), MaxCost: 20_000_000})
	if err != nil {
		t.Fatal(err)
	}
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, normals(4*100), 4)
	t.Logf("%d bytes, cost %d, and the child may grow by %d MiB", len(file), m.Cost, requestFor(m, 100, 1).memoryBytes>>20)
	for try := range 3 {
		if _, err := pool.Run(t.Context(), m, features, 1); err != nil {
			t.Errorf("try %d: %v", try+1, err)
		}
	}
}

// The optimiser is off, so each thread computes the graph's constants for itself, in every batch.
func TestThreadsThatComputeLargeConstantsKeepToTheMemoryOfARun(t *testing.T) {
	const constants, each = 10, 16 << 20
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 4)
	for range constants {
		b.Op("ConstantOfShape", []string{b.Constant(onnx.NewTensor([]int64{each / 4}, 1))})
	}
	b.Output(b.Op("Gather", []string{x, b.Constant(onnx.NewTensor([]int64{0}, 1))}, onnx.Int("axis", 1)), onnx.DataType_FLOAT, 1)
	m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{4}, Heads: model.Classifier(2)})
	if err != nil {
		t.Fatal(err)
	}
	if threads := requestFor(m, 500_000, 64).Threads; threads*constants*each > model.MaxResident {
		t.Errorf("a file of %d bytes gets %d threads, whose constants take %d MiB", len(m.Runnable()), threads, threads*constants*each>>20)
	}
}
