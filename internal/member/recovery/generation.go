package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// nextGenerationKey holds the recoveries of a generation that begins at the next start, when consensus no longer runs.
const nextGenerationKey = "next generation"

// Votes that lie in restored folders can decide a late block at any moment, even while the members go over to a plan that ends before it.
// No member can rule that out, since a liar may hold the votes. So entering a generation is not final, and its first block is:
//
//   - While it has no block, a member goes back from it if too many have taken the late block: see [survey.cameToNothing].
//   - Once it has one, a member that had a part in its plan follows it from the late block: see [Recovery.canFollow].

// canFollow reports whether a generation is newer than this member's, and has kept every block that this member held when the plan was made.
// Its blocks go up to a height.
func (r *Recovery) canFollow(other checkpoint.Generation, height uint64) bool {
	own, head := r.Replica.Generation(), r.Replica.Head()
	if len(other) <= len(own) || !other.Follows(own) {
		return false
	}
	plan := other[len(own)].GetPlan()
	if head.Height < plan.GetBase().GetHeight() || proto.Equal(head, plan.GetBase()) {
		return true
	}
	// A certified block may have been shown, and only its operator may give that up.
	return r.Ticket.isIn(plan) && height > plan.GetBase().GetHeight() && r.Replica.Certificate().GetCheckpoint().GetHeight() <= plan.GetBase().GetHeight()
}

// isLeftBehindBy reports whether a peer has blocks of a generation that this member could enter only by giving up some of its own history.
func (r *Recovery) isLeftBehindBy(other *wire.Standing) bool {
	made := checkpoint.Generation(other.GetRecoveries()).At(other.GetHead().GetHeight())
	return !r.Replica.Generation().Follows(made) && !r.canFollow(made, other.GetHead().GetHeight())
}

// mayEnter reports whether a quorum has signed a peer's generation, and that has not come to nothing: the members that a plan left out
// may have come back in time, and the old generation gone on. So a member that was shown a block after the base needs a part in
// the plan, or a block of the new generation too.
func (r *Recovery) mayEnter(answer *wire.LastVotes) bool {
	newer := checkpoint.Generation(answer.Recoveries)
	if !r.canFollow(newer, answer.Height) {
		return false
	}
	trust, err := r.Membership.Trust().Extend(answer.Handovers)
	if err != nil || newer.Check(trust) != nil {
		return false
	}
	base := newer[len(r.Replica.Generation())].Plan.Base.Height
	if r.Replica.Head().Height <= base && (r.proved() <= base || r.Ticket.isIn(newer.Plan())) {
		return true
	}
	_, err = consensus.Prove(trust, newer, answer.Last, newer.BaseHeight())
	return err == nil
}

// followNewer goes over to the generation that most peers are in, of those that it may enter. It returns [ErrStartAgain] if it has.
func (r *Recovery) followNewer(ctx context.Context, answers []*wire.LastVotes) error {
	groups := map[string][]*wire.LastVotes{}
	for _, answer := range answers {
		if r.mayEnter(answer) {
			id := string(checkpoint.Generation(answer.Recoveries).ID())
			groups[id] = append(groups[id], answer)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	most := slices.MaxFunc(slices.Collect(maps.Values(groups)), func(a, b []*wire.LastVotes) int { return len(a) - len(b) })
	var heights []uint64
	for _, answer := range most {
		heights = append(heights, answer.Height)
		if err := r.learnNow(answer.Handovers); err != nil {
			return err
		}
	}
	newer := checkpoint.Generation(most[0].Recoveries)
	if next := newer[:len(r.Replica.Generation())+1]; proto.Equal(next.Plan().Base, r.Replica.Head()) {
		return r.beginGeneration(next)
	}
	r.Log.Info("restoring a snapshot of a newer generation", "generation", len(newer))
	assured := replica.Assured(heights, r.faulty())
	return r.restore(ctx, newer, max(assured, newer.BaseHeight()), assured)
}

// goBack leaves a generation that has no block, for a snapshot of the one before. Its votes in that are forgotten, so the folder then counts as a copy.
func (r *Recovery) goBack(ctx context.Context) error {
	own := r.Replica.Generation()
	r.Log.Warn("the recovery came to nothing, since other members have taken a later block; going back to their ledger", "generation", len(own)-1)
	return r.restore(ctx, own[:len(own)-1], own.BaseHeight()+1, own.BaseHeight()+1)
}

// beginGeneration has the next start enter a generation whose base is this member's head.
func (r *Recovery) beginGeneration(next checkpoint.Generation) error {
	if err := r.Replica.DB.Put(nextGenerationKey, wire.Encode(&wire.Certificate{Recoveries: next})); err != nil {
		return err
	}
	return fmt.Errorf("a quorum of operators has recovered the ledger at height %d, as generation %d; %w", next.BaseHeight(), len(next), ErrStartAgain)
}

// enterNextGeneration finishes what beginGeneration began, unless another block has come in between, which is never given up.
// After a crash the next start does it again, which is harmless, since the member has not run since.
func enterNextGeneration(db *statedb.DB) error {
	stored, err := db.Value(nextGenerationKey)
	if stored == nil {
		return err
	}
	kept, err := wire.Decode[wire.Certificate](stored)
	if err != nil {
		return err
	}
	height, _, err := db.Head()
	if next := checkpoint.Generation(kept.Recoveries); err == nil && height == next.BaseHeight() {
		err = consensus.BeginGeneration(db, next)
	}
	if err != nil {
		return err
	}
	return db.Put(nextGenerationKey, nil)
}
