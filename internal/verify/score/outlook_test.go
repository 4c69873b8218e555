package score_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A stride is rounded up, so the worst sizes are just over a multiple of the sample.
func TestTheDefaultSampleLetsUnderThreeInAThousandThrough(t *testing.T) {
	for _, rareShare := range []float64{0, 0.001, 0.02, 0.5} {
		spec := defaultTerms(t, rareShare)
		for multiple := range uint64(600) {
			records := uint64(float64(multiple*uint64(challenge.DefaultProofSample/2))/(1-rareShare)) + 1
			if share := score.OutlookOf(spec, records, nil).Misreported; share >= 0.003 {
				t.Fatalf("of %d records with a rare share of %v, %.4f could be misreported", records, rareShare, share)
			}
		}
	}
}

// A colour network on 100,000 images had room in a report for about 1,900 of them.
func TestAWideNetworkGetsTheWholeSample(t *testing.T) {
	if bugtest.StillOpen(t, "Q47") {
		return
	}
	const records = 100_000
	spec := defaultTerms(t, 0)
	for name, due := range map[string]*wire.Sampling{"score": form.SamplingFor(spec, records, uint64(spec.ProofSample)), "final": {Stride: 1, RareStride: 1}} {
		tally := &wire.Tally{Sampling: due, Proof: &wire.ProofDue{MostRecords: 1900}}
		if got := form.SamplingOfSeat(spec, tally, records); got.Stride != due.Stride {
			t.Errorf("a %s proves one record in %d, and not one in %d", name, got.Stride, due.Stride)
		}
	}
}

func defaultTerms(t *testing.T, rareShare float64) *wire.ChallengeSpec {
	text := `name = "sepsis"
title = "Sepsis"
features = ["age"]
label = "outcome"
classes = ["no", "yes"]
noise = "off"
default_scale = { decimals = 0, max = 120 }
organiser_key = "` + strings.Repeat("00", 32) + "\"\n"
	if rareShare > 0 {
		text += fmt.Sprintf("rare_classes = [\"yes\"]\nrare_share = %v\n", rareShare)
	}
	path := filepath.Join(t.TempDir(), "challenge.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	spec, err := challenge.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestTheOutlookGivesTheSampleThatIsDrawn(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 0)}, Inference: wire.Inference_INFERENCE_REQUIRED, ProofSample: 14000}
	for records, want := range map[uint64]string{0: "about 14,000 records", 3000: "exactly", 15200: "about 7,600 records"} {
		if words := score.OutlookOf(spec, records, nil).Words; !strings.Contains(words, want) {
			t.Errorf("of %d records: %s", records, words)
		}
	}
}
