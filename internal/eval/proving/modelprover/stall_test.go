package modelprover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A sampled proof also goes through every record that is not sampled. The hospital has two cores without AVX2, and only sits out its slots.
func TestTheLedgerWaitsForASampledProofOnMillionsOfRecords(t *testing.T) {
	const slowness, cores, records = 14, 2, ledger.MaxProvedRecords
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.MaxProofCost, spec.ProofSample, spec.Lanes = wire.Inference_INFERENCE_REQUIRED, form.MaxProofCost, 14_000, 0
	spec.Scales, spec.Targets = []*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, nil
	for _, label := range []string{"a", "b"} {
		classes := target.Numbered(64, 0)
		classes.Label, spec.Targets = label, append(spec.Targets, classes)
	}
	due, workOn := modelprover.OnOneFeature(t, spec)
	sitOut(t, c, spec, due, func(s *wire.Sampling) time.Duration { return slowness * workOn(records, s).On(cores) })
}

// Its weights cost a proof little, and every record that is not sampled a great deal. The hospital has one core.
func TestTheLedgerWaitsForAWideNetworkOnMillionsOfRecords(t *testing.T) {
	sitOutAWideNetwork(t, 1.2)
}

// Without vector instructions, a network was measured at six times its stated cost.
func TestTheLedgerWaitsForAWideNetworkOnACoreWithoutVectorInstructions(t *testing.T) {
	if bugtest.StillOpen(t, "P250") {
		return
	}
	sitOutAWideNetwork(t, 6)
}

func sitOutAWideNetwork(t *testing.T, slowness float64) {
	const width = 2500
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.MaxProofCost, spec.ProofSample, spec.MaxModelBytes = wire.Inference_INFERENCE_REQUIRED, form.MaxProofCost, form.MinProofSample, 16<<20
	spec.Scales = []*wire.Scale{{Low: -1000, High: 1000, Decimals: 3}}
	plain := must(prepare.InBins(spec, forestOfOneFeature(1, 2), nil))
	m := must(stepmodel.Parse(plain.File, intmodel.MaxSize))
	m.Integer.Layers = slices.Insert(m.Integer.Layers, len(m.Integer.Layers)-1,
		intmodel.Layer{Units: make([]intmodel.Unit, width)}, intmodel.Layer{Units: slices.Repeat([]intmodel.Unit{sumOf(width)}, width)})
	wide := must(admission.Admit(spec, m.Bytes(), plain.Bins)).Proved
	sitOut(t, c, spec, wide.Due, func(s *wire.Sampling) time.Duration {
		return time.Duration(slowness * float64(must(modelprover.WorkOf(wide, ledger.MaxProvedRecords, s)).Total()))
	})
}

// sitOut has the largest hospital that there can be say that it is working, for as long as its slots take.
func sitOut(t *testing.T, c *lt.Consortium, spec *wire.ChallengeSpec, due *wire.ProofDue, slotsFor func(*wire.Sampling) time.Duration) {
	const records = ledger.MaxProvedRecords
	c.Launch(spec, []uint64{records, records / 8, records / 8, records / 8, records / 8}, "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "model", ledger.Day(c.At.TimeMs)), Proof: due}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	slots := slotsFor(form.SamplingOfSeat(spec, lt.Must(c.View().Tally(1)), records))
	for waited := time.Duration(0); waited < slots; waited += time.Second / 2 {
		c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h0"))
		if ledger.Stalled(lt.Must(c.View().Hospital("h0")).Duties[0], spec, c.Faulty()) {
			t.Fatalf("it is stalled after %v, and its slots take %v", waited, slots)
		}
	}
}
