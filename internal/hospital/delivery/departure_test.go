package delivery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P982. Each report is delivered with and without a withdrawal, and twelve members note what they are sent and when their streams end.
func TestMembersSeeTheSameWhetherOrNotAPatientWithdraws(t *testing.T) {
	const never, givenUp = 24 * time.Hour, giveUpAfter + Heartbeat
	for name, c := range map[string]struct {
		answerIn, owedFor time.Duration
		silent            int           // how many members answer nothing
		confirmed         time.Duration // when the withdrawal takes effect
		want              error
	}{
		"a quick line":                 {500 * ms, time.Hour, 0, 500 * ms, context.DeadlineExceeded},
		"a narrow line":                {5 * time.Minute, time.Hour, 0, 5 * time.Minute, context.DeadlineExceeded},
		"three members down":           {500 * ms, time.Hour, 3, 500 * ms, context.DeadlineExceeded},
		"one short of a quorum":        {500 * ms, time.Hour, 4, givenUp, ErrGivenUp},
		"a line that is down":          {500 * ms, time.Hour, 12, givenUp, ErrGivenUp},
		"no longer owed, line narrow":  {5 * time.Minute, 50 * ms, 0, 5 * time.Minute, context.DeadlineExceeded},
		"no longer owed, line is down": {500 * ms, 50 * ms, 12, givenUp, context.DeadlineExceeded},
	} {
		watch := func(inFragments, withdraws bool) (seen []string) {
			synctest.Test(t, func(t *testing.T) {
				var (
					mu        sync.Mutex
					notes     []string
					withdrawn atomic.Bool
					waiting   atomic.Int64
				)
				began, members := time.Now(), make([]call, 12)
				for i := range members {
					members[i] = func(stream context.Context, request *wire.Request) error {
						came, answerIn := time.Since(began), c.answerIn
						if i < c.silent {
							answerIn = never
						}
						waiting.Add(1)
						wait.For(stream, answerIn)
						waiting.Add(-1)
						mu.Lock()
						defer mu.Unlock()
						notes = append(notes, fmt.Sprintf("%d: %T from %v to %v", i, request.Is, came, time.Since(began)))
						return stream.Err()
					}
				}
				b := broadcasterTo(t, members...)
				for _, r := range b.present().routes[:c.silent] {
					r.stream.(*pipe).isSilent.Store(true)
				}
				if inFragments {
					b.present().code, b.coded = fragments.CodeFor(len(members)), fair.NewRates(1e6, 1e6)
				}
				ctx, cancel := context.WithTimeout(t.Context(), c.owedFor)
				defer cancel()
				ended := make(chan error, 1)
				go func() { ended <- b.Deliver(ctx, 1, make([]byte, 100_000), owed, until(&withdrawn)) }()
				time.Sleep(100 * ms)
				if withdraws {
					withdrawn.Store(true)
					b.RecallReports()
					b.AwaitDepartures(t.Context())
					synctest.Wait()
					if took := time.Since(began); took != c.confirmed || (took == givenUp && waiting.Load() > 0) {
						t.Errorf("%s: the withdrawal takes effect after %v, with %d requests on their way", name, took, waiting.Load())
					}
				}
				if err := <-ended; !errors.Is(err, c.want) {
					t.Errorf("%s: the sender is told %v", name, err)
				}
				time.Sleep(2 * never)
				for range b.departures.Range {
					t.Errorf("%s: the report is still followed", name)
				}
				mu.Lock()
				defer mu.Unlock()
				seen = slices.Sorted(slices.Values(notes))
			})
			return seen
		}
		for _, inFragments := range []bool{false, true} {
			if with, without := watch(inFragments, true), watch(inFragments, false); len(with) < 12 || !slices.Equal(with, without) {
				t.Errorf("%s: members see\n%q\nwith a withdrawal, and otherwise\n%q", name, with, without)
			}
		}
	}
}

func until(withdrawn *atomic.Bool) Consent {
	return Consent{IsCurrent: func() bool { return !withdrawn.Load() }}
}

func TestAWithdrawalStopsEveryReportOfWhichNothingWasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			withdrawn atomic.Bool
			copies    [40]atomic.Int64
			leavings  [40]atomic.Int64
			errs      [40]error
			senders   sync.WaitGroup
		)
		member := func(stream context.Context, request *wire.Request) error {
			copies[request.GetReport()[0]].Add(1)
			if !wait.For(stream, 2*time.Second) {
				t.Error("a stream was ended")
			}
			return nil
		}
		b := broadcasterTo(t, member, member, member, member)
		for i := range errs {
			senders.Go(func() {
				consent := until(&withdrawn)
				consent.Leaving = func() { leavings[i].Add(1) }
				errs[i] = b.Deliver(t.Context(), uint64(i), slices.Repeat([]byte{byte(i)}, 50_000), notOwed, consent)
			})
			synctest.Wait() // or each member could be sent other ones first, and all would have begun
		}
		time.Sleep(time.Second)
		var hadBegun [40]bool
		for i := range hadBegun {
			hadBegun[i] = copies[i].Load() > 0
		}
		withdrawn.Store(true)
		b.RecallReports()
		if err := b.Deliver(t.Context(), 40, []byte{0}, owed, until(&withdrawn)); !errors.Is(err, ErrRecalled) {
			t.Errorf("a report that comes just after the recall gives %v", err)
		}
		senders.Wait()
		if !slices.Contains(hadBegun[:], true) || !slices.Contains(hadBegun[:], false) {
			t.Errorf("every report had begun to leave: %t, so the test shows nothing", hadBegun[0])
		}
		for i, err := range errs {
			if got := copies[i].Load(); (hadBegun[i] && (got != 4 || err != nil)) || (!hadBegun[i] && (got != 0 || !errors.Is(err, ErrRecalled))) {
				t.Errorf("report %d had begun to leave: %t. It reached %d members, and gives %v", i, hadBegun[i], got, err)
			}
			if told := leavings[i].Load(); told > 1 || (told == 1) != hadBegun[i] {
				t.Errorf("report %d had begun to leave: %t. Its sender was told so %d times", i, hadBegun[i], told)
			}
		}
	})
}
