package trial

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// The runs are counted by a script that stands in front of Python.
func TestATrialRunsAModelOnceWithTheGuardsAndOnceWithoutOnASampleOfImages(t *testing.T) {
	f := challenge.File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Shape: []uint32{1, 2, 2}, Label: "label", Classes: []string{"0", "1"}, Noise: challenge.NoNoise(), Inference: challenge.InferenceOff}
	spec, b, rng := must(f.Spec()), onnx.NewBuilder(), rand.New(rand.NewPCG(1, 2))
	pixels := b.Op("Flatten", []string{b.Input("x", onnx.DataType_FLOAT, 1, 2, 2)})
	logit := b.Op("MatMul", []string{pixels, b.Constant(onnx.NewTensor([]float32{1, -1, 1, -1}, 4, 1))})
	b.Output(b.Op("Sigmoid", []string{logit}), onnx.DataType_FLOAT, 1)
	sample := &records.Set{Schema: challenge.Schema(spec)}
	for range 200 {
		sample.Features, sample.Labels = append(sample.Features, rng.Float32(), rng.Float32(), rng.Float32(), rng.Float32()), append(sample.Labels, rng.IntN(2))
	}

	python, script := filepath.Join(must(ort.ModuleRoot()), ".cache/venv/bin/python"), filepath.Join(t.TempDir(), "python")
	if err := os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\necho >>\"$0.runs\"\nexec %q \"$@\"\n", python), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv(ort.PathVariable, "nowhere")
	t.Setenv(PythonVariable, script)
	r := must(try(t, spec, b.Model().Bytes(), sample, nil))
	if runs := len(must(os.ReadFile(script + ".runs"))); runs != 2 || r.Bins == nil || r.Exact["auroc"] == 0 {
		t.Errorf("%d runs gave the bins %v and the figures %v", runs, r.Bins, r.Exact)
	}
}
