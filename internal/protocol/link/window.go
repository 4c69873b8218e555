package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastWindow, mostWindow = 96 << 10, 16 << 20
	// A window grows while answers take at most so much longer than the quickest has.
	queueTarget = 400 * time.Millisecond
)

// A Window bounds the bytes that a node has asked for in the background and not yet had. It follows the line as TCP's window does: it grows while
// answers come promptly, and shrinks once they queue. Without it, many fetches at once would each take the full line for a slow member, and ask another.
type Window struct {
	head  chan struct{} // a token for the caller at the head of the queue, so that small fetches cannot starve a large one
	freed chan struct{} // wakes that caller

	answered sync.Map // when each member last gave what a fetch asked for

	mu                      sync.Mutex
	size, used              int
	quickest, usual, spread time.Duration // of the times that answers take
}

// NewWindow returns a window that assumes a narrow line.
func NewWindow() *Window {
	return &Window{head: make(chan struct{}, 1), freed: make(chan struct{}, 1), size: leastWindow}
}

type windowKey struct{}

// A windowShare is what one fetch takes of a window.
type windowShare struct {
	*Window
	bytes int
}

// For returns a context in which each [Fetch] is for about so many bytes, and waits for room in the window.
func (w *Window) For(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, windowKey{}, windowShare{w, bytes})
}

// enter reports whether there was room before ctx ended. A fetch that is larger than the window goes alone.
func (s windowShare) enter(ctx context.Context) bool {
	select {
	case s.head <- struct{}{}:
		defer func() { <-s.head }()
	case <-ctx.Done():
		return false
	}
	for !s.take() {
		select {
		case <-s.freed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (s windowShare) take() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used > 0 && s.used+s.bytes > s.size {
		return false
	}
	s.used += s.bytes
	return true
}

// hedgeDelay returns how long to wait for a member's bytes. It follows the times of answers as TCP's timeout does.
func (s windowShare) hedgeDelay(least, most time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max(s.usual+4*s.spread, least), most)
}

// leave is told how long the member that gave the answer took, or why none did.
func (s windowShare) leave(took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Blobs that members say they lack take none of the line, and must not hold the rest up while one silent member is waited for.
	prompt := Denials(err) > 0
	if err == nil {
		if s.quickest == 0 || took < s.quickest {
			s.quickest = took
		}
		s.spread += ((took - s.usual).Abs() - s.spread) / 8
		s.usual += (took - s.usual) / 8
		prompt = took <= s.quickest+queueTarget
	}
	if !prompt {
		s.size = max(s.size-s.bytes/2, leastWindow)
	} else if 2*s.used >= s.size { // one that is not in use says nothing of the line
		s.size = min(s.size+s.bytes/2, mostWindow)
	}
	s.used -= s.bytes
	select {
	case s.freed <- struct{}{}:
	default:
	}
}

func fetchInWindow[C comparable, T any](ctx context.Context, share windowShare, candidates []C, delay, patience time.Duration, try func(context.Context, C) (T, error)) (T, error) {
	type timed struct {
		value T
		took  time.Duration
	}
	if !share.enter(ctx) {
		return timed{}.value, context.Cause(ctx)
	}
	delay = share.hedgeDelay(delay, patience/2)
	// Every member gets its turn, however many before it are silent.
	patience = max(patience, delay*time.Duration(len(candidates)+1))
	// A member that is answering other fetches has this one in its queue.
	var newest atomic.Pointer[C]
	queued := func() bool {
		asked := newest.Load()
		if asked == nil {
			return false
		}
		at, ever := share.answered.Load(*asked)
		return ever && time.Since(at.(time.Time)) < delay
	}
	answer, err := fetch(ctx, candidates, delay, patience, slowestPull, queued, func(ctx context.Context, candidate C) (timed, error) {
		newest.Store(&candidate)
		began := time.Now()
		value, err := try(ctx, candidate)
		if err == nil {
			share.answered.Store(candidate, time.Now())
		}
		return timed{value, time.Since(began)}, err
	})
	share.leave(answer.took, err)
	return answer.value, err
}
