package recovery

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member on an empty disk knows only those in its trust file, who may all have been replaced.
// The present members still know where it is. So they send their handovers to any peer that is silent.

const (
	// MaxIntroductionBytes bounds the handovers in one call. A longer chain goes in pieces.
	MaxIntroductionBytes = 64 << 10
	introduceEvery       = 3 * time.Second
)

// Waiting returns an error once this member has caught up, and learns of handovers from its ledger. That consensus runs is not enough:
// a quorum of the founders, on empty disks, starts that among itself, though it may be no more than f of the present members.
func (r *Recovery) Waiting(context.Context) error {
	if r.caughtUp.Load() {
		return errors.New("this member has found its peers")
	}
	return nil
}

// Introduced takes handovers from anyone, and starts the member again if they lead to newer members.
func (r *Recovery) Introduced(handovers []*wire.Handover) {
	if err := r.learn(following(r.Membership.Trust(), handovers)); err != nil {
		r.Fail(err)
	}
}

// following returns the handovers that claim to go on, one by one, from where a trust file ends.
// Each that is known already could cost a quorum's signatures, and the first false one ends the check.
func following(trust *identity.Trust, handovers []*wire.Handover) (next []*wire.Handover) {
	for _, handover := range handovers {
		if handover.GetChange().GetRoster() == trust.Epoch()+uint32(len(next)) {
			next = append(next, handover)
		}
	}
	return next
}

// Introduce sends the handovers to silent peers at intervals, until ctx ends.
func (r *Recovery) Introduce(ctx context.Context) {
	for wait.For(ctx, introduceEvery) {
		handovers := r.Replica.Membership().Handovers
		if atStart := r.Membership.Trust().Genesis.Handovers; len(atStart) > len(handovers) {
			handovers = atStart
		}
		round, cancel := context.WithTimeout(ctx, partTimeout)
		var calls sync.WaitGroup
		for _, source := range r.sources() {
			if heard, _ := r.Replica.Heard(source.ID); time.Since(heard) < introduceEvery {
				continue
			}
			calls.Go(func() {
				for _, piece := range inPieces(handovers) {
					if _, err := source.Introduce(round, piece); err != nil {
						return
					}
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

func inPieces(handovers []*wire.Handover) (pieces []*wire.Handovers) {
	for _, handover := range handovers {
		const framing = 16
		if len(pieces) == 0 || proto.Size(pieces[len(pieces)-1])+proto.Size(handover)+framing > MaxIntroductionBytes {
			pieces = append(pieces, new(wire.Handovers))
		}
		last := pieces[len(pieces)-1]
		last.Handovers = append(last.Handovers, handover)
	}
	return pieces
}
