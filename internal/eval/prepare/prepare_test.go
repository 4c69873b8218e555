package prepare_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func terms() (*wire.ChallengeSpec, *records.Set) {
	spec := &wire.ChallengeSpec{
		Features: []string{"x"}, Scales: []*wire.Scale{{Decimals: 2, High: 10_000}}, Targets: []*wire.Target{target.Numbered(2, 64)},
		Inference: wire.Inference_INFERENCE_REQUIRED, MaxProofCost: form.MaxProofCost,
	}
	spec.Targets[0].FinalBins = 128
	sample, rng := &records.Set{Schema: challenge.Schema(spec)}, rand.New(rand.NewPCG(1, 2))
	for range 500 {
		sample.Features = append(sample.Features, 100*rng.Float32())
	}
	return spec, sample
}

func regression(slope float32) []byte {
	b := onnx.NewBuilder()
	logit := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{slope}))})
	b.Output(b.Op("Sigmoid", []string{b.Op("Sub", []string{logit, b.Constant(onnx.NewTensor([]float32{60 * slope}))})}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// The steepest has risks of 0 or 1 for most records, which only its cuts tell apart.
func TestAModelsOwnBinsComeBackAsTheyAreAndAnothersGetItsCuts(t *testing.T) {
	spec, sample := terms()
	other := lt.Must(prepare.Convert(spec, regression(0.0123)))
	for _, slope := range []float32{1e-4, 0.1, 30} {
		m := lt.Must(prepare.Convert(spec, regression(slope)))
		bins, kept := lt.Must(m.FitOn(sample, nil, nil)), lt.Must(prepare.Convert(spec, m.File))
		if err := form.CheckBins(spec, bins); err != nil || len(slices.Compact(slices.Clone(bins.Cuts))) != 63 {
			t.Fatalf("at a slope of %v, the cuts are %v: %v", slope, bins.Cuts, err)
		}
		if slices.ContainsFunc(bins.Risks[1:], func(risk float32) bool { return risk < 0x1p-126 }) {
			t.Errorf("a processor may read some of these risks as 0: %v", bins.Risks)
		}
		if again := lt.Must(kept.Complete(bins)); !proto.Equal(again, bins) || !bytes.Equal(kept.File, m.File) {
			t.Errorf("at a slope of %v, the kept model in its own bins is another submission", slope)
		}
		want := lt.Must(other.Complete(&wire.Bins{Edges: bins.Edges, Risks: bins.Risks, Tied: []uint32{3}}))
		if got := lt.Must(other.Complete(bins)); !slices.Equal(got.Cuts, want.Cuts) || form.CheckBins(spec, want) != nil || want.Tied != nil {
			t.Errorf("another model has the cuts %v, and from the edges alone %v", got.Cuts, want)
		}
	}
}

// A library's risks differ from the integer model's in their last bits, to either side.
func TestBinsThatAreFittedToALibrarysRisksKeepAForestsVotesApart(t *testing.T) {
	const trees = 30
	spec, _ := terms()
	var forest []onnx.Tree
	var risks []float32
	var features []int32
	for votes := range trees {
		forest = append(forest, onnx.Tree{{Threshold: float32(votes) + 0.5, Left: 1, Right: 2}, {Weights: []float32{0}}, {Weights: []float32{1.0 / trees}}})
		risks, features = append(risks, slices.Repeat([]float32{float32(votes) / trees * (1 + float32(votes%2*2-1)*1e-5)}, 300/(votes+1))...), append(features, int32(100*votes))
	}
	b := onnx.NewBuilder()
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), forest, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	m := lt.Must(prepare.Convert(spec, b.Model().Bytes()))
	bins := lt.Must(prepare.InBins(spec, m.File, m.Fit(m.SamplesOf(risks), nil))).Proved.Outcomes(features)
	if len(slices.Compact(slices.Clone(bins))) != trees {
		t.Errorf("the votes are in the bins %v", bins)
	}
}

func TestOnlyItsOwnFileStandsForASubmittedModel(t *testing.T) {
	spec, _ := terms()
	entry := lt.Must(prepare.InBins(spec, regression(1), binning.Waived()))
	for i, file := range [][]byte{regression(1), entry.File, regression(2), []byte("no model"), nil} {
		if got := quantize.Submitted(spec, wire.Hash(entry.File), file); bytes.Equal(got, entry.File) != (i < 2) {
			t.Errorf("file %d gives %d bytes", i, len(got))
		}
	}
}

// The model's risks are far too high for an outcome that one record in 100 has.
func TestASamplesLabelsDrawTheCutsOfARareOutcomeToTheTop(t *testing.T) {
	spec, sample := terms()
	m := lt.Must(prepare.Convert(spec, regression(0.1)))
	cutsInTopTwentieth := func() int {
		edges := lt.Must(m.FitOn(sample, nil, nil)).Edges
		below, _ := slices.BinarySearch(edges, 0.97)
		return len(edges) - below
	}
	without := cutsInTopTwentieth()
	sample.Labels = append(make([]int, 495), 1, 1, 1, 1, 1)
	if with := cutsInTopTwentieth(); with <= without {
		t.Errorf("there are %d cuts with labels, and %d without", with, without)
	}
}
