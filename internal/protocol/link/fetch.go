package link

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Each slowestFetch bytes that have come, of one answer, give a fetch another second.
const slowestFetch = 64 << 10

// A fetch is the state of one call of [Fetch].
type fetch struct {
	line            *Line
	delay, patience time.Duration
	// isQueued reports whether the newest call's answer should be on its way, given whether the node has had any bytes lately.
	isQueued func(lineMoves bool) bool
	giveUp   context.CancelCauseFunc

	flow     *Flow
	received []atomic.Int64 // by call
	// These belong to the goroutine that calls lags.
	began, came time.Time
	onLine      int64 // all that the node had had at the last look
}

// Fetch is [Hedge] for an answer that may take a while to cross a line. It asks the next member only if this answer is not coming,
// and a full line does not explain that. It gives up after patience, and later the more bytes have come.
func Fetch[C comparable, T any](ctx context.Context, line *Line, candidates []C, delay, patience time.Duration, try func(context.Context, C) (T, error)) (_ T, err error) {
	type timed struct {
		value T
		took  time.Duration
	}
	var (
		answer            timed
		newest, newestAsk atomic.Int64 // its place among the candidates, and its number on the line
	)
	f := &fetch{line: line, delay: delay, patience: patience, received: make([]atomic.Int64, len(candidates))}
	// The line is not to blame if it has brought the answer to a later call.
	f.isQueued = func(lineMoves bool) bool { return lineMoves && line.newestAnswered.Load() < newestAsk.Load() }
	if bytes, inBackground := ctx.Value(windowKey{}).(int); inBackground {
		share := windowShare{line.window, bytes}
		if !share.enter(ctx) {
			return answer.value, context.Cause(ctx)
		}
		defer func() { share.leave(answer.took, err) }()
		candidates = idlestFirst(line.window, candidates)
		f.delay = share.hedgeDelay(delay, patience/2)
		// Every member gets its turn, however many before it are silent.
		f.patience = max(patience, f.delay*time.Duration(len(candidates)+1))
		f.isQueued = func(bool) bool { return share.isAnswering(candidates[newest.Load()], f.delay) }
	}
	f.flow = NewFlow(f.delay)
	ctx, f.giveUp = context.WithCancelCause(f.flow.Counting(WithProgress(ctx, &line.received)))
	defer f.giveUp(nil)
	now := time.Now()
	f.began, f.came, f.onLine = now, now, line.received.Load()
	order := lists.UpTo[int](len(candidates))
	answer, err = hedge(ctx, order, f.delay, f.lags, func(ctx context.Context, i int) (timed, error) {
		began, ask := time.Now(), line.asks.Add(1)
		newest.Store(int64(i))
		newestAsk.Store(ask)
		line.window.countCalls(candidates[i], 1)
		value, err := try(WithProgress(ctx, &f.received[i]), candidates[i])
		if err != nil {
			time.AfterFunc(failureCounts, func() { line.window.countCalls(candidates[i], -1) })
		} else {
			line.window.countCalls(candidates[i], -1)
			line.newestAnswered.Store(max(ask, line.newestAnswered.Load())) // a race can only lose a reason to ask another
			line.window.answered.Store(candidates[i], time.Now())
		}
		return timed{value, time.Since(began)}, err
	})
	return answer.value, err
}

// lags is called after each delay, and reports whether to ask another member.
func (f *fetch) lags() bool {
	var most int64
	for i := range f.received {
		most = max(most, f.received[i].Load())
	}
	onLine, news := f.line.received.Load(), f.flow.news()
	lineMoves := onLine-f.onLine > news
	f.onLine = onLine
	if news > 0 {
		f.came = time.Now()
	}
	if time.Since(f.came) > f.patience || time.Since(f.began) > f.patience+time.Duration(most/slowestFetch)*time.Second {
		f.giveUp(errors.Join(errTooSlow, context.DeadlineExceeded))
	}
	return f.flow.stalls(f.isQueued(lineMoves))
}
