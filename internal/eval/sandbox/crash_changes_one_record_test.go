//go:build unported

package sandbox

import (
	"math"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// The noise is sized for one record moving two counts by one. Admission refuses this particular crash, and the
// sandbox exists for those that it does not know. TestModelThatCrashesFailsEveryRecord pins the opposite.
func TestARecordThatCrashesTheRuntimeChangesNoOtherRecordsResult(t *testing.T) {
	if bugtest.StillOpen(t, "P1") {
		return
	}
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
	req := unadmittedRequest(b, model.Outputs{Label: label, Classes: 2}, records)
	got, err := listed(testPool(t, Options{}, Probe()).run(t.Context(), req, testFeatures(t, values, 1)))
	if err != nil {
		t.Fatal(err)
	}
	if changed := slices.DeleteFunc(got, func(p model.Prediction) bool { return p == model.Prediction{Class: 1, Risk: 1} }); len(changed) > 1 {
		t.Errorf("one record changed the results of %d", len(changed))
	}
}
