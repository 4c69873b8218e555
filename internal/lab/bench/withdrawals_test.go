package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

func TestOnlyAWithdrawalThatWasUnderWayMayGoEitherWay(t *testing.T) {
	s := newScene(t)
	at := func(seconds time.Duration) time.Time { return s.record.Start.Add(seconds * time.Second) }
	s.withdrawals = []player.Withdrawal{
		{Index: 0, Asked: at(-1), Confirmed: at(1)},
		{Index: 1, Asked: at(-2), Confirmed: at(-1)},
		{Index: 2, Asked: at(6), Confirmed: at(7)},
		{Index: 3, Asked: at(-2), Confirmed: at(-1), Withdrawal: workload.Withdrawal{Hospital: 9}},
		{Index: 4, Asked: at(-2), Confirmed: at(-1), Withdrawal: workload.Withdrawal{Challenge: 1}},
		{Index: 5, Asked: at(-2)},
	}
	if got, want := fmt.Sprint(s.mayLeaveOut(s.attempts[0], s.trueScore(0, 5))), "[[1] [0 1] [1 5] [0 1 5]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
