package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A start is safe only if an honest peer answers that was in the last quorum which this member voted with.

// witnessPatience is how long a member that may have forgotten votes waits for that to be certain.
// It cannot wait for good, since f members may be dead and the ledger may need it.
const witnessPatience = 3 * time.Second

// answersWanted returns how many answers take in f+1 peers of any quorum, or 0 if this member has nothing to recall.
// That is more than make a quorum with it only among 3f+1 members.
func (r *Recovery) answersWanted() int {
	if !r.Copied() || r.Node() != nil || max(r.startHeight, r.proved()) == 0 {
		return 0
	}
	members := len(r.roster().Members)
	return members - identity.Quorum(members) + identity.Faulty(members) + 1
}

// leaving returns the member that the last handover replaced, unless the last block that it votes for is known to be decided.
func (r *Recovery) leaving() *wire.Member {
	trust, roster := r.Membership.Trust(), r.Replica.Roster()
	if roster.Epoch == trust.Epoch() && r.Height()+1 >= roster.SinceHeight+consensus.Lag {
		return nil
	}
	r.shown.mu.Lock()
	defer r.shown.mu.Unlock()
	if proof := r.shown.proof; proof != nil && proof.LeadsTo(trust.Latest()) {
		return nil
	}
	return r.Membership.Replaced()
}

// askFormerVoters also waits for a quorum of the members before a replacement, for as long as they still vote.
// The ledger needs that quorum anyway. The newcomer is in none, and so its answer says nothing of them.
func (r *Recovery) askFormerVoters(ctx context.Context) ([]*wire.LastVotes, error) {
	trust := r.Membership.Trust()
	if trust.Epoch() == 0 || identity.MemberByKey(trust.RosterAt(trust.Epoch()-1), r.Replica.Key.Public()) == nil {
		return nil, nil // all the peers of a newcomer are in both rosters
	}
	// It asks anew from time to time, since an answer may then show that their last block is decided.
	for patience := time.Second; r.leaving() != nil; patience = min(2*patience, partTimeout) {
		sources, err := r.Membership.MeetFormerVoters()
		if err != nil {
			return nil, err
		}
		asking, cancel := context.WithTimeout(ctx, patience)
		var newcomer sync.WaitGroup // which may be the only one that has such a block
		for _, source := range r.sources() {
			if !slices.ContainsFunc(sources, func(former mesh.Source) bool { return former.ID == source.ID }) {
				newcomer.Go(func() { _, _ = r.lastVotesFrom(asking, source) })
			}
		}
		answers, err := r.ask(asking, sources, false)
		cancel()
		newcomer.Wait()
		if err == nil || ctx.Err() != nil {
			return answers, err
		}
		r.Log.Info("waiting for a quorum of the members before the last replacement, who have one more block to decide")
	}
	return nil, nil
}

// WatchLock ends a lock on a block that every disk has lost: see [consensus.Node.EndLostLock].
func (r *Recovery) WatchLock(ctx context.Context) {
	for wait.For(ctx, time.Second) {
		if r.Node().EndLostLock(func(peer *wire.Member) *wire.HeldBlocks { return r.heldBy(ctx, peer) }) {
			r.Log.Warn("no member holds the block that was being voted on when their disks were lost, so another will take its place", "height", r.Height()+1)
		}
	}
}

// heldBy returns nil unless the peer answers.
func (r *Recovery) heldBy(ctx context.Context, peer *wire.Member) *wire.HeldBlocks {
	ctx, cancel := context.WithTimeout(ctx, partTimeout/5)
	defer cancel()
	sources := r.Peers.Sources(&wire.Roster{Members: []*wire.Member{peer}})
	if len(sources) == 0 {
		return nil
	}
	answer, _ := sources[0].GetLastVotes(ctx, new(wire.Empty))
	return answer.GetHeld()
}
