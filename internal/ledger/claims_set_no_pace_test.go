package ledger_test

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// queueBehind saves 40 submissions, on which all of 40 hospitals but the last report at once.
func queueBehind() (s *stage, slow uint32, last uint64) {
	s = newStage(40, nil)
	for i := range 40 {
		last = s.save([]string{"ada", "bob"}[i%2])
	}
	s.serve(nil, firstSeats(39)...)
	return s, 39, last
}

func (s *stage) claim(seat uint32, numbers ...uint64) {
	s.Accept(s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Overruns: numbers}}}))
}

// A claim takes no more off the stall timer than a report would, and the two together take no more than one.
func TestOneHospitalThatDripsItsClaimsDoesNotSetThePaceForAll(t *testing.T) {
	for delivers, every := range map[bool]time.Duration{false: 59 * time.Second, true: 29 * time.Second} {
		s, slow, last := queueBehind()
		var waited time.Duration
		for next := uint64(1); !s.sealed(last)(); next++ {
			s.claim(slow, next)
			if delivers {
				s.report(next, slow)
			}
			waited += s.wait(every, s.sealed(last), slow)
		}
		if waited > 10*time.Minute {
			t.Errorf("one hospital made a claim every %v, and the last score was sealed after %v", every, waited)
		}
	}
}

// Claims keep the only cell whole for ten stall times. The hospital here claims everything, and delivers just before a timer runs out.
func TestOneHospitalThatDripsWhatItHasClaimedDoesNotSetThePaceForAll(t *testing.T) {
	for _, every := range []time.Duration{59 * time.Second, 590 * time.Second} {
		s, slow, last := queueBehind()
		for number := range last {
			s.claim(slow, number+1)
		}
		var waited time.Duration
		for next := uint64(1); !s.sealed(last)() && waited < time.Hour; next++ {
			s.report(next, slow)
			waited += s.wait(every, s.sealed(last), slow)
		}
		if waited > 20*time.Minute {
			t.Errorf("one hospital delivered every %v, and the last score still waited after %v", every, waited)
		}
	}
}

// Where the models are to blame, nobody lags, and every score covers everyone.
func TestHospitalsThatAllOverrunAreWaitedForAtAnyPace(t *testing.T) {
	s := newStage(10, nil)
	// An outage leaves two cells, so a score could do without either.
	first := s.save("bob")
	s.report(first, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(first))
	s.Accept(s.Working("h9"))
	var heavy []uint64
	for range 20 {
		heavy = append(heavy, s.save("ada"))
	}
	for _, seat := range firstSeats(10) {
		s.claim(seat, heavy...)
	}
	for _, number := range heavy {
		s.wait(45*time.Second, nil, firstSeats(10)...)
		s.report(number, firstSeats(9)...)
		s.wait(5*time.Second, nil, firstSeats(10)...)
		s.report(number, 9)
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) != 10 {
			t.Fatalf("tally %d is sealed over %v", number, cohort)
		}
	}
}
