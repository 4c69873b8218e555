package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/clock"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Four real nodes make blocks under each set of clocks in turn, and are restarted in between.
func TestWildClocksNeitherStopTheLedgerNorMoveItsTime(t *testing.T) {
	g := &grid{Consortium: ledgertest.Found(4, 3), t: t, histories: map[uint64][]byte{}, votes: map[string]types.BlockID{}}
	g.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	for range 4 {
		g.sites = append(g.sites, &site{grid: g, disk: vfs.NewStrictMem()})
	}
	run := func(skews ...time.Duration) (ledgerTime time.Time) {
		for id, s := range g.sites {
			c := clock.New(func() time.Time { return time.Now().Add(skews[id]) }, func() (*wire.Roster, uint32) { return g.Trust.Latest(), uint32(id) })
			for peer, skew := range skews {
				c.Hear(uint32(peer), time.Now().Add(skew).UnixMilli())
			}
			s.now = c.Agreed
		}
		for before := len(g.histories); len(g.histories) < before+4; {
			g.runUntilCut(220) // which fails the test if the ledger stops
		}
		var newest int64
		for _, s := range g.sites {
			newest = max(newest, s.replica.Head().TimeMs)
		}
		return time.UnixMilli(newest)
	}
	const hours = 2 * time.Hour
	for _, skews := range [][]time.Duration{{hours, hours, 0, 0}, {0, -90 * time.Second, 0, 0}} {
		began := time.Now()
		if got := run(skews...); got.Before(began) || got.After(time.Now()) {
			t.Errorf("with clocks out by %v, the ledger's time is %v at %v", skews, got, time.Now())
		}
	}
	// If all are ahead the ledger must follow. It still makes blocks once they are set right.
	if got := run(hours, hours, hours, hours); time.Until(got) < time.Hour {
		t.Errorf("the ledger's time is %v, so votes do not carry the members' clocks", got)
	}
	run(0, 0, 0, 0)
}
