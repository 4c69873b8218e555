package heap

import "testing"

func TestTheGoalIsAlwaysWellAboveTheLiveHeap(t *testing.T) {
	const mib = 1 << 20
	for live, want := range map[int64]int{0: 400, 8 * mib: 400, 128 * mib: 200, 512 * mib: 50, 64 << 30: 50} {
		if got := percent(live, 256*mib, 0.5); got != want {
			t.Errorf("with %d bytes live, the heap may grow by %d%%, want %d%%", live, got, want)
		}
	}
}
