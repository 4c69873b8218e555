package link

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

func TestAFetchNeitherCrowdsASlowLinkNorWaitsLongForJunk(t *testing.T) {
	const tick, size = 10 * time.Millisecond, 8 << 20
	for name, c := range map[string]struct {
		rate   int64 // of the link, in bytes a second
		liars  int
		within time.Duration
	}{
		"a slow link":         {500 << 10, 0, 2 * time.Minute},
		"a liar's quick junk": {100 << 20, 1, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sharing atomic.Int64
			began := time.Now()
			_, err := Fetch(t.Context(), NewLine(), []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, 300*time.Millisecond, 10*time.Second, func(ctx context.Context, member int) (int, error) {
				counters := ctx.Value(progressKey{}).([]*atomic.Int64)
				sharing.Add(1)
				for (member < c.liars || counters[0].Load() < size) && wait.For(ctx, tick) {
					for _, counter := range counters {
						counter.Add(c.rate / int64(time.Second/tick) / sharing.Load())
					}
				}
				return member, ctx.Err()
			})
			if took := time.Since(began); err != nil || took > c.within {
				t.Errorf("with %s it took %v, and gave %v", name, took, err)
			}
		})
	}
}
