package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	leastWindow, mostWindow = 96 << 10, 32 << 20
	// A window grows while answers take at most so much longer than the quickest has.
	queueTarget = 400 * time.Millisecond
	// A call that fails counts as under way for so much longer, or a liar that answers at once would always be asked first.
	failureCounts = 10 * time.Second
)

// A window bounds the bytes that a node has asked for in the background and not yet had. It follows the line as TCP's window does: it grows while
// answers come promptly, and shrinks once they queue. So a rebuild leaves room for the messages that a score waits for.
type window struct {
	head  chan struct{} // a token for the caller at the head of the queue, so that small fetches cannot starve a large one
	freed chan struct{} // wakes that caller

	answered sync.Map // when each member last gave what a fetch asked for

	mu                      sync.Mutex
	size, used              int
	calls                   map[any]int   // under way, by member
	quickest, usual, spread time.Duration // of the times that answers take
}

// newWindow returns a window that assumes a narrow line.
func newWindow() *window {
	return &window{head: make(chan struct{}, 1), freed: make(chan struct{}, 1), size: leastWindow, calls: map[any]int{}}
}

type windowKey struct{}

// A windowShare is what one fetch takes of a window.
type windowShare struct {
	*window
	bytes int
}

// InBackground returns a context in which each [Fetch] is for about so many bytes, and waits for room on its line.
func InBackground(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, windowKey{}, bytes)
}

// Resized returns a context that is [InBackground] for so many bytes, if this one is for any.
func Resized(ctx context.Context, bytes int) context.Context {
	if ctx.Value(windowKey{}) == nil {
		return ctx
	}
	return InBackground(ctx, bytes)
}

// enter reports whether there was room before ctx ended. A fetch that is larger than the window goes alone.
func (s windowShare) enter(ctx context.Context) bool {
	if !wait.Send(ctx, s.head, struct{}{}) {
		return false
	}
	defer func() { <-s.head }()
	for !s.take() {
		if !wait.On(ctx, s.freed) {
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
		// A queue on the line delays most answers. If they are prompt, a late one shows only that its member is slow.
		prompt = min(took, s.usual) <= s.quickest+queueTarget
	}
	if !prompt {
		s.size = max(s.size-s.bytes/2, leastWindow)
	} else if 2*s.used >= s.size { // one that is not in use says nothing of the line
		s.size = min(s.size+s.bytes/2, mostWindow)
	}
	s.used -= s.bytes
	wait.Nudge(s.freed)
}

// PageBytes returns how much a fetch should ask for in a context: in the background, half of what the line has been seen to take at once.
func (l *Line) PageBytes(ctx context.Context) int {
	l.window.mu.Lock()
	defer l.window.mu.Unlock()
	if ctx.Value(windowKey{}) == nil {
		return mostWindow
	}
	return l.window.size / 2
}

// idlestFirst orders members by their calls under way, so that each is asked as often as it answers, and a slow one holds only its share of the window.
func idlestFirst[C comparable](w *window, members []C) []C {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(members), func(a, b C) int { return w.calls[a] - w.calls[b] })
}

func (w *window) countCalls(member any, more int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls[member] += more
	if w.calls[member] == 0 {
		delete(w.calls, member)
	}
}

// isAnswering reports whether a member has lately answered another fetch, and so has this one in its queue.
func (w *window) isAnswering(member any, within time.Duration) bool {
	at, ever := w.answered.Load(member)
	return ever && time.Since(at.(time.Time)) < within
}
