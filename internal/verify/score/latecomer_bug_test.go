package score_test

import (
	"reflect"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// "A score, once shown, never changes." Hospitals that enrol after it was published were never absent from it.
func TestALatecomerDoesNotChangeWhatAnOldScoreSaysOfItsProof(t *testing.T) {
	if bugtest.StillOpen(t, "W15") {
		return
	}
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 1, 8000
	c.Launch(spec, []uint64{50_000, 50_000, 50_000, 50_000, 50_000}, "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "a", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 1 << 20}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	reports := new(wire.Vouch)
	for seat := range uint32(5) {
		reports.Reports = append(reports.Reports, lt.MadeUp(1, seat, ""))
	}
	c.Accept(c.Vouches(c.Quorum(), reports)...)
	decryption := &wire.Decryption{Tally: 1, Counts: []uint64{180_000, 20_000, 10_000, 40_000}, ShareSet: wire.Hash(nil), Sharing: 1}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryption}})...)

	// This is what a receipt's last step, a board and a page all do.
	read := func() *score.Score {
		return lt.Must(score.Of(spec, lt.Must(c.View().Panel(ledger.TestPanel("sepsis"))), lt.Must(ledger.RowOf(c.Tally(1)))))
	}
	before := read()
	for seat := uint32(5); seat < 10; seat++ {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		c.Accept(c.Enrol(lt.HospitalName(seat), "sepsis", 50_000, 0))
	}
	if after := read(); after.Proof != before.Proof || !reflect.DeepEqual(after.CouldMove, before.CouldMove) {
		t.Errorf("the score said:\n%s\nand now it says:\n%s", before.Proof.Words, after.Proof.Words)
	}
}
