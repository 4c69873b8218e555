package enrolment

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
)

// C3754. Each memo's tries through one member are accepted and dropped.
func TestAMemoThatALiarHasDelayedMissesNoBeat(t *testing.T) {
	onBeat := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ began, took, next time.Duration }{
		{0, time.Second, memoEvery},
		{0, triesByOne*site.AskTimeout + time.Second, memoEvery},
		{memoEvery - time.Second, 0, 2 * memoEvery},
		{0, 2*memoEvery + time.Second, 3 * memoEvery},
	} {
		ended := c.began + c.took
		if next := ended + untilBeat(onBeat.Add(c.began), onBeat.Add(ended)); next != c.next {
			t.Errorf("after a memo from %v to %v the next begins at %v, and not at %v", c.began, ended, next, c.next)
		}
	}
}

// C3761.
func TestAWithdrawalOutwaitsASkippedBeatAndADelayedMemo(t *testing.T) {
	began := time.Date(2030, 1, 1, 0, 0, 31, 0, time.UTC)
	if waits := untilBeat(began, began) + triesByOne*site.AskTimeout; waits > WithdrawalPatience {
		t.Errorf("it is saved after %v, and the command waits %v", waits, WithdrawalPatience)
	}
}
