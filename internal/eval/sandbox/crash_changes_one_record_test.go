package sandbox

import (
	"math"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// The noise is sized for one record moving two counts by one. Admission refuses this particular crash, and the
// sandbox exists for those that it does not know.
func TestARecordThatCrashesTheRuntimeChangesNoOtherRecordsResult(t *testing.T) {
	if auditArch() != unix.AUDIT_ARCH_X86_64 {
		t.Skip("integer division faults only on x86-64")
	}
	b := onnx.NewBuilder()
	divisor := b.Op("Cast", []string{b.Input("x", onnx.DataType_FLOAT, 1)}, onnx.Int("to", int64(onnx.DataType_INT64)))
	label := b.Op("Div", []string{b.Constant(onnx.NewTensor([]int64{math.MinInt64}, 1)), divisor})
	b.Output(label, onnx.DataType_INT64, 1)

	const records = 5000
	values := slices.Repeat([]float32{math.MinInt64}, records)
	values[records-1] = -1
	req := unadmittedRequest(b, model.Outputs{Label: label, Heads: model.Classifier(2)}, records)
	got, err := listed(testPool(t, Options{}, Probe()).run(t.Context(), req, testFeatures(t, values, 1)))
	if err != nil {
		t.Fatal(err)
	}
	if changed := slices.DeleteFunc(got, func(p readout.Prediction) bool { return p == readout.Prediction{Class: 1, Risk: 1} }); len(changed) > 1 {
		t.Errorf("one record changed the results of %d", len(changed))
	}
}

// The runtime rounds a product differently in a batch of one record, so a fault must not change its neighbours' batch either.
func TestAFaultChangesNoBitOfAnotherRecordsResult(t *testing.T) {
	if auditArch() != unix.AUDIT_ARCH_X86_64 {
		t.Skip("integer division faults only on x86-64")
	}
	const records, width = 2*maxBatch + 9, 300
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	quotient := b.Op("Div", []string{b.Constant(onnx.NewTensor([]int64{math.MinInt64}, 1)), b.Op("Cast", []string{x}, onnx.Int("to", int64(onnx.DataType_INT64)))})
	zero := b.Op("Cast", []string{b.Op("Sub", []string{quotient, quotient})}, onnx.Int("to", int64(onnx.DataType_FLOAT)))
	wide := b.Op("Tanh", []string{b.Op("MatMul", []string{b.Op("Add", []string{x, zero}), b.Constant(onnx.NewTensor(normals(width), 1, width))})})
	risk := b.Op("Cast", []string{b.Op("MatMul", []string{wide, b.Constant(onnx.NewTensor(normals(width * 2)[:width], width, 1))})}, onnx.Int("to", int64(onnx.DataType_DOUBLE)))
	risk = b.Op("Sigmoid", []string{risk})
	b.Output(risk, onnx.DataType_DOUBLE, 1)

	pool, values := testPool(t, Options{}, Probe()), normals(records)
	for i := range values {
		values[i] += 3
	}
	run := func(values []float32) []readout.Prediction {
		req := unadmittedRequest(b, model.Outputs{Scores: risk, Width: 1, Heads: model.Classifier(2)}, records)
		req.Threads = 2
		return must(listed(pool.run(t.Context(), req, testFeatures(t, values, 1))))
	}
	before := run(values)
	for name, bad := range map[string]float32{"a crash": -1, "an error": 0} {
		spoilt, want := slices.Clone(values), slices.Clone(before)
		for _, i := range []int{0, 7, 8, maxBatch, records - 1} {
			spoilt[i], want[i] = bad, readout.Prediction{Failed: true}
		}
		if slices.Contains(before, readout.Prediction{Failed: true}) || !slices.Equal(run(spoilt), want) {
			t.Errorf("%s on some records changed the results of others", name)
		}
	}
}
