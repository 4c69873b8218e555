package recovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

func TestOnlyASourceThatFallsBehindIsCutOff(t *testing.T) {
	const parts = 4000 // a year's state
	for name, c := range map[string]struct {
		pause func(part int) time.Duration
		ends  time.Duration
		whole bool
	}{
		"steady":          {func(int) time.Duration { return 10 * time.Millisecond }, 40 * time.Second, true},
		"dripping":        {func(int) time.Duration { return time.Second }, 12 * time.Second, false},
		"quick, then not": {func(part int) time.Duration { return time.Duration(part/(parts-1)) * time.Hour }, partTimeout, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began, sent := time.Now(), 0
			next := earning(newPace(), cancel, func() (bool, error) { return wait.For(ctx, c.pause(sent)), nil })
			for ; sent < parts; sent++ {
				if came, _ := next(); !came {
					break
				}
			}
			if took := time.Since(began); (sent == parts) != c.whole || took > c.ends {
				t.Errorf("%s: %d parts came in %v", name, sent, took)
			}
		})
	}
}

func TestAMemberWithASlowDiskCutsNoSourceOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next := earning(newPace(), func() { t.Error("it cut a prompt source off") }, func() (bool, error) { return wait.For(t.Context(), time.Millisecond), nil })
		for range 100 {
			_, _ = next()
			time.Sleep(time.Second)
		}
	})
}

// fetchOnANarrowLine has honest sources among twelve members send a snapshot at one part, which is 1 MiB, a second.
func fetchOnANarrowLine(t *testing.T, parts int) (tries int, took time.Duration) {
	const faulty = 3
	synctest.Test(t, func(t *testing.T) {
		p, began := newPace(), time.Now()
		for whole := false; !whole; tries++ {
			ctx, cancel := context.WithCancel(t.Context())
			next := earning(p, cancel, func() (bool, error) { return wait.For(ctx, time.Second), nil })
			whole = true
			for i := 0; i < parts && whole; i++ {
				whole, _ = next()
			}
			cancel()
			p.ranOut()
			if p.slow > faulty {
				p.allowMore(faulty)
			}
		}
		took = time.Since(began)
	})
	return tries, took
}

// K18
func TestASnapshotOnANarrowLineIsBegunAgainOnlyUntilAnHonestSourceWasTried(t *testing.T) {
	if tries, took := fetchOnANarrowLine(t, 1000); tries > 5 {
		t.Errorf("it took %d tries, and %v", tries, took)
	}
}

func TestASnapshotThatTheLineCarriesWithinAMinuteComesWithinOne(t *testing.T) {
	if bugtest.StillOpen(t, "K18") {
		return
	}
	if _, took := fetchOnANarrowLine(t, 50); took > time.Minute {
		t.Errorf("it took %v", took)
	}
}
