package api

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// awaitLedgersTime returns once the ledger's time is recent enough. A quiet ledger makes no block unasked,
// and it takes two, since each bears the time at which the one before it was decided.
func (s *Server) awaitLedgersTime(ctx context.Context, isRecent func() bool) error {
	for blocks := 0; !isRecent(); blocks++ {
		if blocks == 2 || link.Throttle(s.limits.wakings, nil, 1, "") != nil {
			return replica.ErrTimeInDoubt
		}
		height, ordered := s.Submitter.OrderNonce(ctx)
		if !ordered || s.Replica.Reach(ctx, height) != nil {
			return replica.ErrTimeInDoubt
		}
	}
	return nil
}

// awaitToday takes an idle ledger past midnight, since a reader learns from its time which day's quota counts.
func (s *Server) awaitToday(ctx context.Context) {
	isToday := func() bool {
		head := s.Replica.Head()
		return head.Rules < 3 || ledger.Day(head.TimeMs) >= ledger.Day(s.Replica.Present().AgreedMs)
	}
	if isToday() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = s.awaitLedgersTime(ctx, isToday) // a ledger that makes no blocks can still be read, and takes no submission
}
