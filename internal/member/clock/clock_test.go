package clock

import (
	"testing"
	"testing/synctest"
	"time"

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
