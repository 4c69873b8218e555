package hospital

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A gate shares out something scarce, to whoever is due first.
type gate struct {
	capacity int

	mu      sync.Mutex
	taken   int
	waiting []*ticket // by due time, then by arrival
}

// A ticket is a place in a gate's queue, and then a part of what the gate shares out.
type ticket struct {
	gate        *gate
	due         time.Time
	least, most int
	admitted    chan struct{}
	held        int // guarded by gate.mu
}

// queue asks for least, and for up to most if that much is spare and nobody else is waiting.
// Nobody gets more than the capacity. The ticket must be released.
func (g *gate) queue(due time.Time, least, most int) *ticket {
	t := &ticket{gate: g, due: due, least: min(least, g.capacity), most: most, admitted: make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	place := sort.Search(len(g.waiting), func(i int) bool { return g.waiting[i].due.After(due) })
	g.waiting = slices.Insert(g.waiting, place, t)
	g.admit()
	return t
}

// admit goes strictly in order, so that small requests cannot starve a large one.
func (g *gate) admit() {
	for len(g.waiting) > 0 && g.taken+g.waiting[0].least <= g.capacity {
		t := g.waiting[0]
		g.waiting = slices.Delete(g.waiting, 0, 1)
		t.held = t.least
		if len(g.waiting) == 0 {
			t.held = min(t.most, g.capacity-g.taken)
		}
		g.taken += t.held
		close(t.admitted)
	}
}

// wait returns how much the ticket was given.
func (t *ticket) wait(ctx context.Context) (int, error) {
	select {
	case <-t.admitted:
	case <-ctx.Done():
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	return t.held, ctx.Err()
}

// shrink gives back whatever an admitted ticket holds beyond amount.
func (t *ticket) shrink(amount int) {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.keep(amount)
}

// release leaves the queue, or gives everything back. It may be called again.
func (t *ticket) release() {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = slices.DeleteFunc(g.waiting, func(other *ticket) bool { return other == t })
	t.keep(0)
}

func (t *ticket) keep(amount int) {
	extra := max(t.held-amount, 0)
	t.held -= extra
	t.gate.taken -= extra
	t.gate.admit()
}
