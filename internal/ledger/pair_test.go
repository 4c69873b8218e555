package ledger_test

import (
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func pairOfBins(edges ...float32) *wire.Bins {
	bins := binning.Between(edges...)
	bins.Pair, bins.Second = true, binning.Between(edges...)
	return bins
}

func TestAPairBringsBinsForEachOfItsModels(t *testing.T) {
	spec := lt.New(4).Spec("sepsis")
	with := func(only *wire.Target, edit func(*wire.Bins)) error {
		spec.Targets = []*wire.Target{only}
		given := pairOfBins(0.2, 0.5, 0.7)
		edit(given)
		return form.CheckBins(spec, given)
	}
	four, same := target.Numbered(2, 4), func(*wire.Bins) {}
	waived := func(b *wire.Bins) { b.Edges, b.Risks, b.Second = nil, nil, binning.Waived() }
	if err := errors.Join(with(four, same), with(target.Numbered(2, 128), waived), with(target.Numbered(21, 0), waived)); err != nil {
		t.Error(err)
	}
	for name, err := range map[string]error{
		"too many classes":   with(target.Numbered(22, 0), waived),
		"only a time":        with(&wire.Target{Event: "died", Grid: []float32{1, 2}, Bins: 4}, same),
		"too few bins":       with(target.Numbered(2, 8), same),
		"no second bins":     with(four, func(b *wire.Bins) { b.Second = nil }),
		"a false second bin": with(four, func(b *wire.Bins) { b.Second.Risks[0] = 0.9 }),
		"a third model":      with(four, func(b *wire.Bins) { b.Second = pairOfBins(0.2, 0.5, 0.7) }),
		"bins for the final": with(four, func(b *wire.Bins) { b.Final = binning.Waived() }),
		"no flag":            with(four, func(b *wire.Bins) { b.Pair = false }),
	} {
		if err == nil {
			t.Errorf("a pair with %s is taken", name)
		}
	}
}

// Terms without a loss set no limit for sums, and a hospital can enrol after a pair was saved.
func TestTheLargestSetCanReportOnAPair(t *testing.T) {
	spec := lt.New(4).Spec("sepsis")
	spec.Targets[0].Bins = 32
	for _, study := range []bool{false, true} {
		spec.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 3, ScoresPerTeam: 5, Study: study}
		if err := form.PairLayout(spec).Admits(ledger.MaxRecords); err != nil {
			t.Error(err)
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
		set := lt.Must(modelprover.NewTestSet(t.Context(), nil, c.Trust.ID, spec, e, make([]int32, 10), []int{0, 1, 0, 1, 0, 1, 0, 1, 0, 1}, [32]byte{}, 1))
		enrol.FeatureCommitments = set.FeatureCommitments()
		c.Accept(c.Entry(name, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}))
	}
	c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
	model := c.Pretend("ada", spec.Name, "unproved")

	pair := c.Key("ada").Sign(c.Trust.ID, &wire.Submission{Challenge: spec.Name, Model: wire.Hash(nil), Bins: pairOfBins(0.2, 0.5, 0.7), Day: ledger.Day(c.At.TimeMs)})
	offer := &wire.OfferRef{Submission: pair, Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Accept(c.Vouches(c.Quorum(), madeUpReports(model+1, 5))...)
	c.PretendToPublish(model + 1)
	if bests := state.Contenders.Get(c.View(), form.TestPanel(spec.Name)+"/ada").GetBests(); len(bests) != 1 || bests[0].Best.Tally != model {
		t.Errorf("the team's best is %v", bests)
	}
}
