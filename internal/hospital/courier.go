package hospital

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// A courier takes reports to every member at once.
type courier struct {
	life   context.Context // of the hospital; parcels outlive their jobs
	routes []*route
}

// deliver returns the answers of the first quorum to acknowledge body, and an error if an honest member must
// be among those that refuse it. Until then, it sends the same bytes again to each that fails.
func (c *courier) deliver(ctx context.Context, body []byte) ([]*wire.Endorsement, error) {
	type answer struct {
		member int
		signed *wire.Endorsement
		err    error
	}
	var (
		members = len(c.routes)
		// Each member is in at most one of these at a time, so sending on them never blocks.
		answers = make(chan answer, members)
		ready   = make(chan int, members)

		failures     = make([]int, members)
		refusers     = map[int]bool{}
		acknowledged []*wire.Endorsement
	)
	send := func(member int) {
		c.routes[member].send(c.life, parcel{body, func(e *wire.Endorsement, err error) { answers <- answer{member, e, err} }})
	}
	for member := range members {
		send(member)
	}
	for len(acknowledged) < identity.Quorum(members) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case member := <-ready:
			send(member)
		case a := <-answers:
			if a.err == nil {
				acknowledged = append(acknowledged, a.signed)
				continue
			}
			if blamesReport(a.err) {
				if refusers[a.member] = true; len(refusers) > identity.Faulty(members) {
					return nil, fmt.Errorf("%d members refused the report: %w", len(refusers), a.err)
				}
			}
			wait := max(backoff(failures[a.member], 100*time.Millisecond, 3*time.Second), link.RetryAfter(a.err))
			failures[a.member]++
			time.AfterFunc(wait, func() { ready <- a.member })
		}
	}
	return acknowledged, nil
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
