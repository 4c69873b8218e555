package replica

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// outOfTouchAfter is three of the intervals at which each peer repeats its checkpoint.
const outOfTouchAfter = 3 * time.Second

// WhileCurrent returns [ErrNotCurrent] once the ledger may be moving on without this member's certified state, or nil when ctx ends.
// It is for a stream of states, on which no news passes for a ledger at rest. Unlike a read index, it sends nothing.
func (r *Replica) WhileCurrent(ctx context.Context) error {
	for wait.For(ctx, time.Second) {
		isCurrent := r.Reach(ctx, r.Head().Height+r.Behind()) == nil && r.HearsQuorum()
		if !isCurrent && ctx.Err() == nil {
			return ErrNotCurrent
		}
	}
	return nil
}

// HearsQuorum reports whether a quorum has lately been in touch with this member.
func (r *Replica) HearsQuorum() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.latest().membership
	heard := lists.Count(m.Roster.Members, func(member *wire.Member) bool {
		return member.Id == m.self || time.Since(r.heard[member.Id].at) < outOfTouchAfter
	})
	return heard >= identity.Quorum(len(m.Roster.Members))
}
