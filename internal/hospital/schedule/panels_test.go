package schedule

import (
	"testing"
	"testing/synctest"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestAnUrgentRunYieldsOnlyToOtherPanelsAndKeepsHalfTheTime(t *testing.T) {
	for panel, yields := range map[string]bool{"heavy": false, "light": true} {
		synctest.Test(t, func(t *testing.T) {
			const takes = 100 * time.Second
			s, start, ended := New(2), time.Now(), make(chan time.Duration, 1)
			y := s.NewYielder(pausable{make(chan struct{}, 1)}, Long, Turn{Due: start, Panel: "heavy"}, func() bool { return true })
			go func() {
				defer y.Release()
				for left := takes; left > 0; {
					left -= y.Advance(t.Context(), left)
				}
				ended <- time.Since(start)
			}()
			time.Sleep(time.Second)
			queue := func() *Permit { return s.QueueForCores(Turn{Due: time.Now(), Panel: panel}, 2, 2) }
			var longestWait time.Duration
			for next := queue(); len(ended) == 0; {
				came, permit := time.Now(), next
				lt.Must(permit.Wait(t.Context()))
				longestWait, next = max(longestWait, time.Since(came)), queue()
				time.Sleep(20 * ms)
				permit.Release()
			}
			if took := <-ended; (longestWait < time.Second) != yields || took > 2*takes+5*time.Second {
				t.Errorf("work for %s waited %v, and the urgent run took %v", panel, longestWait, took)
			}
		})
	}
}

// F273: side by side, both would outlast their leases. In turn, the first one's report renews the other's.
func TestLongRunsOfAllPanelsGoOneAtATime(t *testing.T) {
	s := New(2)
	begins := func(panel string) bool {
		return s.QueueForTier(Long, Turn{Panel: panel}, nil, 0).(*Permit).IsAdmitted()
	}
	if first, second, other := begins("heavy"), begins("heavy"), begins("light"); !first || second || other {
		t.Errorf("the first began: %v, the second: %v, and another panel's: %v", first, second, other)
	}
}
