package delivery

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P780: a member would otherwise learn when each patient withdrew.
func TestARecallOfReportsEndsNoStreamThatHasNoneOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := func(context.Context, *wire.Request) error { return nil }
		b := broadcasterTo(t, member, member, member, member)
		var withdrawn atomic.Bool
		go b.Deliver(t.Context(), 1, []byte{1}, owed, until(&withdrawn))
		time.Sleep(time.Second)
		withdrawn.Store(true)
		b.RecallReports()
		synctest.Wait()
		if !b.present().routes[0].isOpen() {
			t.Error("the stream has ended")
		}
	})
}

// P981. The last member leaves its reports unanswered for an hour, so some are on its stream and the rest wait for its credit.
func TestAMemberThatWithholdsItsAnswersSeesNothingOfARecall(t *testing.T) {
	for _, inFragments := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const members, reports = 12, 40
			var all, pieces atomic.Int64
			var withdrawn atomic.Bool
			curious := func(stream context.Context, request *wire.Request) error {
				if request.GetFragment() != nil {
					pieces.Add(1)
				}
				if !wait.For(stream, time.Hour) {
					t.Error("its stream was ended")
				}
				return nil
			}
			b := broadcasterTo(t, append(slices.Repeat([]call{acknowledge}, members-1), counted(&all, curious))...)
			if inFragments {
				b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(1e6, 1e6)
			}
			synctest.Wait()
			for tally := range uint64(reports) {
				ht.WantError(t, b.Deliver(t.Context(), tally, make([]byte, 100_000), notOwed, until(&withdrawn)), "")
			}
			before := all.Load()
			withdrawn.Store(true)
			b.RecallReports()
			time.Sleep(2 * reports * time.Hour)
			if before == all.Load() || all.Load()-pieces.Load() != reports || (pieces.Load() == reports) != inFragments {
				t.Errorf("it had %d requests at the recall and %d in the end, of which %d were fragments", before, all.Load(), pieces.Load())
			}
		})
	}
}

func TestARecallStopsOnlyTheReportsThatWereGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const withdrawn, wanted = 0, 1
		var copies [2]atomic.Int64
		mended := make(chan struct{})
		member := func(_ context.Context, request *wire.Request) error {
			copies[request.GetReport()[0]].Add(1)
			<-mended
			return nil
		}
		b := broadcasterTo(t, member, member, member, member)
		ctx, withdraw := context.WithCancel(t.Context())
		for tally := range uint64(40) {
			go b.Deliver(ctx, tally, bytes.Repeat([]byte{withdrawn}, 50_000), owed, Consent{})
		}
		go b.Deliver(t.Context(), 40, bytes.Repeat([]byte{wanted}, 50_000), owed, Consent{})
		time.Sleep(time.Second)
		left := copies[withdrawn].Load()
		withdraw()
		b.Recall()
		close(mended)
		time.Sleep(time.Minute)
		if got := copies[withdrawn].Load(); got != left || left == 4*40 {
			t.Errorf("%d copies had left at the withdrawal, and %d in the end", left, got)
		}
		if got := copies[wanted].Load(); got < 4 {
			t.Errorf("%d members got the report that is still wanted", got)
		}
	})
}
