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

// queue asks for least, and for up to most if that much is spare and no ordinary work is waiting.
// Nobody gets more than the capacity. The permit must be released.
func (s *semaphore) queue(due time.Time, least, most int) *permit {
	p := &permit{semaphore: s, due: due, least: min(least, s.capacity), most: most, admitted: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	place := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].due.After(due) })
	s.waiting = slices.Insert(s.waiting, place, p)
	s.admit()
	return p
}

// admit goes strictly in order, so that small requests cannot starve a large one.
func (s *semaphore) admit() {
	for len(s.waiting) > 0 && s.taken+s.waiting[0].least <= s.capacity {
		p := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		p.held = p.least
		if !s.hasWaiterBefore(afterOrdinaryWork) {
			p.held = min(p.most, s.capacity-s.taken)
		}
		s.taken += p.held
		close(p.admitted)
	}
}

func (s *semaphore) hasWaiterBefore(due time.Time) bool {
	return len(s.waiting) > 0 && s.waiting[0].due.Before(due)
}

// wantedBefore reports whether anyone who is due before a time is waiting.
func (s *semaphore) wantedBefore(due time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasWaiterBefore(due)
}

// grow adds to an admitted permit what has become spare, and returns how much it then holds.
func (p *permit) grow() int {
	s := p.semaphore
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.held > 0 && !s.hasWaiterBefore(afterOrdinaryWork) {
		extra := min(p.most-p.held, s.capacity-s.taken)
		p.held, s.taken = p.held+extra, s.taken+extra
	}
	return p.held
}

// wait returns how much the permit was given.
func (p *permit) wait(ctx context.Context) (int, error) {
	select {
	case <-p.admitted:
	case <-ctx.Done():
	}
	p.semaphore.mu.Lock()
	defer p.semaphore.mu.Unlock()
	return p.held, ctx.Err()
}

// shrink gives back whatever an admitted permit holds beyond amount.
func (p *permit) shrink(amount int) {
	p.semaphore.mu.Lock()
	defer p.semaphore.mu.Unlock()
	p.keep(amount)
}

// release leaves the queue, or gives everything back. It may be called again.
func (p *permit) release() {
	s := p.semaphore
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other *permit) bool { return other == p })
	p.keep(0)
}

func (p *permit) keep(amount int) {
	extra := max(p.held-amount, 0)
	p.held -= extra
	p.semaphore.taken -= extra
	p.semaphore.admit()
}
