package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheTimeoutWaitsForAnUploadThatMoves(t *testing.T) {
	for moves, want := range map[time.Duration]time.Duration{0: time.Minute, 3 * time.Minute: 4 * time.Minute, time.Hour: 310 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, r := time.Now(), &Remote{Timeout: time.Minute}
			ctx, cancel := r.LimitUpload(t.Context(), 8_000_000, func() (last time.Time) {
				if moves > 0 {
					last = began.Add(min(time.Since(began), moves))
				}
				return last
			})
			defer cancel()
			<-ctx.Done()
			if time.Since(began) != want || context.Cause(ctx) != timedOut(time.Minute) {
				t.Errorf("one that moves for %v ended after %v: %v", moves, time.Since(began), context.Cause(ctx))
			}
		})
	}
}
