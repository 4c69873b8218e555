package link

import (
	"context"
	"io"
	"sync/atomic"
)

type progressKey struct{}

// WithProgress returns a context whose calls add the bytes of their answers to received, as those arrive.
func WithProgress(ctx context.Context, received *atomic.Int64) context.Context {
	outer, _ := ctx.Value(progressKey{}).([]*atomic.Int64)
	return context.WithValue(ctx, progressKey{}, append([]*atomic.Int64{received}, outer...))
}

// countStep counts a step towards an answer as one byte of it.
func countStep(ctx context.Context) {
	counters, _ := ctx.Value(progressKey{}).([]*atomic.Int64)
	for _, counter := range counters {
		counter.Add(1)
	}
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
