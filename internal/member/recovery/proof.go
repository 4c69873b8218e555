package recovery

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A height that is only claimed needs f+1 members. But after a disaster fewer may hold the newest blocks, and the
// others could then decide those heights again. So one member that shows a decided block is believed. Whoever has
// been shown it signs nothing up to its height, keeps it on disk, and shows it to others in turn.

const (
	// shownFile holds the newest block and votes that peers have shown this member. They may be away at its next start.
	shownFile = "shown"
	// askLiarAgain is the pause after a peer has failed to prove what it claims.
	askLiarAgain = 5 * time.Second
)

// shown is what shownFile holds, and the last block that this member has stored.
type shown struct {
	mu        sync.Mutex
	proof     *consensus.Proof // or nil
	votes     [][]byte         // this member's own, which its disk had forgotten
	forked    bool             // another history has been logged
	own       *wire.Decision
	ownHeight uint64
}

// proved returns the greatest height that this member has been shown, or 0.
func (r *Recovery) proved() uint64 {
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	if r.shown.proof == nil {
		return 0
	}
	return r.shown.proof.Height
}

// NewestDecision returns the newest block that this member holds or has been shown, or nil if there is none.
func (r *Recovery) NewestDecision() (*wire.Decision, error) {
	s, height := &r.shown, r.Height()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.proof != nil && s.proof.Height > height {
		return s.proof.Decision, nil
	}
	if s.ownHeight != height {
		own, err := consensus.DecisionAt(r.Replica.DB, height)
		if err != nil {
			return nil, err
		}
		s.own, s.ownHeight = own, height
	}
	return s.own, nil
}

// recallShown takes up what an earlier start was shown, and returns the votes in it.
func (r *Recovery) recallShown() ([][]byte, error) {
	data, err := os.ReadFile(r.path(shownFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	kept, err := wire.Decode[wire.LastVotes](data)
	if err != nil {
		r.Log.Warn("passing over a damaged file", "file", r.path(shownFile), "error", err)
		return nil, nil
	}
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	r.shown.votes = kept.Votes
	r.takeProof(r.Membership.Trust(), kept.Last)
	return kept.Votes, nil
}

// believe keeps a peer's block if it proves a height that is new to this member. A false one is that peer's lie, and no error.
func (r *Recovery) believe(answer *wire.LastVotes) error {
	trust, err := r.Membership.Trust().Extend(r.Replica.Membership().Handovers)
	if err != nil {
		return err
	}
	// The block may be the first that newer members decided.
	if newer, err := trust.Extend(answer.Handovers); err == nil {
		trust = newer
	}
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	if !r.takeProof(trust, answer.Last) {
		return nil
	}
	return r.saveShown()
}

// takeProof needs shown.mu.
func (r *Recovery) takeProof(trust *identity.Trust, decision *wire.Decision) (taken bool) {
	s, head, roster, above := &r.shown, r.Replica.Head(), r.Replica.Roster(), r.Height()
	if s.proof != nil {
		above = max(above, s.proof.Height)
	}
	proof, err := consensus.Prove(trust, decision, above)
	switch {
	case err != nil:
		return false
	case proof.ByFormer && roster.Epoch == trust.Epoch() && proof.Height >= roster.SinceHeight+consensus.Lag:
		return false // the member that left votes no longer, and its key may have leaked
	case head.Height > 0 && proof.TimeMs < head.TimeMs:
		// Time rises with height in any one history. To go over to the other would lose what was saved in this one.
		if !s.forked {
			r.Log.Error("the ledger has forked: a member holds a longer history, which this one has left; read \"After a disaster\" in the operations guide", "height", proof.Height)
		}
		s.forked = true
		return false
	}
	s.proof = proof
	return true
}

// keepVotes stores votes that this member's disk had forgotten.
func (r *Recovery) keepVotes(votes [][]byte) error {
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	r.shown.votes = r.Signer.OwnLatest(votes)
	return r.saveShown()
}

// saveShown needs shown.mu. A crash leaves the old file or the new one, and nothing has been signed since the old.
func (r *Recovery) saveShown() error {
	kept := &wire.LastVotes{Votes: r.shown.votes}
	if r.shown.proof != nil {
		kept.Last = r.shown.proof.Decision
	}
	return durable.WriteFile(r.path(shownFile), wire.Encode(kept), 0o600)
}

// FollowProofs runs the block that this member was shown once its turn has come, since no honest member may hold it.
// It also asks for proof from a peer that alone claims to be ahead, as one does that survived a disaster and started late.
func (r *Recovery) FollowProofs(ctx context.Context) {
	for nextAsking := time.Now(); wait.For(ctx, 250*time.Millisecond); {
		r.shown.mu.Lock()
		proof := r.shown.proof
		r.shown.mu.Unlock()
		if proof != nil && proof.Height == r.Replica.Head().Height+1 {
			if err := r.Node().Adopt(ctx, []*wire.Decision{proof.Decision}); err != nil {
				r.Log.Debug("running the block that a member showed", "error", err)
			}
		}
		if time.Now().After(nextAsking) && r.askClaimant(ctx) {
			nextAsking = time.Now().Add(askLiarAgain)
		}
	}
}

// askClaimant reports whether there was a peer to ask.
func (r *Recovery) askClaimant(ctx context.Context) bool {
	known := r.Replica.Head().Height + r.Replica.Behind()
	for _, source := range r.sources() {
		if _, claimed := r.Replica.Heard(source.ID); claimed <= known+fetchLag {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, partTimeout/5)
		answer, err := source.GetLastVotes(asking, new(wire.Empty))
		cancel()
		if err != nil {
			return true
		}
		if err := r.believe(answer); err != nil {
			r.Fail(err)
		}
		r.Signer.Spend(r.proved())
		r.Replica.Expect(r.proved())
		return true
	}
	return false
}

func (r *Recovery) logUnreachable() {
	r.Log.Warn("no member gives the ledger up to a block that is decided; start the member with the newest data folder, "+
		"or read \"After a disaster\" in the operations guide", "height", r.Replica.Head().Height, "decided", r.proved())
}
