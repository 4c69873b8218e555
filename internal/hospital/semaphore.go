package hospital

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A semaphore shares out something scarce, to whoever is due first.
type semaphore struct {
	capacity int

	mu      sync.Mutex
	taken   int
	waiting []*permit // by due time, then by arrival
}

// A permit is a place in a semaphore's queue, and then a part of what the semaphore shares out.
type permit struct {
	semaphore   *semaphore
	due         time.Time
	least, most int
	admitted    chan struct{}
	held        int // guarded by semaphore.mu
}

// queue asks for least, and for up to most if that much is spare and nobody else is waiting.
// Nobody gets more than the capacity. The permit must be released.
func (g *semaphore) queue(due time.Time, least, most int) *permit {
	t := &permit{semaphore: g, due: due, least: min(least, g.capacity), most: most, admitted: make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	place := sort.Search(len(g.waiting), func(i int) bool { return g.waiting[i].due.After(due) })
	g.waiting = slices.Insert(g.waiting, place, t)
	g.admit()
	return t
}

// admit goes strictly in order, so that small requests cannot starve a large one.
func (g *semaphore) admit() {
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

// wait returns how much the permit was given.
func (t *permit) wait(ctx context.Context) (int, error) {
	select {
	case <-t.admitted:
	case <-ctx.Done():
	}
	t.semaphore.mu.Lock()
	defer t.semaphore.mu.Unlock()
	return t.held, ctx.Err()
}

// shrink gives back whatever an admitted permit holds beyond amount.
func (t *permit) shrink(amount int) {
	t.semaphore.mu.Lock()
	defer t.semaphore.mu.Unlock()
	t.keep(amount)
}

// release leaves the queue, or gives everything back. It may be called again.
func (t *permit) release() {
	g := t.semaphore
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = slices.DeleteFunc(g.waiting, func(other *permit) bool { return other == t })
	t.keep(0)
}

func (t *permit) keep(amount int) {
	extra := max(t.held-amount, 0)
	t.held -= extra
	t.semaphore.taken -= extra
	t.semaphore.admit()
}
