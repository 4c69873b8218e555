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

func TestTheRoomGrowsOnlyWhileCollectingIsCostly(t *testing.T) {
	p := &pacer{least: 100, most: 250, room: 100}
	for _, step := range []struct {
		cores float64
		want  int64
	}{{costly * 3 / 4, 100}, {2 * costly, 250}, {costly * 3 / 4, 250}, {0, 100}} {
		for range 10 {
			p.adapt(step.cores)
		}
		if p.room != step.want {
			t.Errorf("at %v cores the room is %d, want %d", step.cores, p.room, step.want)
		}
	}
}

func TestTheCeilingNeverLeavesTooLittleForGarbage(t *testing.T) {
	for needed, want := range map[int64]int64{0: 800, 700: 800, 790: 869, 1000: 1100, 1001: 1<<63 - 1} {
		if got := limitFor(needed, 800, 0); got != want {
			t.Errorf("a process that needs %d is held to %d, want %d", needed, got, want)
		}
	}
}
