package hospital

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type call = func(context.Context, []byte) error

func acknowledge(context.Context, []byte) error { return nil }

func hang(ctx context.Context, _ []byte) error {
	<-ctx.Done()
	return ctx.Err()
}

func refuse(reason wire.Reason) call {
	return func(context.Context, []byte) error { return link.Send(wire.Refuse(reason, "no")) }
}

// once fails the first call, and acknowledges the others.
func once(err error) call {
	var called atomic.Bool
	return func(context.Context, []byte) error {
		if called.Swap(true) {
			return nil
		}
		return err
	}
}

func broadcasterTo(t *testing.T, members ...call) *broadcaster {
	c := &broadcaster{life: t.Context()}
	for _, call := range members {
		c.routes = append(c.routes, &route{call: call})
	}
	return c
}

func TestDeliver(t *testing.T) {
	badProof, behind := refuse(wire.Reason_REASON_BAD_PROOF), refuse(wire.Reason_REASON_NOT_FOUND)
	for name, c := range map[string]struct {
		third, fourth call // two others acknowledge
		want          string
		least, most   time.Duration // of simulated time
	}{
		"one paused":       {acknowledge, hang, "", 0, 0},
		"one liar":         {once(errors.New("reset")), badProof, "", 1, 100 * ms},
		"one busy":         {once(link.Busy("full", 5*time.Second)), hang, "", 5 * time.Second, 5 * time.Second},
		"no quorum":        {hang, hang, "deadline", time.Minute, time.Minute},
		"one refuses only": {badProof, behind, "deadline", time.Minute, time.Minute},
		"two refuse":       {badProof, badProof, "2 members refused", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				start := time.Now()
				wantError(t, broadcasterTo(t, acknowledge, acknowledge, c.third, c.fourth).deliver(ctx, []byte("report")), c.want)
				if took := time.Since(start); took < c.least || took > c.most {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestPausedMemberHoldsLittleAndGetsTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 20 << 10
		var calls atomic.Int64
		resume := make(chan struct{})
		c := broadcasterTo(t, acknowledge, acknowledge, acknowledge, func(context.Context, []byte) error {
			calls.Add(1)
			<-resume
			return nil
		})
		for range 1000 {
			wantError(t, c.deliver(t.Context(), make([]byte, size)), "")
		}
		synctest.Wait()
		if calls.Load() != maxCalls {
			t.Errorf("%d calls are in flight", calls.Load())
		}
		close(resume)
		synctest.Wait()
		if want := int64(maxCalls + maxQueuedBytes/size); calls.Load() != want {
			t.Errorf("the member got %d reports on its return, want %d", calls.Load(), want)
		}
	})
}
