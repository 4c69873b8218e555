package trial

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K6. Anywhere else, this file gives back its input.
func TestAFileThatPassesThroughDenormalsIsRunAsElsewhereOrRefused(t *testing.T) {
	if bugtest.StillOpen(t, "K6") {
		return
	}
	spec := &wire.ChallengeSpec{Features: []string{"x"}, Targets: []*wire.Target{target.Numbered(2, 8)}, Inference: wire.Inference_INFERENCE_OFF}
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	for _, factor := range []float32{1e-20, 1e-20, 1e20, 1e20} {
		x = b.Op("Mul", []string{x, b.Constant(onnx.NewTensor([]float32{factor}))})
	}
	b.Output(x, onnx.DataType_FLOAT, 1)
	set := &records.Set{Schema: challenge.Schema(spec), Features: []float32{0.75, 0.25}}
	m, err := prepare.Convert(spec, b.Model().Bytes())
	if err != nil || must(here.Run(t.Context(), m, Options{Sample: set})).FarOff != nil {
		return
	}
	if risk := must(here.Predict(t.Context(), spec, m.File, set)).Rows[0][1]; math.Abs(float64(risk)-0.75) > 0.001 {
		t.Errorf("it would be sent, and its risk is %v for 0.75", risk)
	}
}
