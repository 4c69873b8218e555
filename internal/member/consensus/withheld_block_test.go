package consensus

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

// A withheld is a block that a liar has proposed to two members alone. Those have precommitted it, and the third has never had it.
type withheld struct {
	*stage
	block      types.BlockID
	waiting    *networkNode
	holders    []*networkNode
	precommits []*types.Vote // of the holders, and last the liar's, which no member has had yet
}

// withholdBlock returns nil if the block came too late for the holders.
func (s *stage) withholdBlock() *withheld {
	w := &withheld{stage: s, waiting: s.start(uint32(s.order[1]), nil)}
	w.holders = []*networkNode{s.start(uint32(s.order[2]), nil), s.start(uint32(s.order[3]), nil)}
	w.block = s.propose(0, w.holders...)
	prevotes := []*types.Vote{w.holders[0].own(0, prevote), w.holders[1].own(0, prevote), s.vote(s.order[0], 0, prevote, w.block)}
	if !prevotes[0].BlockID.Equals(w.block) || !prevotes[1].BlockID.Equals(w.block) {
		return nil
	}
	for _, n := range w.holders {
		n.give(prevotes...)
		w.precommits = append(w.precommits, n.own(0, precommit))
	}
	w.precommits = append(w.precommits, s.vote(s.order[0], 0, precommit, w.block))
	return w
}

// endRound gives a node the precommits for no block of the liar and both holders, and waits for the next round.
func (w *withheld) endRound(n *networkNode, round int32) {
	for _, id := range []int{w.order[0], w.order[2], w.order[3]} {
		n.give(w.vote(id, round, precommit, types.BlockID{}))
	}
	n.await(func() bool { return n.state().GetRoundState().Round > round })
}

// goOnWithoutTheLiar wants that block decided, and one more.
func (w *withheld) goOnWithoutTheLiar() {
	w.run(func() bool {
		if commit := w.waiting.blocks.LoadSeenCommit(1); commit != nil && !commit.BlockID.Equals(w.block) {
			w.t.Errorf("another block was decided in round %d", commit.Round)
		}
		return w.leastHeight() > 1
	})
	if w.exposed.Load() {
		w.t.Error("an honest member has voted twice")
	}
}

// No disk is lost. The liar gives its precommit only to the member that lacks the block, and falls silent.
// The holders have gone on to a round in which neither proposes, and so no longer pass on the block's parts.
func TestALiarThatDecidesABlockOnlyForAMemberWhichLacksItStopsNobody(t *testing.T) {
	for name, restarts := range map[string]bool{"it stays up": false, "it restarts after its vote to skip": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				w := s.withholdBlock()
				if w == nil {
					return false
				}
				w.waiting.give(w.precommits...)
				for _, n := range w.holders {
					n.give(w.precommits[0], w.precommits[1], w.waiting.own(0, precommit))
					n.await(func() bool { return n.state().GetRoundState().Round == 1 })
				}
				if restarts {
					w.waiting.own(6, precommit)
					w.waiting.Stop()
					w.waiting.open(w.waiting.db)
				}
				w.goOnWithoutTheLiar()
				return true
			})
		})
	}
}

// That member gets the liar's precommit in a skip round, and is then cut off while the liar takes the holders past the next one.
func TestAMemberThatWaitsInASkipRoundFollowsThoseWhoHavePassedTheNext(t *testing.T) {
	onStage(t, func(s *stage) bool {
		w := s.withholdBlock()
		if w == nil {
			return false
		}
		w.endRound(w.waiting, 5)
		w.waiting.give(w.precommits...)
		w.waiting.await(func() bool { return w.waiting.state().GetRoundState().Step == cstypes.RoundStepCommit })
		for _, n := range w.holders {
			w.endRound(n, 6)
			w.endRound(n, 13)
		}
		w.goOnWithoutTheLiar()
		return true
	})
}
