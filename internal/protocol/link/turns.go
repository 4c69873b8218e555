package link

import (
	"cmp"
	"iter"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

// A connection waits for its party's rate, then for its group's, and then for its class's: see [Pacing].

// A place is where one party of a group, or the whole group, waits for a rate that it shares.
type place struct {
	rates        *fair.Rates
	group, party string
	isWhole      bool
}

// turnsOfFrame yields each wait of a frame. Strangers, who have no group, share a rate as one would, and each address is a party in it.
func (c *conn) turnsOfFrame(cost int) iter.Seq[time.Duration] {
	pacing := cmp.Or(c.pacing.Load(), &unnamed)
	all, party := cmp.Or(pacing.Group, pacing.Party), c.origin
	if pacing.Group != "" {
		party = pacing.Party
	}
	l := c.from
	return func(yield func(time.Duration) bool) {
		_ = yield(l.partyFrames.Reserve(all+" "+party, cost)) &&
			c.sharedTurn(place{rates: l.frames, group: all, party: party}, all, cost, yield) &&
			c.sharedTurn(place{rates: l.classFrames, group: all, party: party}, pacing.Class, cost, yield)
	}
}

// awaitBytes follows a read.
func (c *conn) awaitBytes(pacing *Pacing, n int) {
	sleep := func(wait time.Duration) bool {
		time.Sleep(wait)
		return true
	}
	if pacing.Party != "" {
		sleep(c.from.parties.Reserve(pacing.Party, n))
	}
	c.sharedTurn(place{rates: c.from.groups, group: pacing.Group, party: pacing.Party}, pacing.Group, n, sleep)
	c.sharedTurn(place{rates: c.from.classes, group: pacing.Group, party: pacing.Party}, pacing.Class, n, sleep)
}

// sharedTurn takes from the rate of a group or a class, and returns what wait does, if it must wait. A party has one place in the queue for that,
// and a group one in a class's. Otherwise a few with many connections would fill it, and all the others would wait behind those.
func (c *conn) sharedTurn(own place, name string, cost int, wait func(time.Duration) bool) bool {
	if name == "" || own.rates.Take(name, cost) == 0 {
		return true
	}
	leave := c.from.lines.Enter(own)
	defer leave()
	if name != own.group {
		leaveGroup := c.from.lines.Enter(place{rates: own.rates, group: own.group, isWhole: true})
		defer leaveGroup()
	}
	// One that was closed meanwhile counts against no pool, so it must not linger.
	return c.closed.Load() || wait(own.rates.Reserve(name, cost))
}
