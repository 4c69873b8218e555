package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPairBringsOnlyTheBinsThatEveryPairHas(t *testing.T) {
	spec := lt.New(4).Spec("sepsis")
	with := func(classes, bins int, edit func(*wire.Bins)) error {
		spec.Targets = []*wire.Target{target.Numbered(classes, bins)}
		given := binning.OfPair(max(bins, 1))
		edit(given)
		return ledger.CheckBins(spec, given)
	}
	same := func(*wire.Bins) {}
	for _, bins := range []int{4, 32, 128} {
		if err := with(2, bins, same); err != nil {
			t.Errorf("%d bins: %v", bins, err)
		}
	}
	for name, err := range map[string]error{
		"no bins": with(2, 0, same), "two bins": with(2, 2, same), "three classes": with(3, 0, same),
		"no cuts":            with(2, 8, func(b *wire.Bins) { b.Cuts = nil }),
		"a bin to hide some": with(2, 8, func(b *wire.Bins) { b.Cuts[3] = 2 }),
		"edges":              with(2, 4, func(b *wire.Bins) { b.Edges, b.Risks = []float32{0.2, 0.5, 0.7}, []float32{0.1, 0.3, 0.6, 0.8} }),
	} {
		if err == nil {
			t.Errorf("a pair with %s is taken", name)
		}
	}
}

// P661: a pair is proved, so it took the place of an unproved best for good. That model then fell off the board when a hospital stayed away.
func TestAPairIsNeverItsTeamsBest(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Targets[0].Bins = 4
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 2_000_000
	c.Pass(lt.ChallengeMotion(spec))
	for seat := range uint32(5) {
		name := lt.HospitalName(seat)
		c.Pass(c.HospitalMotion(name))
		enrol := c.Enrolment(name, spec.Name, 10, 0)
		e := &wire.Enrolment{Key: c.Key(name).Public(), Commitment: enrol.Commitment, Records: 10}
		set := lt.Must(proving.NewTestSet(t.Context(), c.Trust.ID, spec, e, make([]int32, 10), []int{0, 1, 0, 1, 0, 1, 0, 1, 0, 1}, [32]byte{}, 1))
		enrol.FeatureCommitments = set.FeatureCommitments()
		c.Accept(c.Entry(name, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}))
	}
	c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
	model := c.Pretend("ada", spec.Name, "unproved")

	pair := c.Key("ada").Sign(c.Trust.ID, &wire.Submission{Challenge: spec.Name, Model: wire.Hash(nil), Bins: binning.OfPair(4), Day: ledger.Day(c.At.TimeMs)})
	offer := &wire.OfferRef{Submission: pair, Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Accept(c.Vouches(c.Quorum(), madeUpReports(model+1, 5))...)
	c.PretendToPublish(model + 1)
	if bests := lt.Must(c.View().Team(c.Key("ada").Public())).Bests; len(bests) != 1 || bests[0].Tally != model {
		t.Errorf("the team's best is %v", bests)
	}
}
