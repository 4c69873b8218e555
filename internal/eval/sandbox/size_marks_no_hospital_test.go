package sandbox

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// How many records each hospital has is public, so a model that could sense that number could pick out one hospital's records.
func TestNoPredictionDependsOnHowManyRecordsThereAre(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	b := onnx.NewBuilder()
	sensed := modeltest.SenseBatch(b, b.Input("x", onnx.DataType_FLOAT, 1))
	b.Output(b.Op("Div", []string{sensed, b.Constant(onnx.NewTensor([]float32{512}))}), onnx.DataType_FLOAT, 1)
	m := admit(t, b.Model().Bytes(), 1, 2)
	equal := func(records int) []float32 { return slices.Repeat([]float32{1}, records) }
	want := mustRun(t, pool, m, testFeatures(t, equal(m.Batch), 1), 1)[0]
	for _, records := range []int{1, 2, 30, 64, 65, 500, m.Batch + 1, 2*m.Batch + 64} {
		got := slices.Compact(mustRun(t, pool, m, testFeatures(t, equal(records), 1), 2))
		if len(got) > 1 || got[0] != want {
			t.Errorf("%d equal records got %v, and in a whole batch each gets %v", records, got, want)
		}
	}
}
