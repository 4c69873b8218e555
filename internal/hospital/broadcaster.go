package hospital

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A broadcaster takes reports to every member at once.
type broadcaster struct {
	life   context.Context // of the hospital; parcels outlive their tasks
	routes []*route
}

// deliver returns nil once a quorum has acknowledged blob, and an error if an honest member must
// be among those that refuse it. Until then, it sends the same bytes again to each that fails.
func (c *broadcaster) deliver(ctx context.Context, blob []byte) error {
	type answer struct {
		member int
		err    error
	}
	var (
		members = len(c.routes)
		// Each member is in at most one of these at a time, so sending on them never blocks.
		answers = make(chan answer, members)
		ready   = make(chan int, members)

		failures     = make([]int, members)
		refusers     = map[int]bool{}
		acknowledged = 0
	)
	send := func(member int) {
		c.routes[member].send(c.life, parcel{blob, func(err error) { answers <- answer{member, err} }})
	}
	for member := range members {
		send(member)
	}
	for acknowledged < identity.Quorum(members) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case member := <-ready:
			send(member)
		case a := <-answers:
			if a.err == nil {
				acknowledged++
				continue
			}
			if blamesReport(a.err) {
				if refusers[a.member] = true; len(refusers) > identity.Faulty(members) {
					return fmt.Errorf("%d members refused the report: %w", len(refusers), a.err)
				}
			}
			rest := max(wait.Backoff(failures[a.member], 100*time.Millisecond, 3*time.Second), link.RetryAfter(a.err))
			failures[a.member]++
			time.AfterFunc(rest, func() { ready <- a.member })
		}
	}
	return nil
}

// blamesReport tells a refusal of the report from one by a member that is only behind.
func blamesReport(err error) bool {
	switch link.Refusal(err).GetReason() {
	case wire.Reason_REASON_MALFORMED, wire.Reason_REASON_BAD_SIGNATURE, wire.Reason_REASON_BAD_PROOF:
		return true
	default:
		return false
	}
}
