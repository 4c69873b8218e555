package trial

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

func TestAReversedModelThatNothingHereCanRunIsStopped(t *testing.T) {
	if bugtest.StillOpen(t, "F461") {
		return
	}
	t.Setenv(PythonVariable, os.DevNull)
	spec := must((&challenge.File{Name: "c", OrganiserKey: "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29", Features: []string{"x"}, Noise: challenge.NoNoise(), Inference: challenge.InferenceProvable,
		Targets: []challenge.Target{{Label: "days", Event: "died", Grid: []float32{0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1, 1.5, 2, 3, 5, 10}}}}).Spec())
	random, sample := rand.New(rand.NewPCG(1, 2)), &records.Set{Schema: challenge.Schema(spec)}
	for range 300 {
		days := 2 * random.Float32()
		sample.Features, sample.Truths, sample.Labels = append(sample.Features, days), append(sample.Truths, days), append(sample.Labels, target.Outcome(spec.Targets[0], days, true))
	}
	b := onnx.NewBuilder()
	b.Output(b.Op("Max", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m, o := must(prepare.Convert(spec, b.Model().Bytes())), Options{Sample: sample, Predictions: []float32{0, 1, 2}}
	r, err := Machine{}.Run(t.Context(), m, o)
	if _, err := r.Verdict(m, o, err, false); err == nil {
		t.Error("a model that predicts a time in place of a risk is sent")
	}
}
