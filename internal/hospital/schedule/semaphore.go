package schedule

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A Semaphore shares out something scarce, to whoever is due first.
type Semaphore struct {
	Capacity int

	mu      sync.Mutex
	taken   int
	waiting []*Permit // by due time, then by arrival
}

// A Permit is a place in a semaphore's queue, and then a part of what the semaphore shares out.
type Permit struct {
	semaphore   *Semaphore
	due         time.Time
	panel       string // set only among the cores
	least, most int
	admitted    chan struct{}
	held        int // guarded by semaphore.mu
}

// Queue asks for least, and for up to most if that much is spare and no ordinary work is waiting.
// Nobody gets more than the capacity. The permit must be released.
func (s *Semaphore) Queue(due time.Time, least, most int) *Permit {
	return s.queueFor("", due, least, most)
}

func (s *Semaphore) queueFor(panel string, due time.Time, least, most int) *Permit {
	p := &Permit{semaphore: s, due: due, panel: panel}
	p.queue(least, most, due.Before)
	return p
}

// Requeue gives back what an admitted permit holds, and asks anew before anyone who is due later can take that.
func (p *Permit) Requeue(least, most int) {
	p.queue(least, most, func(other time.Time) bool { return !other.Before(p.due) })
}

func (p *Permit) queue(least, most int, goesBefore func(due time.Time) bool) {
	s := p.semaphore
	s.mu.Lock()
	defer s.mu.Unlock()
	p.least, p.most, p.admitted = min(least, s.Capacity), most, make(chan struct{})
	place := sort.Search(len(s.waiting), func(i int) bool { return goesBefore(s.waiting[i].due) })
	s.waiting = slices.Insert(s.waiting, place, p)
	p.keep(0)
}

// admit goes strictly in order, so that small requests cannot starve a large one.
func (s *Semaphore) admit() {
	for len(s.waiting) > 0 && s.taken+s.waiting[0].least <= s.Capacity {
		p := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		p.held = p.least
		if !s.hasWaiterBefore(afterOrdinaryWork) {
			p.held = min(p.most, s.Capacity-s.taken)
		}
		s.taken += p.held
		close(p.admitted)
	}
}

func (s *Semaphore) hasWaiterBefore(due time.Time) bool {
	return len(s.waiting) > 0 && s.waiting[0].due.Before(due)
}

// wantedBefore reports whether anyone who is due before a time is waiting.
func (s *Semaphore) wantedBefore(due time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasWaiterBefore(due)
}

// wantedElsewhere is wantedBefore for the work of all panels but one.
func (s *Semaphore) wantedElsewhere(panel string, due time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.waiting, func(p *Permit) bool { return p.panel != panel && p.due.Before(due) })
}

// backlog returns how much ordinary work is waiting.
func (s *Semaphore) backlog() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return sort.Search(len(s.waiting), func(i int) bool { return !s.waiting[i].due.Before(afterOrdinaryWork) })
}

// grow adds to an admitted permit what has become spare, and returns how much it then holds.
func (p *Permit) grow() int {
	s := p.semaphore
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.held > 0 && !s.hasWaiterBefore(afterOrdinaryWork) {
		extra := min(p.most-p.held, s.Capacity-s.taken)
		p.held, s.taken = p.held+extra, s.taken+extra
	}
	return p.held
}

// Wait returns how much the permit was given.
func (p *Permit) Wait(ctx context.Context) (int, error) {
	wait.On(ctx, p.admitted)
	p.semaphore.mu.Lock()
	defer p.semaphore.mu.Unlock()
	return p.held, ctx.Err()
}

// IsAdmitted reports whether Wait would return at once.
func (p *Permit) IsAdmitted() bool { return wait.Closed(p.admitted) }

// Shrink gives back whatever an admitted permit holds beyond amount.
func (p *Permit) Shrink(amount int) {
	p.semaphore.mu.Lock()
	defer p.semaphore.mu.Unlock()
	p.keep(amount)
}

// Release leaves the queue, or gives everything back. It may be called again.
func (p *Permit) Release() {
	s := p.semaphore
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Permit) bool { return other == p })
	p.keep(0)
}

func (p *Permit) keep(amount int) {
	extra := max(p.held-amount, 0)
	p.held -= extra
	p.semaphore.taken -= extra
	p.semaphore.admit()
}
