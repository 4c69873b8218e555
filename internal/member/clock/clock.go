// Package clock gives a member a time that one wrong clock, or several, cannot spoil.
//
// The ledger's time is the median of the times in members' votes, and it can never go back. So if half
// the clocks jumped ahead for a moment, challenges would close early and timers would stand still until
// the true time caught up. A member therefore goes by the time that a quorum's clocks have reached. That
// is ahead only if a whole quorum is, and f members that are slow, silent or lying cannot hold it back.
//
// A member that has not heard every clock knows only bounds on that time. With f away, one slow clock among right ones
// looks just like one right clock among some that are ahead. [Clock.Agreed] is the lower bound, and is for what cannot be
// undone, such as closing a challenge. [Clock.Latest] is the upper, and nothing is let in whose deadline that has passed.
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

	mu        sync.Mutex
	heard     map[uint32]peer
	forwarded map[uint32]reading
	// ledger is the ledger's time, which keeps timers running while the lower bound is behind it.
	ledger reading
}

// A peer's clock seems to fall back when its message has waited, as while this machine was paused.
// So the upper bound goes by the highest reading until lower ones have come for a while.
type peer struct {
	last, highest reading
	fell          time.Time // when the first reading below the highest came, or zero
}

func (p peer) upper() reading {
	if !p.fell.IsZero() && time.Since(p.fell) > Tolerance {
		return p.last
	}
	return p.highest
}

// A reading is what a peer's clock said. It is carried forward by this machine's monotonic clock,
// which setting the date does not move. So a jump of the own clock shows at once, before any vote.
type reading struct {
	said time.Time
	at   time.Time
}

func (r reading) now() time.Time {
	if r.at.IsZero() {
		return time.Time{}
	}
	return r.said.Add(time.Since(r.at))
}

// New returns a clock that reads this machine's time from own, and learns from peers who the members are.
func New(own func() time.Time, peers func() (roster *wire.Roster, self uint32)) *Clock {
	return &Clock{own: own, peers: peers, heard: map[uint32]peer{}, forwarded: map[uint32]reading{}}
}

// Hear takes in what a peer says that its clock reads.
func (c *Clock) Hear(member uint32, clockMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, r := c.heard[member], reading{said: time.UnixMilli(clockMs), at: time.Now()}
	if upper := p.upper(); upper != p.highest {
		p.highest, p.fell = upper, time.Time{}
	}
	switch {
	case p.highest.at.IsZero() || !r.said.Before(p.highest.now()):
		p.highest, p.fell = r, time.Time{}
	case p.fell.IsZero():
		p.fell = r.at
	}
	p.last = r
	c.heard[member] = p
}

// HearForwarded is [Clock.Hear] for a reading that another member has brought round a cut link. That member may have held it back,
// so it shows only a time that the clock has passed. It serves for the lower bound alone, and only while too few are heard directly.
func (c *Clock) HearForwarded(member uint32, clockMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forwarded[member] = reading{said: time.UnixMilli(clockMs), at: time.Now()}
}

// Reached takes in a time that the ledger has had.
func (c *Clock) Reached(timeMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if said := time.UnixMilli(timeMs); said.After(c.ledger.now()) {
		c.ledger = reading{said: said, at: time.Now()}
	}
}

// bounds returns the time that a quorum's clocks have reached, if those not heard are all behind, and if they are all ahead.
// While at most f clocks are wrong, the second lies between two right ones. Each is zero while it has fewer than a quorum of readings.
func (c *Clock) bounds(own time.Time, pick func(peer) reading) (lower, upper time.Time) {
	roster, self := c.peers()
	var times, passed []time.Time
	c.mu.Lock()
	for _, member := range roster.Members {
		if member.Id == self {
			times = append(times, own)
		} else if p, ok := c.heard[member.Id]; ok {
			times = append(times, pick(p).now())
		} else if r, ok := c.forwarded[member.Id]; ok {
			passed = append(passed, r.now())
		}
	}
	c.mu.Unlock()

	quorum := identity.Quorum(len(roster.Members))
	if len(times) < quorum {
		passed = append(passed, times...)
		slices.SortFunc(passed, time.Time.Compare)
		if len(passed) >= quorum {
			lower = passed[len(passed)-quorum]
		}
		return lower, time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-quorum], times[len(roster.Members)-quorum]
}

func preferOwn(own, reached time.Time) time.Time {
	if own.Sub(reached).Abs() <= Tolerance {
		return own
	}
	return reached
}

// Agreed returns the time to vote with, or the zero time while fewer than a quorum have been heard.
func (c *Clock) Agreed() time.Time {
	own := c.own().Round(0) // without its monotonic part, so that comparisons go by the date
	lower, upper := c.bounds(own, func(p peer) reading { return p.last })
	if lower.IsZero() || upper.IsZero() {
		return preferOwn(own, lower)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ledger.now().After(upper) { // a ledger that has run ahead must wait for the clocks
		c.ledger = reading{said: upper, at: time.Now()}
	}
	if running := c.ledger.now(); running.After(lower) {
		lower = running
	}
	return preferOwn(own, lower)
}

// Latest returns the time that it may be already, or the own clock while fewer than a quorum have been heard.
// No f slow or lying clocks can hold it back, whoever is away.
func (c *Clock) Latest() time.Time {
	own := c.own().Round(0)
	if _, upper := c.bounds(own, peer.upper); !upper.IsZero() {
		return preferOwn(own, upper)
	}
	return own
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
			log.Error("this machine's clock is wrong, or those of more than f other members are behind or away; votes carry the quorum's time meanwhile. "+
				"Set the clock, as with \"timedatectl set-ntp true\", and run \"tallyboard doctor member\"", "ahead_by", skew.Round(time.Second))
		}
	}
}
