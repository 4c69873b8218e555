package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxReminderBytes bounds a certificate with its handovers and recoveries.
	MaxReminderBytes = 1 << 20

	remindEvery = time.Second
	// remindTimeout ends one try, after which another begins.
	remindTimeout = time.Minute
)

// A contact is how far [Recovery.Remind] has come with one peer.
type contact struct {
	busy    atomic.Bool // while a call runs, which alone uses the next field
	heard   bool        // it has given its last votes
	refuses atomic.Bool // its history does not hold this member's certificate
}

// Remind exchanges proofs with each peer that may know of other blocks than this member, until ctx ends. A start waits only
// for a quorum, so this is how a slower peer is heard, however late.
func (r *Recovery) Remind(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	contacts, own := map[uint32]*contact{}, r.Replica.Certificate()
	for ok := true; ok; ok = wait.For(ctx, remindEvery) {
		refusals, differing := 0, r.Replica.Differing()
		for _, source := range r.sources() {
			c, own := lists.Entry(&contacts, source.ID), own
			differs := slices.ContainsFunc(differing, func(m *wire.Member) bool { return m.Id == source.ID })
			if c.refuses.Load() {
				refusals++
			}
			if wasBusy := c.busy.Swap(true); !wasBusy {
				calls.Go(func() { r.exchangeProofs(ctx, source, c, own, differs) })
			}
		}
		err := r.reviewReminder()
		if err == nil && refusals > r.faulty() {
			err = r.haltAtFork(own.GetCheckpoint().GetHeight(), nil)
		}
		if err != nil {
			r.Fail(err)
		}
		own = r.Replica.Certificate() // by the next round, a peer that keeps up has it
	}
}

func (r *Recovery) exchangeProofs(ctx context.Context, source mesh.Source, c *contact, own *wire.Certificate, differs bool) {
	defer c.busy.Store(false)
	ctx, cancel := context.WithTimeout(ctx, remindTimeout)
	defer cancel()
	// The proof may have been shown to this member alone.
	if proof := r.reminder.Load(); proof != nil && (r.isForked() || r.Problem() != "") {
		_ = remind(ctx, source, proof) // the next round tries again
	}
	if heard, height := r.Replica.Heard(source.ID); differs || height < own.GetCheckpoint().GetHeight() || time.Since(heard) > introduceEvery {
		c.refuses.Store(errors.Is(remind(ctx, source, own), errOtherHistory))
	}
	if c.heard && !differs {
		return
	}
	answer, err := source.GetLastVotes(ctx, new(wire.Empty))
	if err != nil || answer.Stranger {
		return
	}
	c.heard = true
	if err := errors.Join(r.believe(answer), r.heedVotes(answer)); err != nil {
		r.Fail(err)
	}
}

var errOtherHistory = errors.New("it holds another history")

// remind shows a peer a certificate, if there is one.
func remind(ctx context.Context, source mesh.Source, certificate *wire.Certificate) error {
	if certificate == nil {
		return nil
	}
	_, err := source.Remind(ctx, certificate)
	switch {
	case err == nil:
		return nil
	case link.Refusal(err).GetReason() == wire.Reason_REASON_FORK:
		return errOtherHistory
	}
	return fmt.Errorf("showing it this member's last certificate: %w", err)
}
