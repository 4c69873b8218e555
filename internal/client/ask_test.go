package client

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

// TestLiars has real clocks, so it shows only that a call ends. This shows how soon.
func TestALiarCostsACallOneDelayAtMost(t *testing.T) {
	for name, liar := range map[string]struct {
		err    error
		silent bool
		costs  time.Duration
	}{
		"lies":    {},
		"fails":   {err: errors.New("down")},
		"refuses": {err: wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no")},
		"is busy": {err: link.Busy("too many reads", 30*time.Second)},
		"is mute": {silent: true, costs: 300 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{reads: pace{least: readDelay}, members: []*member{{}, {}, {}, {}}}
			var first atomic.Pointer[member]
			send := func(ctx context.Context, m *member) (isTrue bool, _ error) {
				first.CompareAndSwap(nil, m)
				if m != first.Load() {
					return true, nil
				}
				if liar.silent {
					<-ctx.Done()
				}
				return false, liar.err
			}
			check := func(isTrue bool) (any, error) {
				if !isTrue {
					return nil, errors.New("false")
				}
				return nil, nil
			}
			began := time.Now()
			if _, err := ask(t.Context(), c, &c.reads, send, check); err != nil || time.Since(began) > liar.costs {
				t.Errorf("a member that %s: got %v after %v", name, err, time.Since(began))
			}
		})
	}
}
