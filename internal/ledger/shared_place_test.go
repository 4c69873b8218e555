package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const ownStall, otherStall = 10 * time.Second, 120 * time.Second

// queueBehindAnotherChallenge has a tally in each of two challenges, on which all but the last hospital have reported.
func queueBehindAnotherChallenge(earlier ...string) (s *stage, long, queued uint64) {
	s = newStage(10, func(spec *wire.ChallengeSpec) { spec.StallMs, spec.SilenceMs = uint32(ownStall.Milliseconds()), 5000 })
	other := s.Spec("other")
	other.StallMs = uint32(otherStall.Milliseconds())
	s.Launch(other, equalSets(10, 100), "eve")
	for _, model := range append(earlier, "long") {
		long = s.Save("eve", "other", model)
		s.report(long, firstSeats(9)...)
	}
	queued = s.save("ada")
	s.report(queued, firstSeats(9)...)
	return s, long, queued
}

// F272. The last hospital takes 100 s over a model of another challenge, which allows that, and has one place for such runs.
func TestARunThatAnotherChallengeAllowsCostsNoHospitalItsPlaceInAScore(t *testing.T) {
	s, long, queued := queueBehindAnotherChallenge()
	s.wait(100*time.Second, nil, 9)
	s.report(long, 9)
	s.wait(ownStall/2, nil, 9)
	s.report(queued, 9)
	if cohort := s.Tally(queued).GetSeal().GetCohort(); len(cohort) != 10 {
		t.Errorf("the score that queued behind it covers %v", cohort)
	}

	s, _, queued = queueBehindAnotherChallenge()
	s.wait(otherStall+2*ownStall, s.sealed(queued), 9)
	if !s.sealed(queued)() {
		t.Error("a hospital that never ends that run holds the score for longer than both leases")
	}

	s, long, queued = queueBehindAnotherChallenge()
	for i := 0; !s.sealed(queued)(); i++ {
		if i == 10 {
			t.Fatal("a hospital holds the score with later work for the other challenge")
		}
		next := s.Save("eve", "other", string(rune('a'+i)))
		s.report(next, firstSeats(9)...)
		s.report(long, 9)
		long = next
		s.wait(ownStall, nil, 9)
	}

	s, _, queued = queueBehindAnotherChallenge()
	s.wait(ownStall*3/2, s.sealed(queued)) // its silence, and the wait for its return
	if !s.sealed(queued)() {
		t.Error("a hospital that is silent is waited for")
	}
}

func TestABacklogOfAnotherChallengesRunsCostsNoHospitalItsPlaceInAScore(t *testing.T) {
	if bugtest.StillOpen(t, "F272") {
		return
	}
	s, long, queued := queueBehindAnotherChallenge("earlier")
	for _, number := range []uint64{long - 1, long} {
		s.wait(100*time.Second, nil, 9)
		s.report(number, 9)
	}
	s.report(queued, 9)
	if cohort := s.Tally(queued).GetSeal().GetCohort(); len(cohort) != 10 {
		t.Errorf("the score that queued behind them covers %v", cohort)
	}
}
