//go:build !cgo

// Package nosandbox tests the trial as it is built for macOS and Windows. Run it with CGO_ENABLED=0.
package nosandbox

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// The model has an integer form, which needs no sandbox, and which shows that its risks are held at 0 and 1.
func TestARawLogitIsStoppedWithoutASandboxToo(t *testing.T) {
	if bugtest.StillOpen(t, "W5") {
		return
	}
	file := challenge.File{
		Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "died", Classes: []string{"no", "yes"}, Noise: challenge.NoNoise(),
	}
	spec, err := file.Spec()
	if err != nil {
		t.Fatal(err)
	}
	b := onnx.NewBuilder()
	b.Output(b.Op("Identity", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	sample, random := &records.Set{Schema: challenge.Schema(spec)}, rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		sample.Features = append(sample.Features, float32(1.5*random.NormFloat64()-2))
	}
	if r, err := trial.Run(t.Context(), spec, b.Model().Bytes(), sample, nil); r == nil || r.FarOff == nil {
		t.Errorf("nothing stops it: %v", err)
	}
}
