package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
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

func TestAnUploadIsSentAgainOnlyOnceItHasStopped(t *testing.T) {
	const size = 8 << 20
	for name, first := range map[string]struct {
		every, until time.Duration // it is heard from
		answers      bool
		want         time.Duration
	}{
		"is behind a narrow link": {time.Second, 200 * time.Second, true, 200 * time.Second},
		"stops halfway":           {time.Second, 100 * time.Second, false, 108 * time.Second},
		"only answers pings":      {2 * time.Second, time.Hour, false, 8 * time.Second},
		"feigns progress":         {time.Second, time.Hour, false, 270 * time.Second},
		"is paused":               {want: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{writes: pace{least: writeDelay}, members: []*member{{}, {}, {}, {}}}
			began, copies := time.Now(), atomic.Int32{}
			send := func(ctx context.Context, m *member) (any, error) {
				if copies.Add(1) > 1 {
					return nil, nil
				}
				for i := 0; i < 2 && first.every > 0; i++ {
					time.Sleep(time.Millisecond)
					m.traffic.heard()
				}
				for time.Since(began) < first.until && wait.For(ctx, first.every) {
					m.traffic.heard()
				}
				if !first.answers {
					<-ctx.Done()
				}
				return nil, nil
			}
			_, err := askSeveral(t.Context(), c, &c.writes, 1, size, send, func(any) (any, error) { return nil, nil })
			if took := time.Since(began).Truncate(time.Second); err != nil || took != first.want || (copies.Load() == 1) != first.answers {
				t.Errorf("a member that %s: got %v after %v and %d copies", name, err, took, copies.Load())
			}
		})
	}
}
