// Package clock gives a member a time that one wrong clock, or several, cannot spoil.
//
// The ledger's time is the median of the times in members' votes, and it can never go back. So if half
// the clocks jumped ahead for a moment, challenges would close early and timers would stand still until
// the true time caught up. A member therefore goes by the time that a quorum's clocks have reached. That
// is ahead only if a whole quorum is, and f members that are slow, silent or lying cannot hold it back.
package clock

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// Tolerance is how far a member's own clock may be from the quorum's time and still be used.
	// It is preferred because the others' readings are late by their time on the way.
	Tolerance = 5 * time.Second
	tellEvery = time.Second
)

// Clock is safe for concurrent use.
type Clock struct {
	own   func() time.Time
	peers func() (roster *wire.Roster, self uint32)

	mu    sync.Mutex
	heard map[uint32]reading
}

// A reading is what a peer's clock said. It is carried forward by this machine's monotonic clock,
// which setting the date does not move. So a jump of the own clock shows at once, before any vote.
type reading struct {
	said time.Time
	at   time.Time
}

// New returns a clock that reads this machine's time from own, and learns from peers who the members are.
func New(own func() time.Time, peers func() (roster *wire.Roster, self uint32)) *Clock {
	return &Clock{own: own, peers: peers, heard: map[uint32]reading{}}
}

// Hear takes in what a peer says that its clock reads.
func (c *Clock) Hear(member uint32, clockMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard[member] = reading{said: time.UnixMilli(clockMs), at: time.Now()}
}

// Agreed returns the time to vote with, or the zero time while fewer than a quorum have been heard.
func (c *Clock) Agreed() time.Time {
	roster, self := c.peers()
	own := c.own().Round(0) // without its monotonic part, so that comparisons go by the date
	var times []time.Time
	c.mu.Lock()
	for _, member := range roster.Members {
		if member.Id == self {
			times = append(times, own)
		} else if r, ok := c.heard[member.Id]; ok {
			times = append(times, r.said.Add(time.Since(r.at)))
		}
	}
	c.mu.Unlock()

	quorum := identity.Quorum(len(roster.Members))
	if len(times) < quorum {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	reached := times[len(times)-quorum]
	if own.Sub(reached).Abs() <= Tolerance {
		return own
	}
	return reached
}

// Now is [Clock.Agreed], or the own clock while there is no agreed time. It is for what a wrong time cannot harm for good.
func (c *Clock) Now() time.Time {
	if agreed := c.Agreed(); !agreed.IsZero() {
		return agreed
	}
	return c.own()
}

// Run tells the peers the own clock's time, and warns when that clock is set aside, until ctx ends.
func (c *Clock) Run(ctx context.Context, broadcast func(*wire.GossipMessage), log *slog.Logger) {
	const warnAfter, warnEvery = 3, 60 // turns in a row; a member that was paused hears stale readings for a moment
	for wrongFor := 0; ; {
		broadcast(&wire.GossipMessage{Is: &wire.GossipMessage_ClockMs{ClockMs: c.own().UnixMilli()}})
		if !wait.For(ctx, tellEvery) {
			return
		}
		skew := c.own().Round(0).Sub(c.Now().Round(0))
		if skew.Abs() <= Tolerance {
			wrongFor = 0
			continue
		}
		wrongFor++
		if wrongFor%warnEvery == warnAfter {
			log.Error("this machine's clock is wrong, or those of more than f other members are behind; votes carry the quorum's time meanwhile. "+
				"Set the clock, as with \"timedatectl set-ntp true\", and run \"tallyboard doctor member\"", "ahead_by", skew.Round(time.Second))
		}
	}
}
