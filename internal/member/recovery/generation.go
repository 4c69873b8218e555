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

// canFollow reports whether a generation is newer than this member's, and has kept every block that this member holds.
func (r *Recovery) canFollow(other checkpoint.Generation) bool {
	own, head := r.Replica.Generation(), r.Replica.Head()
	if len(other) <= len(own) || !other.Follows(own) {
		return false
	}
	base := other[len(own)].GetPlan().GetBase()
	return head.Height < base.GetHeight() || proto.Equal(head, base)
}

// isLeftBehindBy reports whether a peer has blocks of a generation that this member could enter only by giving up some of its own history.
func (r *Recovery) isLeftBehindBy(other *wire.Standing) bool {
	made := checkpoint.Generation(other.GetRecoveries()).At(other.GetHead().GetHeight())
	return !r.Replica.Generation().Follows(made) && !r.canFollow(made)
}

// mayEnter reports whether a quorum has signed a peer's generation, and that has not come to nothing: the members that a plan left out
// may have come back in time, and the old generation gone on. So a member that was shown a block after the base needs a part in
// the plan, or a block of the new generation too.
func (r *Recovery) mayEnter(answer *wire.LastVotes) bool {
	newer := checkpoint.Generation(answer.Recoveries)
	if !r.canFollow(newer) {
		return false
	}
	trust, err := r.Membership.Trust().Extend(answer.Handovers)
	if err != nil || newer.Check(trust) != nil {
		return false
	}
	if r.proved() <= newer[len(r.Replica.Generation())].Plan.Base.Height || r.Ticket.isIn(newer.Plan()) {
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
