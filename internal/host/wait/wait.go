// Package wait holds the small steps by which goroutines rest and wake each other.
package wait

import (
	"context"
	"time"
)

// For waits until d has passed or ctx has ended, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Until is [For] with a moment in place of a length of time.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

// Nudge wakes whoever waits on a channel with room for one. It never blocks.
func Nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
