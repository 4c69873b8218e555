package link

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// While an answer comes at so many bytes a second, nobody else is asked.
	steadyRate = 16 << 10
	// Those bytes may be a liar's junk. So another member is asked after so many delays in any case, which doubles each time.
	aloneDelays = 6
)

// A Flow tells an answer that is on its way from one that is not coming. One goroutine may call [Flow.Stalls].
type Flow struct {
	received atomic.Int64

	seen          int64 // all that had come at the last look
	looked, asked time.Time
	alone         time.Duration
}

// NewFlow returns one for an answer that is asked for now, and would be asked of another member after delay if nothing came.
func NewFlow(delay time.Duration) *Flow {
	return &Flow{looked: time.Now(), asked: time.Now(), alone: aloneDelays * delay}
}

// Counting returns the context in which to ask for the answer.
func (f *Flow) Counting(ctx context.Context) context.Context { return WithProgress(ctx, &f.received) }

// Stalls is called after each delay, and reports whether to ask another member. The answer may be waiting behind a download on its line.
func (f *Flow) Stalls(line *Line) bool { return f.stalls(line != nil && line.pulls.Load() > 0) }

func (f *Flow) news() int64 { return f.received.Load() - f.seen }

func (f *Flow) stalls(isQueued bool) bool {
	news, since := f.news(), time.Since(f.looked)
	f.seen, f.looked = f.seen+news, time.Now()
	switch {
	case (float64(news) >= steadyRate*since.Seconds() || isQueued) && time.Since(f.asked) < f.alone:
		return false
	case news > 0:
		f.alone = min(2*f.alone, time.Hour)
	}
	f.asked = time.Now()
	return true
}
