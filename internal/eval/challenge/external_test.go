package challenge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// external returns the settings of an external model whose sample has these lines.
func external(t *testing.T, sample string) string {
	path := filepath.Join(t.TempDir(), "sample.csv")
	if err := os.WriteFile(path, []byte("risk\n"+sample), 0o600); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("features = ['risk']\nsample = %q\nexternal_model.name = 'Acme'\n", path)
}

var someRisks = strings.Repeat("0.01\n0.05\n0.2\n0.7\n", 50)

func TestAnExternalModelsTermsComeBackFromTheirFile(t *testing.T) {
	spec, err := specWith(external(t, someRisks) + "external_model.sha256 = 'sha256:" + strings.Repeat("ab", 32) + "'\ncloses = 2100-01-01T00:00:00Z")
	if err != nil {
		t.Fatal(err)
	}
	var written File
	if err := toml.Unmarshal(FileOf(spec).Encode(), &written); err != nil {
		t.Fatal(err)
	}
	if again, err := written.Spec(); err != nil || !proto.Equal(again, spec) || form.HasFinal(spec) || spec.ProofSample != 0 {
		t.Errorf("%v gives %v, %v", spec, again, err)
	}
	for _, risk := range []float32{0.01, 0.05, 0.2, 0.7} {
		if !slices.Contains(spec.ExternalModel.Risks, risk) {
			t.Errorf("a model of four risks has no bin at %v, but %v", risk, spec.ExternalModel.Risks)
		}
	}
}

func TestAnExternalModelsTermsAreChecked(t *testing.T) {
	const versioned = "external_model.version = '2'\n"
	named := external(t, someRisks) + versioned
	for settings, want := range map[string]string{
		external(t, someRisks):                              "its version or its sha256",
		external(t, someRisks+"31\n") + versioned:           `row 201 (line 202), column "risk": the challenge's scale runs from 0 to 1`,
		external(t, "0.5\n") + versioned:                    "too few",
		"external_model.name = 'Acme'\n" + versioned:        "one feature",
		strings.Replace(named, "sample =", "#", 1):          "need a sample",
		named + "external_model.sha256 = 'abcd'":            "64 digits",
		named + "external_model.extraction_sha256 = 'z'":    "in hex",
		named + "external_model.edges = [0.5]":              "bins",
		named + "classes = ['a', 'b', 'c']":                 "two classes",
		named + "missing = true":                            "leave out",
		named + "inference = 'off'":                         "leave out",
		named + "proof_sample = 1000":                       "leave out",
		named + "scales.risk = { min = 0, max = 100 }":      "leave out",
		named + "closes = 2100-01-01T00:00:00Z\nfinal=true": "leave out",
		strings.Replace(named, "'2'", `"\u001b[2J"`, 1):     "plain text",
	} {
		if _, err := specWith(settings); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", settings, err, want)
		}
	}
}

func TestOnlyTheEnrolledRisksInTheTermsBinsAreAdmitted(t *testing.T) {
	spec, err := specWith(external(t, someRisks) + "external_model.version = '2'")
	if err != nil {
		t.Fatal(err)
	}
	file, bins := stepmodel.External(), form.ExternalBins(spec.ExternalModel)
	if hash := fmt.Sprintf("%x", wire.Hash(file)); hash != "fb73bdf8d5ad34a0d5a9e5c4f47e0b8c0359bc3a292c522a48aa8ebadd4a380b" {
		t.Errorf("stored receipts name another file than %s", hash)
	}
	if _, err := admission.Admit(spec, file, bins); err != nil {
		t.Fatal(err)
	}
	inverted, _ := stepmodel.Parse(file, 1000)
	inverted.Integer.Layers[0].Units[0].Weights[0] = -1
	shifted, flattering := proto.CloneOf(bins), proto.CloneOf(bins)
	shifted.Cuts[0]++
	flattering.Risks[0] /= 2
	for flaw, sent := range map[string]struct {
		file []byte
		bins *wire.Bins
	}{"another model": {inverted.Bytes(), bins}, "other cuts": {file, shifted}, "other risks": {file, flattering}, "no bins": {file, &wire.Bins{Cuts: bins.Cuts}}} {
		if _, err := admission.Admit(spec, sent.file, sent.bins); err == nil || !strings.Contains(err.Error(), `scores only "Acme"`) {
			t.Errorf("%s: got %v", flaw, err)
		}
	}
}

func TestRoundBinsFitAnySample(t *testing.T) {
	r := rand.New(rand.NewPCG(35, 1))
	for range 2000 {
		centre, spread, steps, risks := 20*r.Float64()-14, []float64{0, 0.1, 1, 3, 30}[r.IntN(5)], []float64{1, 10, 100, 1e6, 1e12}[r.IntN(5)], make([]float32, 200)
		for i := range risks {
			risks[i] = float32(math.Round(steps/(1+math.Exp(-centre-spread*r.NormFloat64()))) / steps)
		}
		slices.Sort(risks)
		most, terms := 2<<r.IntN(7), target.Numbered(2, 2)
		terms.Threshold = []float32{0, 0.003, 0.2, 0.123456, 0.995}[r.IntN(5)]
		bins := roundBins(risks, most, binning.Threshold(terms))
		terms.Bins = uint32(len(bins.Risks))
		if _, err := binning.New(terms, form.ExternalBins(&wire.ExternalModel{Edges: bins.Edges, Risks: bins.Risks})); err != nil || len(bins.Risks) > most || terms.Bins%2 != 0 {
			t.Fatalf("at most %d bins for %v are %v: %v", most, risks, bins, err)
		}
	}
}

func TestRoundBinsSuitPatientsWhoAreSickerThanTheSample(t *testing.T) {
	r, sample := rand.New(rand.NewPCG(35, 2)), make([]float32, 1000)
	draw := func(centre float64) float32 { return float32(1 / (1 + math.Exp(-centre-0.5*r.NormFloat64()))) }
	for i := range sample {
		sample[i] = draw(-4)
	}
	slices.Sort(sample)
	bins := roundBins(sample, 32, 0.5)
	var exact, binned float64
	for range 10_000 {
		risk := draw(-2.5)
		bin, _ := slices.BinarySearch(bins.Edges, risk)
		exact, binned = exact+float64(risk), binned+float64(bins.Risks[bin])
	}
	if math.Abs(binned/exact-1) > 0.02 {
		t.Errorf("%.0f outcomes are expected, and in the bins %.0f", exact, binned)
	}
}
