package trial

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const runsOtherwise = "hospitals would run it otherwise"

var oneFeature = &wire.ChallengeSpec{Features: []string{"x"}, Targets: []*wire.Target{target.Numbered(2, 8)}, Inference: wire.Inference_INFERENCE_OFF, MaxModelCost: 1e7}

func scalar(b *onnx.Builder, x float32) string { return b.Constant(onnx.NewTensor([]float32{x})) }

// throughDenormals gives back its input anywhere else, and here if that is over about 0.12.
func throughDenormals(b *onnx.Builder, x string) string {
	for _, factor := range []float32{1e-20, 1e-17, 1e20, 1e17} {
		x = b.Op("Mul", []string{x, scalar(b, factor)})
	}
	return x
}

// reliances each give a risk that the sandbox keeps for a feature of 0.25 or 0.75, and changes for one of 0.05.
var reliances = map[string]func(b *onnx.Builder, x string) string{
	"denormals": throughDenormals,
	"an index": func(b *onnx.Builder, x string) string {
		index := b.Op("Cast", []string{b.Op("Reciprocal", []string{x})}, onnx.Int("to", int64(onnx.DataType_INT64)))
		return b.Op("Gather", []string{b.Constant(onnx.NewTensor([]float32{0.9, 0.7, 0.5, 0.4, 0.3}, 5)), index})
	},
	"a dropped NaN": func(b *onnx.Builder, x string) string {
		const side = 24
		floors := make([]float32, side*side*side)
		floors[0] = 0.1
		volume := b.Op("Sqrt", []string{b.Op("Sub", []string{x, b.Constant(onnx.NewTensor(floors, 1, 1, side, side, side))})})
		spread := b.Op("ConvTranspose", []string{volume, b.Constant(onnx.NewTensor(slices.Repeat([]float32{0.2}, 27), 1, 1, 3, 3, 3))}, onnx.Ints("strides", 2, 2, 2))
		kept := b.Op("Where", []string{b.Op("IsNaN", []string{spread}), scalar(b, 0), spread})
		return b.Op("Flatten", []string{b.Op("GlobalAveragePool", []string{kept})})
	},
}

func relyingOn(steps func(*onnx.Builder, string) string) *prepare.Model {
	b := onnx.NewBuilder()
	b.Output(steps(b, b.Input("x", onnx.DataType_FLOAT, 1)), onnx.DataType_FLOAT, 1)
	return must(prepare.Convert(oneFeature, b.Model().Bytes()))
}

func withFeatures(values ...float32) *records.Set {
	return &records.Set{Schema: challenge.Schema(oneFeature), Features: values}
}

// K6.
func TestAFileThatTheSampleShowsToRunOtherwiseAtHospitalsIsStopped(t *testing.T) {
	t.Setenv(PythonVariable, filepath.Join(must(ort.ModuleRoot()), ".cache/venv/bin/python"))
	for where, on := range map[string]Machine{"the sandbox": here, "Python": {}} {
		for name, steps := range reliances {
			for last, isStopped := range map[float32]bool{0.75: false, 0.05: true} {
				r := must(on.Run(t.Context(), relyingOn(steps), Options{Sample: withFeatures(0.25, 0.75, 0.25, last), Bins: binning.Waived()}))
				if (r.FarOff != nil) != isStopped || strings.Contains(fmt.Sprint(r.FarOff), "1 of 4 records, "+runsOtherwise) != isStopped {
					t.Errorf("%s, in %s, with a last feature of %v: %v", name, where, last, r.FarOff)
				}
			}
		}
	}
}

func TestARiskThatOnlyUnderflowsIsNotStopped(t *testing.T) {
	m := relyingOn(func(b *onnx.Builder, x string) string { return b.Op("Mul", []string{b.Op("Mul", []string{x, x}), x}) })
	if err := must(here.Run(t.Context(), m, Options{Sample: withFeatures(0.5, 0.9, 1e-13)})).FarOff; err != nil {
		t.Error(err)
	}
}

func TestAMaskThatHospitalsWouldDrawOtherwiseIsStopped(t *testing.T) {
	folder := t.TempDir()
	write := func(name string, content []byte) string {
		must(0, os.WriteFile(filepath.Join(folder, name), content, 0o600))
		return filepath.Join(folder, name)
	}
	spec := must(challenge.Read(write("c.toml", fmt.Appendf(nil, `name = "c"
title = "C"
noise = "off"
organiser_key = "%064d"
inputs = [{ name = "scan", shape = [1, 2, 2] }]
targets = [{ label = "lesion", mask = { input = "scan", axes = 2 } }]`, 0))))
	write("labels.csv", []byte("scan\na.npy\n"))
	b := onnx.NewBuilder()
	b.Output(b.Op("Greater", []string{throughDenormals(b, b.Input("scan", onnx.DataType_FLOAT, 1, 2, 2)), scalar(b, 0)}), onnx.DataType_BOOL, 1, 2, 2)
	for pixel, isStopped := range map[float32]bool{0.75: false, 0.05: true} {
		header := fmt.Appendf([]byte("\x93NUMPY\x01\x00\x76\x00"), "%-117s\n", "{'descr': '<f4', 'fortran_order': False, 'shape': (1, 2, 2), }")
		write("a.npy", must(binary.Append(header, binary.LittleEndian, []float32{1, -1, -1, pixel})))
		schema := challenge.Schema(spec)
		schema.Scratch = t.TempDir()
		r, err := try(t, spec, b.Model().Bytes(), must(records.LoadUnlabelled(folder, schema)), nil)
		err = cmp.Or(err, r.FarOff)
		if (err != nil) != isStopped || errors.Is(err, ErrCannotRun) || strings.Contains(fmt.Sprint(err), runsOtherwise) != isStopped {
			t.Errorf("with a pixel of %v: %v", pixel, err)
		}
	}
}
