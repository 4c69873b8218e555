package clock

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheAgreedTimeIsWhatAQuorumHasReached(t *testing.T) {
	const hours, silent = 2 * time.Hour, time.Duration(-1)
	for name, c := range map[string]struct {
		own, peers time.Duration
		wrongPeers int
		want       time.Duration
	}{
		"all are right":                           {},
		"a small skew is kept":                    {own: time.Second, want: time.Second},
		"the own clock is slow":                   {own: -90 * time.Second},
		"half are ahead, and this one is not":     {peers: hours, wrongPeers: 6},
		"eight are ahead, and this one is too":    {own: hours, peers: hours, wrongPeers: 7},
		"three liars cannot hold the time back":   {peers: -hours, wrongPeers: 3},
		"three silent members cannot either":      {peers: silent, wrongPeers: 3},
		"four that are behind do":                 {peers: -hours, wrongPeers: 4, want: -hours},
		"a whole quorum that is ahead is trusted": {peers: hours, wrongPeers: 9, want: hours},
		"without a quorum there is no time":       {own: hours, peers: silent, wrongPeers: 4, want: silent},
	} {
		synctest.Test(t, func(t *testing.T) {
			roster := new(wire.Roster)
			for id := range uint32(12) {
				roster.Members = append(roster.Members, &wire.Member{Id: id})
			}
			clock := New(func() time.Time { return time.Now().Add(c.own) }, func() (*wire.Roster, uint32) { return roster, 0 })
			for id := 1; id < 12; id++ {
				switch {
				case id > c.wrongPeers:
					clock.Hear(uint32(id), time.Now().UnixMilli())
				case c.peers != silent:
					clock.Hear(uint32(id), time.Now().Add(c.peers).UnixMilli())
				}
			}
			time.Sleep(time.Minute) // readings must not go stale
			want := time.Now().Add(c.want)
			if c.want == silent {
				want = time.Time{}
			}
			if got := clock.Agreed(); !got.Equal(want) {
				t.Errorf("%s: got %v, want %v", name, got, want)
			}
		})
	}
}

// firstOf returns member 0's clock, which is off by own, once it has heard those of the next members.
func firstOf(members uint32, own time.Duration, heard ...time.Duration) *Clock {
	roster := new(wire.Roster)
	for id := range members {
		roster.Members = append(roster.Members, &wire.Member{Id: id})
	}
	c := New(func() time.Time { return time.Now().Add(own) }, func() (*wire.Roster, uint32) { return roster, 0 })
	hear(c, heard...)
	return c
}

func hear(c *Clock, offsets ...time.Duration) {
	for i, off := range offsets {
		c.Hear(uint32(i+1), time.Now().Add(off).UnixMilli())
	}
}

func wantOff(t *testing.T, what string, got time.Time, want time.Duration) {
	t.Helper()
	if off := time.Until(got); off != want {
		t.Errorf("%s is off by %v, want %v", what, off, want)
	}
}

func TestNoFWrongClocksMoveTheLatestTimeWhoeverIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, n := range []int{4, 5, 6, 7, 12} {
			f, quorum := (n-1)/3, identity.Quorum(n)
			for up := quorum; up <= n; up++ {
				for slow := 0; slow <= f; slow++ {
					for fast := 0; slow+fast <= f; fast++ {
						offsets := slices.Concat(slices.Repeat([]time.Duration{-time.Hour}, slow), slices.Repeat([]time.Duration{time.Hour}, fast), make([]time.Duration, up-slow-fast))
						for range offsets { // so that each is the own clock once
							offsets = append(offsets[1:], offsets[0])
							c := firstOf(uint32(n), offsets[0], offsets[1:]...)
							wantOff(t, fmt.Sprintf("of %d, with %v, the latest time", n, offsets), c.Latest(), 0)
							if up-slow >= quorum {
								wantOff(t, fmt.Sprintf("of %d, with %v, the agreed time", n, offsets), c.Agreed(), 0)
							}
						}
					}
				}
			}
		}
	})
}

func TestReadingsThatHaveWaitedDoNotHoldTheLatestTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := firstOf(4, 0, 0, 0, 0)
		time.Sleep(time.Hour)
		hear(c, -time.Hour, -time.Hour, -time.Hour)
		wantOff(t, "just after a pause, the latest time", c.Latest(), 0)
		for range 10 {
			time.Sleep(time.Second)
			hear(c, -time.Hour, -time.Hour, -time.Hour)
		}
		wantOff(t, "once the clocks have stayed back, the latest time", c.Latest(), -time.Hour)
	})
}

func TestTheLedgersTimeRunsOnBehindASlowClockButNeverPastTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, last := firstOf(4, 0, 0, -24*time.Hour), time.Now().Add(-time.Minute)
		for range 3 {
			c.Reached(last.UnixMilli())
			time.Sleep(time.Hour)
			wantOff(t, "behind a slow clock, the agreed time", c.Agreed(), -time.Minute)
		}

		c = firstOf(4, 0, time.Hour, time.Hour)
		c.Reached(time.Now().UnixMilli())
		time.Sleep(time.Minute)
		wantOff(t, "with two of three clocks ahead, the agreed time", c.Agreed(), 0)

		c = firstOf(4, 0, 0, 0, 0)
		c.Reached(time.Now().Add(time.Hour).UnixMilli())
		wantOff(t, "after the ledger has run ahead, the agreed time", c.Agreed(), 0)
	})
}
