// Package fair shares what is scarce among parties, any of which may be flooding.
//
// A party alone may use everything. Under pressure, whoever holds the most gives way, so there are
// no per-party limits to tune. Everything here is safe for concurrent use, and bounded in memory.
package fair

import (
	"container/list"
	"sync"
)

// Pool shares a fixed amount of something that is held for a while, such as connections or memory.
type Pool struct {
	mu     sync.Mutex
	free   int
	owners map[string]*holdings
}

type holdings struct {
	size   int
	claims list.List // of *Claim, oldest first
}

// Claim is a part of a pool.
type Claim struct {
	pool  *Pool
	size  int
	evict func()

	owner string
	place *list.Element // nil once released or evicted
}

// NewPool returns a pool of this size.
func NewPool(size int) *Pool { return &Pool{free: size, owners: map[string]*holdings{}} }

// Claim takes a part of the pool. If there is no room it evicts the oldest claims of whoever holds
// the most, unless that would be owner itself: then it returns nil.
//
// evict is called with the pool locked, never after Release has returned, and must not wait.
func (p *Pool) Claim(owner string, size int, evict func()) *Claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.free < size {
		wanted := size
		if own := p.owners[owner]; own != nil {
			wanted += own.size
		}
		largest := p.largest()
		if largest == nil || largest.size <= wanted {
			return nil
		}
		victim := largest.claims.Front().Value.(*Claim)
		victim.leave()
		victim.evict()
	}
	c := &Claim{pool: p, size: size, evict: evict}
	c.join(owner)
	return c
}

func (p *Pool) largest() (largest *holdings) {
	for _, h := range p.owners {
		if largest == nil || h.size > largest.size {
			largest = h
		}
	}
	return largest
}

// Release gives the claim back. It does nothing the second time, or after an eviction.
func (c *Claim) Release() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.place != nil {
		c.leave()
	}
}

// Transfer puts the claim under another owner, for when its holder turns out to be known.
func (c *Claim) Transfer(owner string) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.place != nil && c.owner != owner {
		c.leave()
		c.join(owner)
	}
}

func (c *Claim) join(owner string) {
	h := c.pool.owners[owner]
	if h == nil {
		h = new(holdings)
		c.pool.owners[owner] = h
	}
	c.owner, c.place = owner, h.claims.PushBack(c)
	h.size += c.size
	c.pool.free -= c.size
}

func (c *Claim) leave() {
	h := c.pool.owners[c.owner]
	h.claims.Remove(c.place)
	c.place = nil
	h.size -= c.size
	c.pool.free += c.size
	if h.claims.Len() == 0 {
		delete(c.pool.owners, c.owner)
	}
}
