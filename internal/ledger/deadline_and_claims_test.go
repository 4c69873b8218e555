package ledger_test

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// waitAfterAClaim has one of ten hospitals withhold its report for 20 s and perhaps admit to being stuck, and then claim
// that it fails on the model. It returns how long the seal then took, up to an hour.
func waitAfterAClaim(t *testing.T, admits bool) (waited time.Duration) {
	const seat = 9
	s := newStage(10, nil)
	number := s.saveWithout(10, seat)
	halfASecond := func() {
		var stuckOn uint64
		if admits {
			stuckOn = number
		}
		s.BlockAt(s.At.TimeMs+500, s.NextProposer(), s.signOfLife(seat, stuckOn))
	}
	for range 40 {
		halfASecond()
	}
	if s.hasMissed(seat) != admits {
		t.Fatal("the deadline is not as this test needs it")
	}
	s.Accept(s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Failures: []uint64{number}}}}))
	for ; !s.sealed(number)() && waited < time.Hour; waited += 500 * time.Millisecond {
		halfASecond()
	}
	return waited
}

func TestAClaimOfAFailureCostsOneStallTime(t *testing.T) {
	if waited := waitAfterAClaim(t, false); waited > 62*time.Second {
		t.Errorf("the score waited %v", waited)
	}
}

// S540. Among fewer than 3K hospitals a miss may split no cell, and a claim stops the stall timer that would end the miss.
func TestAClaimAfterAMissedDeadlineCostsOneStallTime(t *testing.T) {
	if waited := waitAfterAClaim(t, true); waited > 62*time.Second {
		t.Errorf("the score waited %v", waited)
	}
}

// longestWaitAmidClaims saves a submission every 20 s, eight in all. One hospital reports on none, and claims a failure on
// those that it chooses, each at the given age. It returns the longest that any waited for its seal, up to a quarter of an hour.
func longestWaitAmidClaims(hospitals uint32, admits bool, age time.Duration, chooses func(nth int) bool) (longest time.Duration) {
	const submissions, step = 8, 500 * time.Millisecond
	s, seat := newStage(int(hospitals), nil), hospitals-1
	var numbers []uint64
	for now, open := time.Duration(0), 1; (open > 0 || len(numbers) < submissions) && longest < 15*time.Minute; now += step {
		if len(numbers) < submissions && now%(20*time.Second) == 0 {
			numbers = append(numbers, s.saveWithout(hospitals, seat))
		}
		var stuckOn uint64
		open = 0
		for nth, number := range numbers {
			if waited := now - time.Duration(nth)*20*time.Second; !s.sealed(number)() {
				open, longest = open+1, max(longest, waited)
				if waited == age && chooses(nth) {
					s.Accept(s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Failures: []uint64{number}}}}))
				}
				if admits && stuckOn == 0 && (waited < age || !chooses(nth)) {
					stuckOn = number
				}
			}
		}
		s.BlockAt(s.At.TimeMs+step.Milliseconds(), s.NextProposer(), s.signOfLife(seat, stuckOn))
	}
	return longest
}

// S540 under a stream of submissions, of which the hospital claims all or some, early or late.
func TestAMissedDeadlineAddsNothingToWhatClaimsCost(t *testing.T) {
	choices := map[string]func(int) bool{
		"all": func(int) bool { return true }, "the first": func(n int) bool { return n == 0 },
		"all but the first": func(n int) bool { return n > 0 }, "every other": func(n int) bool { return n%2 == 0 },
	}
	for name, chooses := range choices {
		for _, age := range []time.Duration{time.Second, 15 * time.Second, 55 * time.Second} {
			t.Run(name+" at "+age.String(), func(t *testing.T) {
				t.Parallel()
				with := longestWaitAmidClaims(10, true, age, chooses)
				without := longestWaitAmidClaims(10, false, age, chooses)
				if with > without+2*time.Second || with > 3*time.Minute {
					t.Errorf("a score waited %v, and %v with no miss", with, without)
				}
			})
		}
	}
}
