package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// One team's models overrun everywhere, and only the half of the panel that claimed first ever finishes them.
// They stay claimed for good, so every later block meets them. Allocations stand in for work, since each look-up makes one.
func TestOpenClaimsCostABlockNoMoreThanThePanelIsWide(t *testing.T) {
	workOfABlock := func(hospitals uint32) float64 {
		s := newStage(int(hospitals), shortTimers)
		for range ledger.DailyQuota {
			number := s.save("ada")
			s.claimAt(number, firstSeats(hospitals)...)
			s.report(number, firstSeats(hospitals/2)...)
		}
		s.wait(time.Minute, s.isAtRest, firstSeats(hospitals)...)
		if !s.isAtRest() || s.sealed(1)() {
			t.Fatalf("among %d hospitals, a timer still runs or a model was sealed", hospitals)
		}
		return testing.AllocsPerRun(1, func() { s.Block() })
	}
	if narrow, wide := workOfABlock(25), workOfABlock(100); wide > 6*narrow {
		t.Errorf("an empty block makes %.0f allocations with 25 hospitals, and %.0f with 100", narrow, wide)
	}
}

// Every hospital is honest. Each of 550 teams sends one model that fails at one of them, while that is away.
func TestOver500TeamsWithFailingModelsHoldUpNoOthersSecondScore(t *testing.T) {
	s := newStage(10, shortLeases)
	for batch := range 11 {
		var invitations [][]byte
		offers := &wire.Vouch{ClockMs: s.At.TimeMs}
		for i := range 50 {
			team := fmt.Sprint("team", 50*batch+i)
			invitations = append(invitations, s.Invite("sepsis", team))
			offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: s.Submission(team, "sepsis", team, ledger.Day(s.At.TimeMs))})
		}
		s.Accept(invitations...)
		s.Accept(s.Vouches(s.Quorum(), offers)...)
		s.serve(nil, firstSeats(9)...)
		s.wait(time.Minute, s.sealed(uint64(50*batch+50)))
	}
	sound := s.save("bob")
	s.serve(nil, firstSeats(9)...)

	s.Accept(s.Working("h9"))
	for range 200 {
		duty := ledger.DutyOn(lt.Must(s.View().Hospital("h9")), "sepsis/test")
		var due []uint64
		for _, number := range duty.Owed {
			if !ledger.Overruns(duty, number) {
				due = append(due, number)
			}
		}
		if len(due) == 0 && s.isAtRest() {
			break
		}
		if again := s.status(sound).RescoredAs; again != 0 {
			s.report(again, firstSeats(10)...)
			break
		}
		countReports(s.Consortium, firstSeats(9), due...)
		for some := range slices.Chunk(due, ledger.MaxClaims) {
			s.claim(9, some...)
		}
	}
	if again := s.status(sound).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 10 {
		t.Errorf("every hospital is back, and a sound model has no second score behind %d that are collecting", len(lt.Must(s.View().Agenda()).Collecting))
	}
}
