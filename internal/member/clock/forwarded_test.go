package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F270
func TestAForwardedReadingGivesOnlyTheLowerBound(t *testing.T) {
	roster := &wire.Roster{Members: []*wire.Member{{Id: 0}, {Id: 1}, {Id: 2}, {Id: 3}}}
	synctest.Test(t, func(t *testing.T) {
		for off, want := range map[time.Duration]time.Duration{0: 0, -time.Hour: -time.Hour, time.Hour: 0} {
			c, now := New(time.Now, func() (*wire.Roster, uint32) { return roster, 0 }), time.Now()
			c.Hear(1, now.Add(off).UnixMilli())
			c.HearForwarded(2, now.Add(off).UnixMilli())
			if !c.Agreed().Equal(now.Add(want)) || !c.Latest().Equal(now) {
				t.Errorf("with a carrier and its reading off by %v, the bounds are off by %v and %v", off, c.Agreed().Sub(now), c.Latest().Sub(now))
			}
		}
	})
}
