package trial

import (
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// patients have one feature, which is the true log odds of their outcome.
func patients(spec *wire.ChallengeSpec, rng *rand.Rand) *records.Set {
	set := &records.Set{Schema: challenge.Schema(spec)}
	for range 3000 {
		x, label := 1.5*rng.NormFloat64()-2, 0
		if rng.Float64() < 1/(1+math.Exp(-x)) {
			label = 1
		}
		set.Features, set.Labels = append(set.Features, float32(x)), append(set.Labels, label)
	}
	return set
}

func TestAScoreThatWouldBeFarOffIsStopped(t *testing.T) {
	number := func(b *onnx.Builder, x float32) string { return b.Constant(onnx.NewTensor([]float32{x})) }
	logit := func(b *onnx.Builder, x string) { b.Output(b.Op("Identity", []string{x}), onnx.DataType_FLOAT, 1) }
	risk := func(b *onnx.Builder, x string) { b.Output(b.Op("Sigmoid", []string{x}), onnx.DataType_FLOAT, 1) }
	ownCutOff := func(b *onnx.Builder, x string) {
		flagged := b.Op("Greater", []string{x, number(b, -3)})
		b.Output(b.Op("Cast", []string{flagged}, onnx.Int("to", int64(onnx.DataType_INT64))), onnx.DataType_INT64, 1)
		risk(b, x)
	}
	for name, c := range map[string]struct {
		build     func(b *onnx.Builder, x string)
		threshold float32
		says      string
	}{
		"a risk":                                 {risk, 0, ""},
		"a raw logit":                            {logit, 0, "end the model with a Sigmoid"},
		"a label with its own cut-off":           {ownCutOff, 0, "Leave the label out"},
		"that label, under a clinical threshold": {ownCutOff, 0.1, ""},
		"a file whose rounding makes another model of it": {func(b *onnx.Builder, x string) {
			lost := b.Op("Sub", []string{b.Op("Add", []string{x, number(b, 1<<40)}), number(b, 1<<40)})
			risk(b, b.Op("Sub", []string{x, b.Op("Add", []string{lost, lost})}))
		}, 0, "differs from yours"},
		"a straight line that seldom leaves 0 to 1": {func(b *onnx.Builder, x string) {
			logit(b, b.Op("Add", []string{b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor([]float32{0.1}, 1, 1))}), number(b, 0.55)}))
		}, 0, ""},
	} {
		spec, b := defaultTerms(64, "x"), onnx.NewBuilder()
		spec.Targets[0].Threshold = c.threshold
		c.build(b, b.Input("x", onnx.DataType_FLOAT, 1))
		labelled := patients(spec, rand.New(rand.NewPCG(1, 2)))
		for _, sample := range []*records.Set{labelled, {Schema: labelled.Schema, Features: labelled.Features}} {
			r := must(try(t, spec, b.Model().Bytes(), sample, nil))
			if (r.FarOff == nil) != (c.says == "") || (r.FarOff != nil && !strings.Contains(r.FarOff.Error(), c.says)) {
				t.Errorf("%s: got %v, want %q", name, r.FarOff, c.says)
			}
			if want := exactOf(labelled.Labels, lists.Convert[float64](labelled.Features)).AUROC; sample == labelled && math.Abs(r.Exact["auroc"]-want) > 1e-5 {
				t.Errorf("%s: the exact AUROC is given as %v, and is %v", name, r.Exact["auroc"], want)
			}
		}
	}
}

func TestWithoutARuntimeTheIntegerModelGivesTheBins(t *testing.T) {
	spec, b := defaultTerms(64, "x"), onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	sample := patients(spec, rand.New(rand.NewPCG(1, 2)))
	want := must(try(t, spec, b.Model().Bytes(), sample, nil)).Bins.Edges
	t.Setenv(ort.PathVariable, "nowhere")
	t.Setenv(PythonVariable, "nowhere")
	got, err := try(t, spec, b.Model().Bytes(), sample, nil)
	if err != nil || got.Exact != nil || got.Agreement != nil || len(got.Warnings) != 1 || !slices.EqualFunc(got.Bins.GetEdges(), want, func(a, b float32) bool { return max(a/b, b/a) < 1.3 }) {
		t.Errorf("got %v and the edges %v, want them near %v", err, got.Bins.GetEdges(), want)
	}
}

// So it is on macOS and Windows. Max keeps this model from being proved, and its risks are all close together.
func TestWithoutASandboxPythonRunsTheTrial(t *testing.T) {
	spec, b := defaultTerms(64, "x"), onnx.NewBuilder()
	x := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{0.01}))})
	risk := b.Op("Sigmoid", []string{b.Op("Add", []string{x, b.Op("Max", []string{b.Op("Mul", []string{x, x})})})})
	flagged := b.Op("Greater", []string{risk, b.Constant(onnx.NewTensor([]float32{0.5}))})
	b.Output(b.Op("Cast", []string{flagged}, onnx.Int("to", int64(onnx.DataType_INT64))), onnx.DataType_INT64, 1)
	b.Output(risk, onnx.DataType_FLOAT, 1)
	sample := patients(spec, rand.New(rand.NewPCG(1, 2)))
	want := must(try(t, spec, b.Model().Bytes(), sample, nil))

	t.Setenv(ort.PathVariable, "nowhere")
	t.Setenv(PythonVariable, filepath.Join(must(ort.ModuleRoot()), ".cache/venv/bin/python"))
	if got := must(try(t, spec, b.Model().Bytes(), sample, nil)); !proto.Equal(got.Bins, want.Bins) || !reflect.DeepEqual(got.Metrics, want.Metrics) {
		t.Errorf("Python gave an AUROC of %v in %v, and the sandbox %v in %v", *got.Metrics.AUROC, got.Bins, *want.Metrics.AUROC, want.Bins)
	}
	t.Setenv(PythonVariable, "nowhere")
	if got, err := try(t, spec, b.Model().Bytes(), sample, nil); !errors.Is(err, ErrNoRuntime) || got.Bins != nil {
		t.Errorf("with no Python either, got %v and the bins %v", err, got.Bins)
	}
}

// The numbers are from scikit-learn.
func TestExactFigures(t *testing.T) {
	got := exactOf([]int{0, 1, 0, 1, 1}, []float64{0.1, 0.4, 0.4, 0.8, 0.2})
	if math.Abs(got.AUROC-0.75)+math.Abs(got.AveragePrecision-29.0/36)+math.Abs(*got.Brier-0.242) > 1e-12 {
		t.Errorf("got %+v, with a Brier score of %v", got, *got.Brier)
	}
}

// Few records in few bins make the worst case likely, so a bound that is too small or far too large shows.
func TestWhatBinsCouldHideIsATightBound(t *testing.T) {
	rng, spec := rand.New(rand.NewPCG(3, 4)), &wire.Target{Classes: make([]string, 2), Bins: 4, Threshold: 0.5}
	var nearest [2]float64
	for range 5000 {
		labels, own := []int{0, 1, rng.IntN(2)}, answers{classes: make([]int, 3)}
		for range labels {
			own.risks = append(own.risks, rng.Float32())
		}
		bins := binfit.Fit(target.Tables([]*wire.Target{spec})[0], false, []float32{rng.Float32(), rng.Float32()})
		_, got, err := score(must(form.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, bins)), labels, own)
		exact, hidden := exactOf(labels, lists.Convert[float64](own.risks)), must(got, err).BinsCouldHide
		gaps := [2]float64{math.Abs(*got.AUROC - exact.AUROC), math.Abs(*got.Brier - *exact.Brier)}
		for i, bound := range [2]float64{hidden["auroc"], hidden["brier"]} {
			if gaps[i] > bound+1e-12 {
				t.Fatalf("%v with the labels %v in %v: the gaps are %v, and the bounds %+v", own.risks, labels, bins, gaps, hidden)
			}
			nearest[i] = max(nearest[i], gaps[i]/(bound+1e-12))
		}
	}
	if min(nearest[0], nearest[1]) < 0.9 {
		t.Errorf("the gaps reached only %v of their bounds", nearest)
	}
}

// score returns what would be published of some answers: each table, and the figures of the whole.
func score(layout counts.Layout, rows []int, a answers) (metrics.Tables, *metrics.Metrics, error) {
	counted, err := layout.Count(rows, a.classes, a.risks)
	if err != nil {
		return nil, nil, err
	}
	return figuresOf(layout, counted)
}
