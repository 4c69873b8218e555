package parallel

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAPausedPoolStartsNothingUntilItIsResumedOrCancelled(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var gate Gate
			var done atomic.Int64
			ctx, cancel := context.WithCancel(WithGate(t.Context(), &gate))
			defer cancel()
			gate.Pause()
			ended := make(chan error)
			go func() { ended <- New(ctx, 4).AtMost(3).Each(100, func(int) { done.Add(1) }) }()
			synctest.Wait()
			if done.Load() != 0 {
				t.Errorf("%d blocks ran while the gate was shut", done.Load())
			}
			release, want := gate.Resume, int64(100)
			if cancelled {
				release, want = cancel, 0
			}
			release()
			if err := <-ended; (err != nil) != cancelled || done.Load() != want {
				t.Errorf("cancelled %t: %d blocks ran, with the error %v", cancelled, done.Load(), err)
			}
		})
	}
}
