package link

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// While a fetch gets so many bytes a second, nobody else is asked.
	steadyRate = 16 << 10
	// Those bytes may be a liar's junk. So another member is asked after so many delays in any case, which doubles each time.
	aloneDelays = 6
	// Each slowestFetch bytes that have come, of one answer, give a fetch another second.
	slowestFetch = 64 << 10
)

// A fetch is the state of one call of [Fetch].
type fetch struct {
	line            *Line
	delay, patience time.Duration
	// isQueued reports whether the newest call's answer should be on its way, given whether the node has had any bytes lately.
	isQueued func(lineMoves bool) bool
	giveUp   context.CancelCauseFunc

	received []atomic.Int64 // by call
	// These belong to the goroutine that calls lags.
	began, asked, came time.Time
	own, onLine        int64 // all that had come at the last look
	alone              time.Duration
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
		f.delay = share.hedgeDelay(delay, patience/2)
		// Every member gets its turn, however many before it are silent.
		f.patience = max(patience, f.delay*time.Duration(len(candidates)+1))
		f.isQueued = func(bool) bool { return share.isAnswering(candidates[newest.Load()], f.delay) }
	}
	ctx, f.giveUp = context.WithCancelCause(WithProgress(ctx, &line.received))
	defer f.giveUp(nil)
	now := time.Now()
	f.began, f.asked, f.came, f.onLine, f.alone = now, now, now, line.received.Load(), aloneDelays*f.delay
	order := make([]int, len(candidates))
	for i := range order {
		order[i] = i
	}
	answer, err = hedge(ctx, order, f.delay, f.lags, func(ctx context.Context, i int) (timed, error) {
		began, ask := time.Now(), line.asks.Add(1)
		newest.Store(int64(i))
		newestAsk.Store(ask)
		value, err := try(WithProgress(ctx, &f.received[i]), candidates[i])
		if err == nil {
			line.newestAnswered.Store(max(ask, line.newestAnswered.Load())) // a race can only lose a reason to ask another
			line.window.answered.Store(candidates[i], time.Now())
		}
		return timed{value, time.Since(began)}, err
	})
	return answer.value, err
}

// lags is called after each delay, and reports whether to ask another member.
func (f *fetch) lags() bool {
	var total, most int64
	for i := range f.received {
		total, most = total+f.received[i].Load(), max(most, f.received[i].Load())
	}
	onLine := f.line.received.Load()
	news := total - f.own
	lineMoves := onLine-f.onLine > news
	f.own, f.onLine = total, onLine
	if news > 0 {
		f.came = time.Now()
	}
	if time.Since(f.came) > f.patience || time.Since(f.began) > f.patience+time.Duration(most/slowestFetch)*time.Second {
		f.giveUp(errors.Join(errTooSlow, context.DeadlineExceeded))
	}
	switch {
	case (float64(news) >= steadyRate*f.delay.Seconds() || f.isQueued(lineMoves)) && time.Since(f.asked) < f.alone:
		return false
	case news > 0:
		f.alone = min(2*f.alone, time.Hour)
	}
	f.asked = time.Now()
	return true
}
