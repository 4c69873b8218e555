package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestASkipCountsOnlyInItsTurnAndFromAKeyThatMayAsk(t *testing.T) {
	c, id := lt.New(4), wire.Hash(nil)
	c.Launch(c.Spec("sepsis"), equalSets(5, 10), "ada")
	skip := func(author string, sequence uint64, subject *wire.Subject) []byte {
		return c.Entry(author, &wire.Entry{Sequence: sequence, Step: &wire.Entry_Skip{Skip: subject}})
	}
	first := skip("ada", 1, &wire.Subject{Id: id})
	c.Accept(first, skip(lt.Organiser, 1, &wire.Subject{Id: id, Organises: "sepsis"}))
	for flaw, entry := range map[string][]byte{
		"a replay":        first,
		"a gap":           skip("ada", 3, &wire.Subject{Id: id}),
		"no number":       skip("ada", 0, &wire.Subject{Id: id}),
		"no subject":      skip("ada", 1, new(wire.Subject)),
		"a stranger":      skip("eve", 1, &wire.Subject{Id: id, Organises: "sepsis"}),
		"the void number": skip("eve", ledger.NoSequence, &wire.Subject{Id: id}),
	} {
		if c.Block(entry).Verdicts[0] == nil {
			t.Errorf("%s counted", flaw)
		}
	}
	var flood [][]byte
	for sequence := range uint64(2000) {
		flood = append(flood, skip("ada", sequence+2, &wire.Subject{Id: id}))
	}
	if taken := len(c.Block(flood...).Block.Entries); taken < 1500 || taken*len(first) > 256<<10 {
		t.Errorf("a team had %d skips taken in a day", taken)
	}
}

// X1221
func TestAnApprovalJustAfterAnOutageHasItsWholeWeek(t *testing.T) {
	c, sixDaysMs := lt.New(4), (6 * 24 * time.Hour).Milliseconds()
	motion := c.HospitalMotion("new")
	c.ClockMs = c.At.TimeMs + sixDaysMs
	c.Accept(c.Approve(0, motion))
	for i, want := range []int{1, 1, 0} {
		c.BlockAt(c.At.TimeMs+sixDaysMs, c.NextProposer())
		if got := len(lt.Must(c.View().Ballot(ledger.MotionID(motion))).Approvals); got != want {
			t.Errorf("after %d days there are %d approvals", 6*i, got)
		}
	}
}

func TestSubmissionsThatAreSentTogetherAreSavedTogetherInTheirOrder(t *testing.T) {
	s := newStage(5, func(spec *wire.ChallengeSpec) { closesInAnHour(spec); spec.FinalPatienceMs = spec.StallMs })
	const second = 1_000_000
	signed := func(team string, follows uint64, signedUs int64) *wire.OfferRef {
		sent := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(fmt.Append(nil, signedUs)), Day: ledger.Day(s.At.TimeMs), Sequence: 1, Follows: follows, SignedUs: signedUs}
		return &wire.OfferRef{Submission: s.Key(team).Sign(s.Trust.ID, sent)}
	}
	save := func(offers ...*wire.OfferRef) (saved uint64) {
		before := s.agenda().Tallies
		s.Block(s.Vouches(s.Quorum(), &wire.Vouch{Offers: offers, ClockMs: s.At.TimeMs})...)
		return s.agenda().Tallies - before
	}
	latest := func() *wire.Entrant { return lt.Must(s.View().TeamNamed("ada")).Entrants[0] }

	var together []*wire.OfferRef
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(15) {
		together = append(together, signed("ada", 0, 100*second+int64(i)))
	}
	if saved := save(slices.Insert(together, 1, signed("bob", 0, 1))...); saved != 16 || s.Tally(2).Team != "bob" {
		t.Fatalf("%d were saved in one block, and the second is of %s", saved, s.Tally(2).Team)
	}
	if sent := lt.Must(form.SubmissionOf(s.Tally(latest().Latest))); sent.SignedUs != 100*second+14 {
		t.Errorf("the latest was signed at %d", sent.SignedUs)
	}
	for name, offer := range map[string]*wire.OfferRef{
		"one that was given up":             signed("ada", 0, 100*second-1),
		"one from a machine that runs fast": signed("ada", 0, 160*second),
		"one with no time":                  signed("ada", latest().Latest, 0),
	} {
		if save(offer) > 0 {
			t.Errorf("%s displaces the latest", name)
		}
	}
	if save(signed("ada", 0, 101*second)) != 1 || save(signed("ada", latest().Latest, 5*second)) != 1 {
		t.Error("a straggler, or a later one from a machine that runs slow, is refused")
	}
}
