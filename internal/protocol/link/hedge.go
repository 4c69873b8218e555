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
	for started := 0; len(errs) < len(candidates); {
		var later <-chan time.Time
		if started < len(candidates) {
			go func(candidate C) {
				value, err := try(ctx, candidate)
				outcomes <- outcome{value, err}
			}(candidates[started])
			started++
			later = time.After(delay)
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			errs = append(errs, o.err)
		case <-later:
		case <-ctx.Done():
			return none, errors.Join(append(errs, context.Cause(ctx))...)
		}
	}
	if len(errs) == 0 {
		return none, errors.New("there is nobody to ask")
	}
	return none, errors.Join(errs...)
}
