package coordinator

import (
	"context"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F140. The ledger never gets the memo here, so only a task that has asked for none may go on.
func TestATaskAsksForAMemoAsItBeginsWherePatientsCanWithdraw(t *testing.T) {
	for _, test := range []struct {
		withdrawals uint32
		memos       int
	}{{1, 1}, {0, 0}} {
		d, announced, seats := announcedTo()
		memos := 0
		d.coordinator = &coordinator{Parts: Parts{RenewMemo: func() func(context.Context) bool {
			memos++
			return func(context.Context) bool { return false }
		}}}
		seats[announced.Tally.Panel].Set.Spec = &wire.ChallengeSpec{Noise: &wire.Noise{Withdrawals: test.withdrawals}}
		d.early[string(announced.Tally.Id)] = d.earlyStartOn(announced, seats) // so that it needs no fleet
		announced.Tally.Number, announced.Tally.Saved = 1, new(wire.Moment)
		d.start(t.Context(), &duties.State{Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{1: announced.Tally}}, seats, []uint64{1})
		if goesOn := d.tasks[1].hasMemo(t.Context()); memos != test.memos || goesOn != (test.memos == 0) {
			t.Errorf("with %d withdrawals it asks for %d memos, and goes on without one: %t", test.withdrawals, memos, goesOn)
		}
	}
}
