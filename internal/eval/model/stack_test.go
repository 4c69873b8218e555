package model

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// In a stack, each of these would let one record, or their number, change another's result.
var mixing = []flaw{
	{"mean of the batch", "", applied("ReduceMean", onnx.Ints("axes", 0))},
	{"maximum of everything", "", applied("ReduceMax")},
	{"best record", "", applied("ArgMax")},
	{"softmax down the batch", "", applied("Softmax", onnx.Int("axis", 0))},
	{"old softmax over later axes", "", beside(func(s sketch) {
		s.opset(12)
		s.Op("Softmax", in(s.op("Transpose", s.x)), onnx.Int("axis", 0))
	})},
	{"layer norm over the batch", "", beside(func(s sketch) { s.op("LayerNormalization", s.op("Transpose", s.x), s.zeros(1)) })},
	{"attention between records", "", beside(func(s sketch) { s.op("MatMul", s.x, s.op("Transpose", s.x)) })},
	{"covariance", "", beside(func(s sketch) { s.Op("Gemm", in(s.x, s.x), onnx.Int("transA", 1)) })},
	{"differences of pairs", "", beside(func(s sketch) { s.op("Sub", s.op("Unsqueeze", s.x, s.list(1)), s.x) })},
	{"constant for each position", "", beside(func(s sketch) { s.op("Add", s.x, s.zeros(1024, 4)) })},
	{"first record", "", beside(func(s sketch) { s.op("Gather", s.x, s.list(0)) })},
	{"all but the first record", "", beside(func(s sketch) { s.op("Slice", s.x, s.list(1), s.list(math.MaxInt64)) })},
	{"first thousand records", "", beside(func(s sketch) { s.op("Slice", s.x, s.list(0), s.list(1000)) })},
	{"two batches", "", beside(func(s sketch) { s.join(0, s.x, s.x) })},
	{"reshape that deals records out", "", beside(func(s sketch) { s.op("Reshape", s.x, s.list(4, -1)) })},
	{"reshape to one record", "", beside(func(s sketch) { s.op("Reshape", s.x, s.list(1, 4)) })},
	{"reshape into halves", "", beside(func(s sketch) { s.op("Reshape", s.x, s.list(-1, 2)) })},
	{"flatten everything", "", applied("Flatten", onnx.Int("axis", 0))},
	{"squeeze a batch of one", "", applied("Squeeze")},
	{"pool over the batch", "", beside(func(s sketch) { s.op("GlobalMaxPool", s.op("Transpose", s.asImage())) })},
	{"records as filters", "", beside(func(s sketch) { s.op("Conv", s.asImage(), s.asImage()) })},
	{"records as features", "", beside(func(s sketch) {
		s.Op("ai.onnx.ml.Normalizer", in(s.op("Transpose", s.x)), onnx.String("norm", "L1"))
	})},
	{"size of the batch as a number", "", beside(func(s sketch) { s.asFloats(s.size(s.x, 0)) })},
	{"arithmetic on that size", "", beside(func(s sketch) { s.op("Add", s.size(s.x, 0), s.list(0)) })},
	{"that size in a matrix", "", beside(func(s sketch) { s.op("Reshape", s.size(s.x, 0), s.list(1, 1)) })},
	{"that size in a long list", "", beside(func(s sketch) { s.join(0, s.size(s.x, 0), s.list(make([]int64, maxKnown)...)) })},
	{"that size as a bound", "", beside(func(s sketch) { s.op("Slice", s.x, s.list(0), s.size(s.x, 0), s.list(1)) })},
	{"records reversed", "", beside(func(s sketch) { s.op("Slice", s.x, s.list(-1), s.list(math.MinInt64), s.list(0), s.list(-1)) })},
	{"records padded", "", beside(func(s sketch) { s.op("Pad", s.x, s.list(1, 0, -1, 0)) })},
	{"records repeated", "", beside(func(s sketch) { s.op("Tile", s.x, s.list(2, 1)) })},
	{"each record for each record", "", beside(func(s sketch) { s.op("Expand", s.x, s.join(0, s.size(s.x, 0), s.list(1, 1))) })},
	{"padded by the batch's size", "", beside(func(s sketch) { s.op("Pad", s.x, s.join(0, s.list(0, 0, 0), s.size(s.x, 0))) })},
	{"the batch's size tested", "", beside(func(s sketch) { s.op("Equal", s.size(s.x, 0), s.list(1)) })},
	{"the batch's size in INT32, added", "", beside(func(s sketch) {
		size := s.Op("Cast", in(s.size(s.x, 0)), onnx.Int("to", int64(i32)))
		s.op("Add", size, size)
	})},
}

func TestAModelThatWouldMixRecordsIsGivenOneAtATime(t *testing.T) {
	alone := 0
	for _, f := range mixing {
		m, err := Admit(draw(table, f.steps).Bytes(), table)
		if err == nil && m.Batch != 1 {
			t.Errorf("%s: it takes %d records at a time", f.name, m.Batch)
		} else if err == nil {
			alone++
		}
	}
	if alone < len(mixing)*3/4 { // the others make no sense for one record
		t.Errorf("only %d of %d were admitted", alone, len(mixing))
	}
}

func TestTheUsualModelsOfTablesAreStacked(t *testing.T) {
	for name, steps := range map[string]func(sketch){"linear": linear, "logistic regression": logisticRegression, "perceptron": perceptron, "forest": stump()} {
		if m, err := Admit(draw(table, steps).Bytes(), table); err != nil || m.Batch < MaxBatch/2 {
			t.Errorf("%s: got %+v, %v", name, m, err)
		}
	}
}
