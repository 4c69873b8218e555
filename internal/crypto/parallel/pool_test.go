package parallel

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
)

func TestBlocksAreUsedInTurn(t *testing.T) {
	const n, grain = 1000, 3
	stop := errors.New("stop")
	for _, want := range []error{nil, stop, context.Canceled} {
		ctx, cancel := context.WithCancel(t.Context())
		var used []int
		err := InTurn(New(ctx, 4), n, grain, func(s *[]int, from, to int) {
			*s = (*s)[:0]
			for i := from; i < to; i++ {
				*s = append(*s, i)
				runtime.Gosched()
			}
		}, func(s *[]int, from, _ int) error {
			used = append(used, *s...)
			if from == 300 && want == context.Canceled {
				cancel()
			}
			return map[bool]error{true: stop}[from == 300 && want == stop]
		})
		cancel()
		if err != want || !slices.IsSorted(used) || used[len(used)-1] != len(used)-1 || (len(used) == n) != (want == nil) {
			t.Errorf("%d were used, ending with %v and not %v", len(used), err, want)
		}
	}
}
