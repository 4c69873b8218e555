package link

import (
	"context"
	"errors"
	"fmt"
)

// Gather calls try for all the candidates at once, and returns the first n answers that agree.
// Two answers agree if key gives both the same value; with a nil key, any n successes will do.
//
// It fails as soon as too few calls are left for that, with the last call's error. It does not wait
// for slower calls, and leaves them running until ctx ends, so that a write can reach everyone.
func Gather[C, T any](ctx context.Context, candidates []C, n int, key func(T) string, try func(context.Context, C) (T, error)) ([]T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, len(candidates))
	for _, candidate := range candidates {
		go func() {
			value, err := try(ctx, candidate)
			outcomes <- outcome{value, err}
		}()
	}
	var (
		poll   = NewPoll[int, string](n)
		byKey  = map[string][]T{}
		reason = errDisagreement
	)
	for arrived := 0; ; arrived++ {
		leading, short := poll.Leading()
		if short == 0 {
			return byKey[leading], nil
		}
		if short > len(candidates)-arrived {
			return nil, fmt.Errorf("it takes %d of %d answers: %w", n, len(candidates), reason)
		}
		var o outcome
		select {
		case o = <-outcomes:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if o.err != nil {
			reason = o.err
			continue
		}
		k := ""
		if key != nil {
			k = key(o.value)
		}
		poll.Add(arrived, k)
		byKey[k] = append(byKey[k], o.value)
	}
}

var errDisagreement = errors.New("too few of them agree")
