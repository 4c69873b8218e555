package heap

import (
	"testing"
)

func TestGarbageTakesNoMemberPastItsMemory(t *testing.T) {
	const mib, bound = 1 << 20, 1024
	const ceiling = bound / 16 * 13 // as a member sets it
	for needed := range int64(bound - 32) {
		if limit := limitFor(needed*mib, ceiling*mib, forHeap(bound*mib)); limit > bound*mib {
			t.Fatalf("a member that needs %d MiB of its %d may grow to %.1f", needed, bound, float64(limit)/mib)
		}
	}
}
