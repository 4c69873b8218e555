package link

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// While a fetch gets bytes at hedgeRate, nobody else is asked. That rate is halved for each member that is, down to leastHedgeRate.
	hedgeRate, leastHedgeRate = 4 << 20, 256 << 10
	// Those bytes may be a liar's junk. So another member is asked after so many delays in any case, which doubles each time.
	aloneDelays = 6
	// Each slowestFetch bytes that have come, of one answer, give a fetch another second.
	slowestFetch = 64 << 10
)

type progressKey struct{}

// WithProgress returns a context whose calls add the bytes of their answers to received, as those arrive.
func WithProgress(ctx context.Context, received *atomic.Int64) context.Context {
	outer, _ := ctx.Value(progressKey{}).([]*atomic.Int64)
	return context.WithValue(ctx, progressKey{}, append([]*atomic.Int64{received}, outer...))
}

// counted returns a body that adds to the counters in ctx.
func counted(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	counters, _ := ctx.Value(progressKey{}).([]*atomic.Int64)
	if counters == nil {
		return body
	}
	return &countedBody{body, counters}
}

type countedBody struct {
	io.ReadCloser
	counters []*atomic.Int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	for _, counter := range b.counters {
		counter.Add(int64(n))
	}
	return n, err
}

// Fetch is [Hedge] for an answer that may take a while to cross the link. More downloads would only share that link, so it asks
// the next member only if too few bytes have come during a delay. It gives up after patience, and later the more bytes have come.
// Many fetches at once need a [Window].
func Fetch[C comparable, T any](ctx context.Context, candidates []C, delay, patience time.Duration, try func(context.Context, C) (T, error)) (T, error) {
	if share, windowed := ctx.Value(windowKey{}).(windowShare); windowed {
		return fetchInWindow(ctx, share, candidates, delay, patience, try)
	}
	return fetch(ctx, candidates, delay, patience, hedgeRate, func() bool { return false }, try)
}

// fetch asks nobody else while bytes come at rate, a second, or while queued says that they will.
func fetch[C, T any](ctx context.Context, candidates []C, delay, patience time.Duration, rate float64, queued func() bool, try func(context.Context, C) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		received    = make([]atomic.Int64, len(candidates))
		order       = make([]int, len(candidates))
		began       = time.Now()
		last        int64 // all that had come at the last look
		alone       = aloneDelays * delay
		asked, came = began, began
	)
	for i := range order {
		order[i] = i
	}
	lagging := func() bool {
		var total, most int64
		for i := range received {
			total, most = total+received[i].Load(), max(most, received[i].Load())
		}
		news := total - last
		if news > 0 {
			last, came = total, time.Now()
		}
		if time.Since(came) > patience || time.Since(began) > patience+time.Duration(most/slowestFetch)*time.Second {
			cancel(errors.Join(errTooSlow, context.DeadlineExceeded))
		}
		switch {
		case (float64(news) >= rate*delay.Seconds() || queued()) && time.Since(asked) < alone:
			return false
		case news > 0:
			rate, alone = max(rate/2, min(rate, leastHedgeRate)), min(2*alone, time.Hour)
		}
		asked = time.Now()
		return true
	}
	return hedge(ctx, order, delay, lagging, func(ctx context.Context, i int) (T, error) {
		return try(WithProgress(ctx, &received[i]), candidates[i])
	})
}
