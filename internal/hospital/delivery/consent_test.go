package delivery

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Y7. Nobody calls for a recall, and the senders have ended, as when the ledger waits for nothing any more.
func TestNothingThatIsQueuedLeavesOnceConsentIsWithdrawn(t *testing.T) {
	for kind, all := range map[string]int64{"whole": 12 * 40, "fragments": 2 * 12 * 40, "commitments": 12 * 40} {
		synctest.Test(t, func(t *testing.T) {
			var (
				withdrawn   atomic.Bool
				came, looks atomic.Int64
			)
			slow := func(stream context.Context, _ *wire.Request) error {
				came.Add(1)
				wait.For(stream, 2*time.Second)
				return nil
			}
			b := broadcasterTo(t, slices.Repeat([]call{slow}, 12)...)
			if kind == "fragments" {
				b.present().code, b.coded = fragments.CodeFor(12), fair.NewRates(1e8, 1e8)
			}
			consent := Consent{Holds: func() bool {
				looks.Add(1)
				return !withdrawn.Load()
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 500*ms)
			defer cancel()
			for tally := range uint64(40) {
				if kind == "commitments" {
					go b.Ask(ctx, tally, new(wire.Request), consent, func(int, *wire.Answer) (bool, error) { return false, nil })
				} else {
					go b.Deliver(ctx, tally, make([]byte, 100_000), owed, consent)
				}
			}
			time.Sleep(time.Second + ms)
			before, looked := came.Load(), looks.Load()
			withdrawn.Store(true)
			time.Sleep(watchEvery)
			if looks.Load() == looked {
				t.Errorf("%s: nobody reads the settings while requests lie on the line", kind)
			}
			time.Sleep(time.Hour)
			if before == 0 || before >= all || came.Load() != before {
				t.Errorf("%s: %d requests had left at the withdrawal, and %d in the end", kind, before, came.Load())
			}
		})
	}
}

func TestConsentIsWatchedOnlyWhileARequestCouldBeCalledBack(t *testing.T) {
	for cutLines, want := range []int64{0, int64(time.Minute / watchEvery)} {
		synctest.Test(t, func(t *testing.T) {
			b := broadcasterTo(t, hang, hang, hang, hang) // they wait for the ledger
			synctest.Wait()
			for _, r := range b.present().routes[cutLines:] {
				r.stream.(*pipe).isEmpty.Store(true)
			}
			var looks atomic.Int64
			go b.Ask(t.Context(), 1, new(wire.Request), Consent{Holds: func() bool { return looks.Add(1) > 0 }}, func(int, *wire.Answer) (bool, error) { return false, nil })
			time.Sleep(time.Minute + ms)
			if got := looks.Load() - 4; got != want {
				t.Errorf("with %d lines cut, it reads the settings %d times in a minute", cutLines, got)
			}
		})
	}
}
