//go:build linux && cgo

package trial

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func termsOfOneFeature(threshold float32) *wire.ChallengeSpec {
	return must((&challenge.File{
		Name: "trial", OrganiserKey: "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
		Features: []string{"x"}, Label: "died", Classes: []string{"no", "yes"}, Noise: challenge.NoNoise(), Threshold: threshold,
		Inference: challenge.InferenceProvable, Bins: new(uint32(128)),
	}).Spec())
}

// A public sample must hold no real patient, and shuffling each column is the usual way to make one.
func TestARawLogitIsStoppedEvenIfTheSamplesLabelsSayNothing(t *testing.T) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	b.Output(b.Op("Identity", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	sent := 0
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 2))
		sample := patients(spec, rng)
		rng.Shuffle(sample.Len(), func(i, j int) { sample.Labels[i], sample.Labels[j] = sample.Labels[j], sample.Labels[i] })
		if must(try(t, spec, b.Model().Bytes(), sample, nil)).FarOff == nil {
			sent++
		}
	}
	if sent > 0 {
		t.Errorf("a raw logit passes on %d of 20 samples", sent)
	}
}

// Two votes in a hundred are a risk of 0.02, which is not above 0.02: neither in scikit-learn nor in ONNX Runtime.
func TestAForestsVotesOnTheThresholdAreNotAboveIt(t *testing.T) {
	spec, b := termsOfOneFeature(0.02), onnx.NewBuilder()
	var trees []onnx.Tree
	sample := &records.Set{Schema: challenge.Schema(spec)}
	for i := range 100 { // a record gets as many votes as its feature says
		trees = append(trees, onnx.Tree{{Threshold: float32(i) + 0.5, Left: 1, Right: 2}, {Weights: []float32{0}}, {Weights: []float32{0.01}}})
		sample.Features = append(sample.Features, float32(i%5))
	}
	label, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), trees, 2, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(scores, onnx.DataType_FLOAT, 2)
	if r := must(try(t, spec, b.Model().Bytes(), sample, nil)); r.Agreement != nil && *r.Agreement < 1 {
		t.Errorf("the integer model gives the file's class to %.0f%% of the records", 100**r.Agreement)
	}
}

// Each leaf gives both classes their shares, so the two scores add up to 1, and the second is the risk.
func TestTwoSumsOfLeavesThatAddUpToOneAreNotProvedAsLogits(t *testing.T) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	tree := onnx.Tree{{Threshold: 0, Left: 1, Right: 2}, {Weights: []float32{0.875, 0.125}}, {Weights: []float32{0.25, 0.75}}}
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), []onnx.Tree{tree}, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	sample := patients(spec, rand.New(rand.NewPCG(1, 2)))
	r := must(try(t, spec, b.Model().Bytes(), sample, nil))
	if r.FarOff == nil && math.Abs(*r.Metrics.Brier-r.Exact["brier"]) > 0.001 {
		t.Errorf("the Brier score would be published as %.4f, and the file's is %.4f; the warnings are %q", *r.Metrics.Brier, r.Exact["brier"], r.Warnings)
	}
	if r.BinAgreement != nil && *r.BinAgreement < 1 {
		t.Errorf("the integer model gives the file's bin to %.0f%% of the records", 100**r.BinAgreement)
	}
}

// The feature is so small that the default scale rounds most of it away.
func TestTheCheckOfAModelThatIsNotProvedShowsWhatRoundingCosts(t *testing.T) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	sample := patients(spec, rand.New(rand.NewPCG(1, 2)))
	want := exactOf(sample.Labels, lists.Convert[float64](sample.Features)).AUROC
	for i := range sample.Features {
		sample.Features[i] /= 10_000
	}
	logit := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{10_000}))})
	b.Output(b.Op("Max", []string{b.Op("Sigmoid", []string{logit})}), onnx.DataType_FLOAT, 1) // Max is not proved
	r := must(try(t, spec, b.Model().Bytes(), sample, nil))
	if math.Abs(*r.Metrics.AUROC-want) > 0.01 && r.FarOff == nil && len(r.Warnings) == 0 {
		t.Errorf("AUROC is %.3f. With no warning it would be published as %.3f, and the exact figure is given as %.3f", want, *r.Metrics.AUROC, r.Exact["auroc"])
	}
	if math.Abs(r.Exact["auroc"]-want) > 1e-5 {
		t.Errorf("the exact AUROC is given as %v, and is %v", r.Exact["auroc"], want)
	}
	for _, labels := range [][]int{sample.Labels, nil} {
		sample.Labels = labels
		if r := must(try(t, spec, b.Model().Bytes(), sample, nil)); r.FarOff == nil || !strings.Contains(r.FarOff.Error(), "scales") {
			t.Errorf("with %d labels, got %v", len(labels), r.FarOff)
		}
	}
}

func TestAModelThatAnswersNoRecordIsStoppedWithOrWithoutASample(t *testing.T) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	zero := b.Op("Sub", []string{x, x})
	b.Output(b.Op("Div", []string{zero, zero}), onnx.DataType_FLOAT, 1)
	for _, sample := range []*records.Set{patients(spec, rand.New(rand.NewPCG(1, 2))), nil} {
		if r, _ := try(t, spec, b.Model().Bytes(), sample, nil); r.FarOff == nil || !strings.Contains(r.FarOff.Error(), "gave an error or NaN on") {
			t.Errorf("got %v", r.FarOff)
		}
	}
}

func TestBinsAreFineWhereRisksCrowdUnderTheirCeiling(t *testing.T) {
	requireFineUnderTheCeiling(t, termsOfOneFeature(0), 600, 1)
	requireFineUnderTheCeiling(t, termsOfOneFeature(0), 600, -1)
}

// requireFineUnderTheCeiling tries a model whose feature is a length with a long tail,
// and the shortest are the likeliest, so its risks crowd under the one that it gives to 0. The length is multiplied by sign.
func requireFineUnderTheCeiling(t *testing.T, spec *wire.ChallengeSpec, inSample int, sign float32) {
	b := onnx.NewBuilder()
	logit := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{-0.05 * sign}))})
	b.Output(b.Op("Sigmoid", []string{b.Op("Sub", []string{logit, b.Constant(onnx.NewTensor([]float32{1}))})}), onnx.DataType_FLOAT, 1)
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func(count int) *records.Set {
		set := &records.Set{Schema: challenge.Schema(spec)}
		for range count {
			x := min(math.Round(100*math.Exp(1+1.7*rng.NormFloat64()))/100, 500)
			set.Features, set.Labels = append(set.Features, sign*float32(x)), append(set.Labels, int(one(rng.Float64() < 1/(1+12*x))))
		}
		return set
	}
	tried := must(try(t, spec, b.Model().Bytes(), draw(inSample), nil))
	if tried.FarOff != nil {
		t.Fatal(tried.FarOff)
	}
	requireNear(t, must(try(t, spec, b.Model().Bytes(), draw(20_000), tried.Bins)))
}

func TestAModelWhoseBinsAreWaivedCanBeTriedOnALabelledSample(t *testing.T) {
	spec, b := termsOfOneFeature(0), onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	r := must(try(t, spec, b.Model().Bytes(), patients(spec, rand.New(rand.NewPCG(1, 2))), binning.Waived()))
	if r.FarOff != nil || r.Metrics.AUROC != nil || r.Metrics.Named("accuracy") == nil {
		t.Errorf("got %v and %+v", r.FarOff, r.Metrics)
	}
}
