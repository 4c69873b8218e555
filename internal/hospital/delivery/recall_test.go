package delivery

import (
	"bytes"
	"context"
	"errors"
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

func TestARecallStopsOnlyTheReportsThatWereGivenUp(t *testing.T) {
	testRecall(t, (*Broadcaster).Recall)
	testRecall(t, (*Broadcaster).RecallReports)
}

// P780: a member would otherwise learn when each patient withdrew.
func TestARecallOfReportsEndsNoStreamThatHasNoneOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := func(context.Context, *wire.Request) error { return nil }
		b := broadcasterTo(t, member, member, member, member)
		ctx, withdraw := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, withdraw)
		if err := b.Deliver(ctx, 1, []byte{1}, owed); !errors.Is(err, ErrHeld) {
			t.Errorf("a report that every member has gives %v", err)
		}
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
				ht.WantError(t, b.Deliver(t.Context(), tally, make([]byte, 100_000), func() bool { return false }), "")
			}
			before := all.Load()
			b.RecallReports()
			time.Sleep(2 * reports * time.Hour)
			if before == all.Load() || all.Load()-pieces.Load() != reports || (pieces.Load() == reports) != inFragments {
				t.Errorf("it had %d requests at the recall and %d in the end, of which %d were fragments", before, all.Load(), pieces.Load())
			}
		})
	}
}

// Whatever f members say, a report that the others lack has yet to leave.
func TestARecallStopsAReportThatIsOneShortOfAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ended atomic.Int64
		slow := func(stream context.Context, request *wire.Request) error {
			defer ended.Add(1)
			return hang(stream, request)
		}
		b := broadcasterTo(t, acknowledge, acknowledge, refuse(wire.Reason_REASON_BAD_PROOF), slow)
		ctx, withdraw := context.WithTimeout(t.Context(), time.Minute) // in which the first two are asked again
		defer withdraw()
		ht.WantError(t, b.Deliver(ctx, 1, []byte{1}, owed), "deadline")
		b.RecallReports()
		synctest.Wait()
		if ended.Load() != 1 {
			t.Error("the report is still on its way")
		}
	})
}

func testRecall(t *testing.T, recall func(*Broadcaster)) {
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
			go b.Deliver(ctx, tally, bytes.Repeat([]byte{withdrawn}, 50_000), owed)
		}
		go b.Deliver(t.Context(), 40, bytes.Repeat([]byte{wanted}, 50_000), owed)
		time.Sleep(time.Second)
		left := copies[withdrawn].Load()
		withdraw()
		recall(b)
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
