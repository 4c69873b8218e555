package hospital

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

const (
	// defaultHeavyMiB leaves the rest of 1 GiB to the program, its idle sandboxes and light models.
	defaultHeavyMiB = 640
	// A model that takes no more than lightBytes is not counted, and so never waits for a heavy one.
	lightBytes = 48 << 20
	// After a task has held returnBytes, what it left goes back to the system before another may take its place.
	returnBytes = 128 << 20
	// mostRestarts is how often a large run loses its work to other models. After that it goes in parts, and gives way between those.
	mostRestarts = 1
	// partTime is how much of the run's slot such a part takes. The run has a third of a busy hospital, so a part lasts a quarter of the usual stall time at most.
	partTime = 5 * time.Second
	// exitTime is for freeing the memory of a run's child, each time that it gives way.
	exitTime = 500 * time.Millisecond
	// longestExit is how long a sandbox that has been ended may keep others from its memory.
	longestExit = 10 * time.Second
)

// heavyMemory is shared by the heavy models of all tiers, whose own bounds add up to gigabytes. A paused run keeps its
// memory, so one that must give way is ended, and begins again later. It is safe for concurrent use.
type heavyMemory struct {
	mu               sync.Mutex
	size, taken      int
	holders, waiting []*hold // in the order in which they came, but runs that have overrun wait last
}

// A precedence says whom a hold gives way to.
type precedence int

const (
	firm        precedence = iota
	restartable            // to a firm one
	lastOfAll              // to any other
)

// A hold is one attempt's part of the heavy memory. It starts empty. One goroutine at a time calls its methods.
type hold struct {
	memory     *heavyMemory
	precedence precedence
	admitted   chan struct{}
	giveWay    context.CancelCauseFunc // ends the attempt

	bytes, wanted int // guarded by the memory's lock
}

// errGaveWay is the cause that ends an attempt whose memory is needed.
var errGaveWay = errors.New("other work needs this model's memory")

// counted returns what a need takes of the memory: nothing if it is light, and all of it at most.
func (m *heavyMemory) counted(bytes int) int {
	if bytes <= lightBytes {
		return 0
	}
	return min(bytes, m.size)
}

// wait fills an empty hold, after those that came before. Nothing waits while it holds some, so no two can deadlock.
func (h *hold) wait(ctx context.Context, bytes int) error {
	m := h.memory
	if m.counted(bytes) == 0 {
		return nil
	}
	m.mu.Lock()
	h.wanted, h.admitted = m.counted(bytes), make(chan struct{})
	place := slices.IndexFunc(m.waiting, func(other *hold) bool { return other.precedence == lastOfAll })
	if place < 0 || h.precedence == lastOfAll {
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
func (m *heavyMemory) arrange() {
	for len(m.waiting) > 0 && m.taken+m.waiting[0].wanted <= m.size {
		h := m.waiting[0]
		m.waiting = slices.Delete(m.waiting, 0, 1)
		h.set(h.wanted)
		close(h.admitted)
	}
	if len(m.waiting) == 0 {
		return
	}
	next := m.waiting[0]
	var yielding []*hold
	lacking := m.taken + next.wanted - m.size
	for s := lastOfAll; s > next.precedence; s-- {
		for _, h := range m.holders {
			if h.precedence == s && lacking > 0 {
				yielding, lacking = append(yielding, h), lacking-h.bytes
			}
		}
	}
	for i := 0; lacking <= 0 && i < len(yielding); i++ {
		yielding[i].giveWay(errGaveWay)
	}
}

// isWanted reports whether any but a run that has overrun is waiting.
func (m *heavyMemory) isWanted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.waiting) > 0 && m.waiting[0].precedence != lastOfAll
}

func (h *hold) set(bytes int) {
	m := h.memory
	m.taken, h.bytes = m.taken+bytes-h.bytes, bytes
	m.holders = slices.DeleteFunc(m.holders, func(other *hold) bool { return other == h })
	if bytes > 0 {
		m.holders = append(m.holders, h)
	}
}

// grow raises a hold to so many bytes, if that takes no waiting. An empty one does not pass those that wait.
func (h *hold) grow(bytes int) bool {
	m := h.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes = m.counted(bytes)
	if bytes <= h.bytes {
		return true
	}
	if m.taken+bytes-h.bytes > m.size || (h.bytes == 0 && len(m.waiting) > 0 && m.waiting[0].precedence != lastOfAll) {
		return false
	}
	h.set(bytes)
	return true
}

// shrink gives back all but so many bytes, and leaves the queue. What the last step left for the collector is returned first.
func (h *hold) shrink(bytes int) {
	m := h.memory
	m.mu.Lock()
	held := h.bytes
	m.mu.Unlock()
	if held >= returnBytes {
		debug.FreeOSMemory()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(other *hold) bool { return other == h })
	h.set(min(h.bytes, m.counted(bytes)))
	m.arrange()
}

// releaseAfter empties a hold once its sandbox, if it had one, has let go of its memory. On a busy machine that can take a while, and the report need not wait.
func (h *hold) releaseAfter(childEnded <-chan struct{}) {
	if childEnded == nil {
		h.shrink(0)
		return
	}
	go func() {
		awaitExit(childEnded)
		h.shrink(0)
	}()
}

func awaitExit(childEnded <-chan struct{}) {
	select {
	case <-childEnded:
	case <-time.After(longestExit):
	}
}

// withHold calls one attempt's work with an empty hold. It returns errChangedTier if the attempt had to give way.
func (t *task) withHold(ctx context.Context, work func(context.Context, *hold) error) error {
	ctx, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	h := &hold{memory: &t.scheduler.heavy, giveWay: giveWay}
	switch {
	case t.form.Tally.Proof != nil: // how soon a proof stops could show how far it had come
	case t.tier == overrun:
		h.precedence = lastOfAll
	case t.tier == large && t.restarts < mostRestarts:
		h.precedence = restartable
	}
	defer func() { h.releaseAfter(t.childEnded) }()
	err := work(ctx, h)
	if err != nil && errors.Is(context.Cause(ctx), errGaveWay) {
		t.restarts++
		t.log.Warn("a run must begin again, since another model needs its memory; a higher heavy_models_mib would let both go on", "tally", t.form.Tally.Number)
		return errChangedTier
	}
	return err
}

// need makes sure of the memory for a task's next step. If that would take waiting, the task starts again and waits before it
// fetches its model. An ordinary one does so in the long tier, where it keeps no light model from its turn.
func (t *task) need(h *hold, bytes int) error {
	if h.grow(bytes) {
		return nil
	}
	t.needs = max(t.needs, bytes)
	t.moveTo(long)
	return errChangedTier
}
