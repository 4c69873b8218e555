// Package fair shares what is scarce among parties, any of which may be flooding.
//
// A party alone may use everything. Under pressure, whoever holds the most gives way, so there are
// no per-party limits to tune. Parties that cost nothing to make, such as teams and addresses, are
// grouped by something that does, and each group counts as one party among the groups: see [Owner].
// Pools of memory also share one [Capacity], so that filling them all gains nothing.
// Everything here is safe for concurrent use, and bounded in memory.
package fair

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// An Owner is a party, after the groups that it is in, from the widest down: a challenge and then one of
// its teams, say. Each group's share is divided among its own members, however many those are.
type Owner []string

// patience is how long a claim is safe from a party that holds nothing.
const patience = time.Second

// Pool shares a fixed amount of something that is held for a while, such as connections or memory.
type Pool struct {
	capacity *Capacity // whose lock is for the pool and its claims
	size     int
	spared   int // see PoolSparing
	charged  int // to the capacity
	root     holder

	crowded        bool // see CrowdedPool
	sparedTogether int
	sparedParties  int // of those that hold something now
	excess         int // what its parties hold beyond what each is spared
}

// A holder is a party or a group, with all the claims beneath it.
type holder struct {
	name    string
	size    int
	spared  int       // only a party of the widest kind is spared anything
	claims  list.List // of *Claim, oldest first
	members map[string]*holder
}

// Claim is a part of a pool.
type Claim struct {
	pool  *Pool
	size  int
	since time.Time
	evict func()

	// The holders from the pool's root down to the owner, and the claim's place in the list of each.
	// Both are nil once it is released or evicted.
	holders []*holder
	places  []*list.Element
	// Room for those two with the usual owners, since a member makes thousands of claims a second.
	holderRoom [3]*holder
	placeRoom  [3]*list.Element
}

// NewPool returns a pool of this size, which shares no [Capacity].
func NewPool(size int) *Pool { return NewCapacity(math.MaxInt).Pool(size) }

// Claim takes a part of the pool, or returns nil if there is no room. To make room it evicts the oldest
// claims of whoever holds more than owner would, comparing the widest groups first. If nobody does and owner
// holds nothing else, it evicts the oldest claim in owner's group that is not spared and has lasted over a second. So no crowd
// of small holders can keep a newcomer out.
//
// evict is called with the pool locked, never after Release has returned, and must not wait.
func (p *Pool) Claim(owner Owner, size int, evict func()) *Claim {
	p.capacity.mu.Lock()
	defer p.capacity.mu.Unlock()
	c := &Claim{pool: p, since: time.Now(), evict: evict}
	c.join(owner)
	if !c.grow(size) {
		c.leave()
		return nil
	}
	return c
}

// Enlarge raises the pool's size, if that is less.
func (p *Pool) Enlarge(size int) {
	p.capacity.mu.Lock()
	defer p.capacity.mu.Unlock()
	p.size = max(p.size, p.capacity.Stretched(size))
}

// Held returns how much a party or a group holds.
func (p *Pool) Held(owner Owner) int {
	p.capacity.mu.Lock()
	defer p.capacity.mu.Unlock()
	h := &p.root
	for _, name := range owner {
		h = h.members[name]
		if h == nil {
			return 0
		}
	}
	return h.size
}

// Grow adds to a claim by the rules of [Pool.Claim], and reports whether there was room.
// A negative size gives some back. It is false for a claim that was evicted.
func (c *Claim) Grow(size int) bool {
	c.pool.capacity.mu.Lock()
	defer c.pool.capacity.mu.Unlock()
	return c.holders != nil && c.grow(size)
}

func (c *Claim) grow(size int) bool {
	if c.size+size > c.pool.size {
		return false
	}
	for c.pool.root.size+size > c.pool.size {
		victim := c.victim(size)
		if victim == nil {
			return false
		}
		victim.giveWay()
	}
	for b := c.pool.capacity; c.charge(size) > max(b.free(), 0); {
		victim := b.victim(c.pool.charged + c.charge(size))
		if victim == nil {
			victim = c.victim(size)
		}
		if victim == nil || victim.isSpared() {
			return false
		}
		victim.giveWay()
	}
	c.size += size
	c.count(size)
	c.pool.capacity.trim()
	return c.holders != nil
}

// charge returns how much of the capacity it would take for the claim to grow by size.
func (c *Claim) charge(size int) int {
	return max(c.pool.excess+c.excess(size)-c.pool.sparedTogether, 0) - c.pool.charged
}

// excess returns how much of such growth the claim's party is not spared.
func (c *Claim) excess(size int) int {
	over := c.holders[min(1, len(c.holders)-1)].over()
	return max(over+size, 0) - max(over, 0)
}

// isSpared reports whether the claim's party holds nothing of the capacity.
func (c *Claim) isSpared() bool { return c.pool.spared > 0 && c.holders[1].over() <= 0 }

// over returns how much the holder has beyond what it is spared, which is negative if it has less.
func (h *holder) over() int { return h.size - h.spared }

// count adds to what the claim's holders hold.
func (c *Claim) count(size int) {
	p, excess := c.pool, c.excess(size)
	p.capacity.charge(p, c.charge(size))
	p.excess += excess
	if p.crowded {
		p.capacity.crowds += size - excess
	}
	for _, h := range c.holders {
		h.size += size
	}
}

func (c *Claim) giveWay() {
	c.leave()
	c.evict()
}

// victim returns the claim that must give way for c to grow by size, or nil.
func (c *Claim) victim(size int) *Claim {
	for i, own := range c.holders[1:] {
		if largest := c.holders[i].largest(); largest.over() > own.over()+size {
			return largest.victim()
		}
	}
	if party := c.holders[len(c.holders)-1]; party.claims.Len() > 1 {
		return nil
	}
	for i := len(c.holders) - 1; i >= 0; i-- {
		if group := c.holders[i]; group.claims.Len() > 1 {
			oldest := group.oldestUnspared()
			if oldest == nil || oldest == c || time.Since(oldest.since) < patience {
				return nil
			}
			return oldest
		}
	}
	return nil
}

// oldestUnspared passes over the parties that are spared, whose claims are the oldest of all, since they last.
func (h *holder) oldestUnspared() *Claim {
	for place := h.claims.Front(); place != nil; place = place.Next() {
		if c := place.Value.(*Claim); !c.isSpared() {
			return c
		}
	}
	return nil
}

// victim returns the oldest claim of the party that holds most.
func (h *holder) victim() *Claim {
	for len(h.members) > 0 {
		h = h.largest()
	}
	return h.claims.Front().Value.(*Claim)
}

func (h *holder) largest() (largest *holder) {
	for _, member := range h.members {
		if largest == nil || member.over() > largest.over() {
			largest = member
		}
	}
	return largest
}

// Release gives the claim back. It does nothing the second time, or after an eviction.
func (c *Claim) Release() {
	c.pool.capacity.mu.Lock()
	defer c.pool.capacity.mu.Unlock()
	c.leave()
}

// Transfer puts the claim under another owner, for when its holder turns out to be known.
func (c *Claim) Transfer(owner Owner) {
	c.pool.capacity.mu.Lock()
	defer c.pool.capacity.mu.Unlock()
	same := func(h *holder, name string) bool { return h.name == name }
	if c.holders != nil && !slices.EqualFunc(c.holders[1:], owner, same) {
		c.leave()
		c.join(owner)
	}
}

func (c *Claim) join(owner Owner) {
	c.holders, c.places = append(c.holderRoom[:0], &c.pool.root), c.placeRoom[:0]
	for i, name := range owner {
		group := c.holders[i]
		member := group.members[name]
		if member == nil {
			member = &holder{name: name}
			lists.Put(&group.members, name, member)
			if p := c.pool; i == 0 && p.spared > 0 && (!p.crowded || p.sparedParties < MostSpared) {
				member.spared = p.spared
				p.sparedParties++
			}
		}
		c.holders = append(c.holders, member)
	}
	c.count(c.size)
	for _, h := range c.holders {
		c.places = append(c.places, h.claims.PushBack(c))
	}
}

func (c *Claim) leave() {
	if c.holders != nil {
		c.count(-c.size)
	}
	for i, h := range c.holders {
		h.claims.Remove(c.places[i])
		if i > 0 && h.claims.Len() == 0 {
			delete(c.holders[i-1].members, h.name)
			if h.spared > 0 {
				c.pool.sparedParties--
			}
		}
	}
	clear(c.holderRoom[:])
	clear(c.placeRoom[:])
	c.holders, c.places = nil, nil
}
