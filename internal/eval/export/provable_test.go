package export_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// onDefaultScales returns a challenge whose features run from −8,000 to 8,000.
func onDefaultScales(features, classes int) *wire.ChallengeSpec {
	spec := &wire.ChallengeSpec{
		Targets: []*wire.Target{{Classes: make([]string, classes)}}, MinHospitals: 5, MaxModelBytes: model.DefaultMaxBytes, MaxModelCost: model.DefaultMaxCost,
	}
	for i := range features {
		spec.Features, spec.Scales = append(spec.Features, fmt.Sprint("x", i)), append(spec.Scales, &wire.Scale{Decimals: 3, Low: -8e6, High: 8e6})
	}
	return spec
}

func convert(spec *wire.ChallengeSpec, file []byte) error {
	_, err := quantize.Convert(must(model.Admit(file, model.TaskOf(spec))), spec.Scales, nil)
	return err
}

// A noisyJob ends with weights of some standard deviation, as noise leaves them on a few hundred records.
type noisyJob struct {
	model             string
	hidden            uint32
	features, classes int
	deviation         float64
}

func (j noisyJob) canBeProved(t *testing.T) {
	spec := onDefaultScales(j.features, j.classes)
	file := jobfile.File{Model: j.model, Hidden: j.hidden, ExactSums: true, Scaling: map[string][2]float32{"x1": {0.004, 0.002}, "x2": {800, 500}, "*": {14, 3}}}
	plan, random := must(file.Plan(spec)), rand.New(rand.NewPCG(1, 2))
	weights := make([]int64, plan.Parameters)
	for i := range weights {
		weights[i] = int64(training.One * j.deviation * random.NormFloat64())
	}
	if err := convert(spec, export.ONNX(plan, spec, weights)); err != nil {
		t.Errorf("%+v: %v", j, err)
	}
}

func TestAModelThatWasTrainedWithNoiseCanBeProved(t *testing.T) {
	for _, j := range []noisyJob{{"softmax", 0, 30, 2, 23}, {"softmax", 0, 64, 10, 6}, {"logistic", 0, 500, 2, 1}, {"network", 16, 30, 2, 11}, {"network", 16, 64, 10, 6}} {
		j.canBeProved(t)
	}
}

func TestAModelThatNoiseHasSwampedCanBeProved(t *testing.T) {
	if bugtest.StillOpen(t, "W181") {
		return
	}
	for _, j := range []noisyJob{{"softmax", 0, 64, 10, 23}, {"logistic", 0, 500, 2, 3}, {"network", 16, 64, 10, 11}} {
		j.canBeProved(t)
	}
}

// In each, rounding loses a small feature, either in the file or in its integer model.
func TestSumsInFloat64AndClipsHideNoSecondFace(t *testing.T) {
	cast := func(b *onnx.Builder, x string, to onnx.DataType) string {
		return b.Op("Cast", []string{x}, onnx.Int("to", int64(to)))
	}
	line := func(b *onnx.Builder, x string, bias float64) string {
		return b.Op("Gemm", []string{x, b.Constant(onnx.NewTensor([]float64{1}, 1, 1)), b.Constant(onnx.NewTensor([]float64{bias}, 1))})
	}
	scalar := func(b *onnx.Builder, x float32) string { return b.Constant(onnx.NewTensor([]float32{x})) }
	for name, logit := range map[string]func(b *onnx.Builder, x string) string{
		"a constant that cancels": func(b *onnx.Builder, x string) string {
			return cast(b, line(b, line(b, cast(b, x, onnx.DataType_DOUBLE), 0x1p70), -0x1p70), onnx.DataType_FLOAT)
		},
		"a cast in between": func(b *onnx.Builder, x string) string {
			large := cast(b, line(b, cast(b, x, onnx.DataType_DOUBLE), 0x1p26), onnx.DataType_FLOAT)
			return cast(b, line(b, cast(b, large, onnx.DataType_DOUBLE), -0x1p26), onnx.DataType_FLOAT)
		},
		"float32 after float64": func(b *onnx.Builder, x string) string {
			x = cast(b, line(b, cast(b, x, onnx.DataType_DOUBLE), 0), onnx.DataType_FLOAT)
			return b.Op("Sub", []string{b.Op("Add", []string{x, scalar(b, 0x1p26)}), scalar(b, 0x1p26)})
		},
		"float32 after a clip": func(b *onnx.Builder, x string) string {
			x = b.Op("Clip", []string{x, scalar(b, -1), scalar(b, 1)})
			return b.Op("Sub", []string{b.Op("Add", []string{x, scalar(b, 0x1p26)}), scalar(b, 0x1p26)})
		},
		"a clip with far bounds": func(b *onnx.Builder, x string) string {
			return b.Op("Clip", []string{x, scalar(b, -1e30), scalar(b, 1e30)})
		},
	} {
		b := onnx.NewBuilder()
		b.Output(b.Op("Sigmoid", []string{logit(b, b.Input("x", onnx.DataType_FLOAT, 1))}), onnx.DataType_FLOAT, 1)
		if convert(onDefaultScales(1, 2), b.Model().Bytes()) == nil {
			t.Errorf("%s is proved", name)
		}
	}
}
