package ledger_test

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In both tests one liar is replaced by another, so there is never more than f = 1 at a time.

// The seal's count of such reports widens the published bound, and the history's checker takes it for a hospital's lie.
func TestARetiredLiarAndItsSuccessorCannotSayThatAReportLacksItsCoin(t *testing.T) {
	s := newStage(5, func(spec *wire.ChallengeSpec) {
		requiresProofs(spec)
		spec.ProofSample = 100
	})
	number := saveProved(s.Consortium, "ada", "sepsis", "a", 100).Number
	lie, truth := lt.MadeUp(number, 0, ""), &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 0, "")}}
	lie.WithoutCoin = true
	s.Accept(s.Vouch(0, &wire.Vouch{Reports: []*wire.ReportRef{lie}}), s.Vouch(1, truth))
	s.Change(s.Replacement(0, 4))
	s.Accept(s.Vouch(4, &wire.Vouch{Reports: []*wire.ReportRef{lie}}))
	s.report(number, firstSeats(5)...)
	if seal := s.Tally(number).Seal; seal == nil || seal.WithoutCoin != 0 {
		t.Errorf("it is not sealed, or the seal counts %d without a coin", seal.GetWithoutCoin())
	}
}

// The liars propose every block, and leave the hospital's report out of each.
func TestARetiredLiarAndItsSuccessorCannotEndTheWaitForAnOverrun(t *testing.T) {
	s := newStage(10, nil)
	first := s.save("bob")
	s.report(first, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(first)) // which leaves two cells
	s.PretendToPublish(first)
	s.Accept(s.Working("h9"))
	s.serve(nil, firstSeats(10)...)
	number := s.save("ada")
	s.report(number, firstSeats(9)...)
	s.claimAt(number, 9)

	change := s.Replacement(0, 4)
	s.Accept(lt.Each(s.Quorum(), func(m uint32) []byte { return s.Approve(m, lt.ChangeMotion(change)) })...)
	s.Reshare()
	for range 130 {
		s.BlockAt(s.At.TimeMs+500, 0, s.Working("h9"))
	}
	s.BlockAt(s.At.TimeMs+500, 0, lt.Each(s.Quorum(), func(m uint32) []byte { return s.HandOver(m, change) })...)
	if s.Tally(number).Seal != nil {
		t.Fatal("one liar has ended the wait")
	}
	s.BlockAt(s.At.TimeMs+500, 4)
	if s.At.Roster != 1 || s.Tally(number).Seal != nil {
		t.Fatalf("in roster %d, no honest member has had a block since the time ran out, and the wait has ended", s.At.Roster)
	}
	s.BlockAt(s.At.TimeMs+500, 1)
	if s.Tally(number).Seal == nil {
		t.Error("an honest member's block does not end the wait")
	}
}
