// Package wait holds the small steps by which goroutines rest and wake each other.
package wait

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
)

// For waits until d has passed or ctx has ended, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // a timer that is already due can crash the race detector in virtual time (golang/go#78156)
		return ctx.Err() == nil
	}
	On(ctx, time.After(d))
	return ctx.Err() == nil
}

// On takes one value from a channel, or sees it closed, and reports false if ctx ends first. If both have happened, it may report either.
func On[T any](ctx context.Context, ch <-chan T) bool {
	select {
	case <-ch:
		return true
	case <-ctx.Done():
		return false
	}
}

// Send puts one value into a channel, and reports false if ctx ends first. If both could happen, either may.
func Send[T any](ctx context.Context, ch chan<- T, value T) bool {
	select {
	case ch <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// Until is [For] with a moment in place of a length of time.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

var started = time.Now()

// ToTick returns the time until the next multiple of a period since the process started.
// Loops that wait for that wake their process together, and a wake costs more than most of them do.
func ToTick(period time.Duration) time.Duration {
	return period - (time.Since(started)%period+period)%period // a test's clock may be before the start
}

// Backoff returns a wait that doubles with each earlier failure, from first up to most. Up to half
// of it is left out at random, so that callers which failed together do not all return together.
func Backoff(failures int, first, most time.Duration) time.Duration {
	full := min(first<<min(failures, 16), most)
	return full - rand.N(full/2+1)
}

// Nudge wakes whoever waits on a channel with room for one. It never blocks.
func Nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Closed reports whether a channel has been closed. It never blocks.
func Closed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

// Shared runs work once for all who ask for the same name meanwhile. The work goes on if they leave.
func Shared[T any](ctx context.Context, group *singleflight.Group, name string, work func() (T, error)) (none T, _ error) {
	select {
	case done := <-group.DoChan(name, func() (any, error) { return work() }):
		return done.Val.(T), done.Err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Each calls do for every item, with at most atOnce calls under way. When all have ended, it returns the first error.
func Each[T any](items []T, atOnce int, do func(i int, item T) error) error {
	var work errgroup.Group
	work.SetLimit(atOnce)
	for i, item := range items {
		work.Go(func() error { return do(i, item) })
	}
	return work.Wait()
}
