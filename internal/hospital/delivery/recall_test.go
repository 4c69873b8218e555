package delivery

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
