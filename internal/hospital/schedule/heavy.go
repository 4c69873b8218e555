package schedule

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

const (
	// DefaultHeavyMiB leaves the rest of 1 GiB to the program, its idle sandboxes and light models.
	DefaultHeavyMiB = 640
	// A model that takes no more than LightBytes is not counted, and so never waits for a heavy one.
	LightBytes = 48 << 20
	// After a task has held returnBytes, what it left goes back to the system before another may take its place.
	returnBytes = 128 << 20
	// longestExit is how long a sandbox that has been ended may keep others from its memory.
	longestExit = 10 * time.Second
)

// HeavyMemory is shared by the heavy models of all tiers, whose own bounds add up to gigabytes. A paused run keeps its
// memory, so one that must give way is ended, and begins again later. It is safe for concurrent use.
type HeavyMemory struct {
	mu               sync.Mutex
	Size, taken      int
	holders, waiting []*Hold // in the order in which they came, but runs that have overrun wait last
}

// A Precedence says whom a hold gives way to.
type Precedence int

const (
	Firm        Precedence = iota
	Restartable            // to a firm one
	LastOfAll              // to any other
)

// A Hold is one attempt's part of the heavy memory. It starts empty. One goroutine at a time calls its methods.
type Hold struct {
	memory     *HeavyMemory
	precedence Precedence
	admitted   chan struct{}
	giveWay    context.CancelCauseFunc // ends the attempt

	bytes, wanted int // guarded by the memory's lock
}

// NewHold returns an empty hold, which calls giveWay if its memory is needed.
func (m *HeavyMemory) NewHold(p Precedence, giveWay context.CancelCauseFunc) *Hold {
	return &Hold{memory: m, precedence: p, giveWay: giveWay}
}

// ErrGaveWay is the cause that ends an attempt whose memory is needed.
var ErrGaveWay = errors.New("other work needs this model's memory")

// counted returns what a need takes of the memory: nothing if it is light, and all of it at most.
func (m *HeavyMemory) counted(bytes int) int {
	if bytes <= LightBytes {
		return 0
	}
	return min(bytes, m.Size)
}

// Wait fills an empty hold, after those that came before. Nothing waits while it holds some, so no two can deadlock.
func (h *Hold) Wait(ctx context.Context, bytes int) error {
	m := h.memory
	if m.counted(bytes) == 0 {
		return nil
	}
	m.mu.Lock()
	h.wanted, h.admitted = m.counted(bytes), make(chan struct{})
	place := slices.IndexFunc(m.waiting, func(other *Hold) bool { return other.precedence == LastOfAll })
	if place < 0 || h.precedence == LastOfAll {
		place = len(m.waiting)
	}
	m.waiting = slices.Insert(m.waiting, place, h)
	m.arrange()
	m.mu.Unlock()
	select {
	case <-h.admitted:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// arrange admits those that fit, in order. It then asks holders to give way to the next, if that would make room for it.
func (m *HeavyMemory) arrange() {
	for len(m.waiting) > 0 && m.taken+m.waiting[0].wanted <= m.Size {
		h := m.waiting[0]
		m.waiting = slices.Delete(m.waiting, 0, 1)
		h.set(h.wanted)
		close(h.admitted)
	}
	if len(m.waiting) == 0 {
		return
	}
	next := m.waiting[0]
	var yielding []*Hold
	lacking := m.taken + next.wanted - m.Size
	for s := LastOfAll; s > next.precedence; s-- {
		for _, h := range m.holders {
			if h.precedence == s && lacking > 0 {
				yielding, lacking = append(yielding, h), lacking-h.bytes
			}
		}
	}
	for i := 0; lacking <= 0 && i < len(yielding); i++ {
		yielding[i].giveWay(ErrGaveWay)
	}
}

// IsWanted reports whether any but a run that has overrun is waiting.
func (m *HeavyMemory) IsWanted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.waiting) > 0 && m.waiting[0].precedence != LastOfAll
}

func (h *Hold) set(bytes int) {
	m := h.memory
	m.taken, h.bytes = m.taken+bytes-h.bytes, bytes
	m.holders = slices.DeleteFunc(m.holders, func(other *Hold) bool { return other == h })
	if bytes > 0 {
		m.holders = append(m.holders, h)
	}
}

// Grow raises a hold to so many bytes, if that takes no waiting. An empty one does not pass those that wait.
func (h *Hold) Grow(bytes int) bool {
	m := h.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes = m.counted(bytes)
	if bytes <= h.bytes {
		return true
	}
	if m.taken+bytes-h.bytes > m.Size || (h.bytes == 0 && len(m.waiting) > 0 && m.waiting[0].precedence != LastOfAll) {
		return false
	}
	h.set(bytes)
	return true
}

// Shrink gives back all but so many bytes, and leaves the queue. What the last step left for the collector is returned first.
func (h *Hold) Shrink(bytes int) {
	m := h.memory
	m.mu.Lock()
	held := h.bytes
	m.mu.Unlock()
	if held >= returnBytes {
		debug.FreeOSMemory()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(other *Hold) bool { return other == h })
	h.set(min(h.bytes, m.counted(bytes)))
	m.arrange()
}

// ReleaseAfter empties a hold once its sandbox, if it had one, has let go of its memory. On a busy machine that can take a while, and the report need not wait.
func (h *Hold) ReleaseAfter(childEnded <-chan struct{}) {
	if childEnded == nil {
		h.Shrink(0)
		return
	}
	go func() {
		awaitExit(childEnded)
		h.Shrink(0)
	}()
}

func awaitExit(childEnded <-chan struct{}) {
	select {
	case <-childEnded:
	case <-time.After(longestExit):
	}
}
