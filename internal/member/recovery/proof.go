package recovery

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A height that is only claimed needs f+1 members. But after a disaster fewer may hold the newest blocks.
// So one member that shows a decided block is believed, and the others fetch the ledger up to it.

// askLiarAgain is the pause after a peer has failed to prove what it claims.
const askLiarAgain = 5 * time.Second

// shown is the newest block that peers have shown this member, and the last that it has stored.
type shown struct {
	mu        sync.Mutex
	proof     *consensus.Proof // or nil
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

// believe keeps a peer's block if it proves a height that is new to this member, and heeds its certificate. A false one is that peer's lie, and no error.
func (r *Recovery) believe(answer *wire.LastVotes) error {
	trust, err := r.trust()
	if err != nil {
		return err
	}
	// The block may be the first that newer members decided.
	if newer, err := trust.Extend(answer.Handovers); err == nil {
		trust = newer
	}
	if _, err := r.heedCertificate(answer.Certificate); err != nil || r.isForked() {
		return err
	}
	return r.takeProof(trust, answer.Last)
}

// trust returns the trust file, with every handover that this member knows of.
func (r *Recovery) trust() (*identity.Trust, error) {
	return r.Membership.Trust().Extend(r.Replica.Membership().Handovers)
}

func (r *Recovery) takeProof(trust *identity.Trust, decision *wire.Decision) error {
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	s, head, roster, above := &r.shown, r.Replica.Head(), r.Replica.Roster(), r.Height()
	if s.proof != nil {
		above = max(above, s.proof.Height)
	}
	contradicts := consensus.Contradicts(r.Replica.DB, decision)
	if contradicts {
		above = 0
	}
	proof, err := consensus.Prove(trust, r.Replica.Generation(), decision, above)
	switch {
	case err != nil:
	case proof.ByFormer && roster.Epoch == trust.Epoch() && proof.Height >= roster.SinceHeight+consensus.Lag:
		// The member that left votes no longer, and its key may have leaked.
	case contradicts || (head.Height > 0 && proof.TimeMs < head.TimeMs):
		// Time rises with height in any one history. Only the present members' votes show a fork, since the keys of others may have leaked.
		if !proof.ByFormer {
			return r.haltAtFork(min(proof.Height, head.Height), nil)
		}
	default:
		s.proof = proof
		r.Signer.Spend(proof.Height)
	}
	return nil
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
		r.Replica.Expect(r.proved())
		return true
	}
	return false
}

func (r *Recovery) logUnreachable() {
	r.Log.Warn("no member gives the ledger up to a block that is decided; start the member with the newest data folder, "+
		"or read \"After a disaster\" in the operations guide", "height", r.Replica.Head().Height, "decided", r.proved())
}
