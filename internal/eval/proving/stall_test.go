package proving_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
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
	spec.Inference, spec.MaxProofCost, spec.ProofSample, spec.Lanes = wire.Inference_INFERENCE_REQUIRED, ledger.MaxProofCost, 14_000, 0
	spec.Scales, spec.Targets = []*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, nil
	for _, label := range []string{"a", "b"} {
		classes := target.Numbered(64, 0)
		classes.Label, spec.Targets = label, append(spec.Targets, classes)
	}
	c.Launch(spec, []uint64{records, records / 8, records / 8, records / 8, records / 8}, "ada")

	due, workOn := proving.OnOneFeature(t, spec)
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "model", ledger.Day(c.At.TimeMs)), Proof: due}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	work := workOn(records, ledger.SamplingOfSeat(spec, lt.Must(c.View().Tally(1)), records))
	slots := slowness * work.On(cores)
	for waited := time.Duration(0); waited < slots; waited += time.Second / 2 {
		c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h0"))
		if ledger.Stalled(lt.Must(c.View().Hospital("h0")).Duties[0], spec, c.Faulty()) {
			t.Fatalf("it is stalled after %v, and its slots take %v", waited, slots)
		}
	}
}
