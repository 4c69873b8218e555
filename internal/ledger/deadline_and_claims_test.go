package ledger_test

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// waitAfterAClaim has one of ten hospitals withhold its report for 20 s while these members say so, and then claim
// that it fails on the model. It returns how long the seal then took, up to an hour.
func waitAfterAClaim(t *testing.T, members func(*stage) []uint32) (waited time.Duration) {
	const seat = 9
	s := newStage(10, nil)
	number := s.saveWithout(10, seat)
	halfASecond := func(entries ...[]byte) {
		s.BlockAt(s.At.TimeMs+500, s.NextProposer(), append(entries, s.signOfLife(seat, s.At.Height, false))...)
	}
	for range 40 {
		halfASecond(s.noReport(members(s), seat, s.At.Height)...)
	}
	if s.hasMissed(seat) != (len(members(s)) > 0) {
		t.Fatal("the deadline is not as this test needs it")
	}
	s.Accept(s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Failures: []uint64{number}}}}))
	for ; !s.sealed(number)() && waited < time.Hour; waited += 500 * time.Millisecond {
		halfASecond()
	}
	return waited
}

func TestAClaimOfAFailureCostsOneStallTime(t *testing.T) {
	if waited := waitAfterAClaim(t, func(*stage) []uint32 { return nil }); waited > 62*time.Second {
		t.Errorf("the score waited %v", waited)
	}
}

// S540. Among fewer than 3K hospitals a miss may split no cell, and a claim stops the stall timer that would end the miss.
func TestAClaimAfterAMissedDeadlineCostsOneStallTime(t *testing.T) {
	if waited := waitAfterAClaim(t, func(s *stage) []uint32 { return s.Quorum() }); waited > 62*time.Second {
		t.Errorf("the score waited %v", waited)
	}
}
