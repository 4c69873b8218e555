package tallies

import (
	"sync"
	"testing"
	"time"
)

// Handlers ask while verifiers write, so this is for the race detector too (X482).
func TestAnyGoroutineMayAskWhetherAMemberIsStarved(t *testing.T) {
	w := new(Worker)
	var checking sync.WaitGroup
	checking.Go(func() { w.load.checked(1, 0, time.Hour, 0) })
	w.IsStarved()
	checking.Wait()
	if !w.IsStarved() {
		t.Error("an hour's wait for a core has not starved it")
	}
}
