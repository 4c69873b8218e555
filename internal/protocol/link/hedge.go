package link

import (
	"context"
	"errors"
	"time"
)

// Hedge returns the first success among calls to try, one for each of the candidates in order.
// It starts the next call as soon as one fails or delay passes, and leaves the earlier ones
// running, so a paused member costs one delay and a slow one still gets its chance.
// If all fail, it returns their errors joined.
func Hedge[C, T any](ctx context.Context, candidates []C, delay time.Duration, try func(context.Context, C) (T, error)) (T, error) {
	return hedge(ctx, candidates, delay, func() bool { return true }, try)
}

// hedge asks lagging after each delay whether to start another call.
func hedge[C, T any](ctx context.Context, candidates []C, delay time.Duration, lagging func() bool, try func(context.Context, C) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	var (
		none     T
		errs     []error
		outcomes = make(chan outcome, len(candidates))
	)
	for started, another := 0, true; len(errs) < len(candidates); {
		if another && started < len(candidates) {
			go func(candidate C) {
				value, err := try(ctx, candidate)
				outcomes <- outcome{value, err}
			}(candidates[started])
			started++
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			errs, another = append(errs, o.err), true
		case <-time.After(delay):
			another = lagging()
		case <-ctx.Done():
			return none, errors.Join(append(errs, context.Cause(ctx))...)
		}
	}
	if len(errs) == 0 {
		return none, errors.New("there is nobody to ask")
	}
	return none, errors.Join(errs...)
}
