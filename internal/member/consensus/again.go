package consensus

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// reproposer has this member propose an earlier round's block again, if another member may be locked on it.
//
// CometBFT leaves that to those who saw a quorum's prevotes for the block. But the only one who did may have lost its disk
// since. Its [lock] then lets it vote for no other block, and it no longer has that one. The f+1 honest members
// who prevoted for the block do have it. To propose a block is always safe.
//
// CometBFT holds its state's lock whenever it asks for a vote, and it asks again when it replays its log.
type reproposer struct {
	types.PrivValidator
	consensus *cmtconsensus.State
	prevoted  []heldBlock         // at this height, and at most one for each round
	refused   map[int32]heldBlock // by round, until this member's prevote there is counted
	valid     heldBlock           // CometBFT's own choice, which is proposed at the other turns
	validAt   position            // when it made that choice

	holding atomic.Pointer[holding] // the only field that other goroutines read
}

type heldBlock struct {
	*types.Block
	id    types.BlockID
	parts *types.PartSet
}

// SignVote is for CometBFT.
func (r *reproposer) SignVote(chain string, vote *cmtproto.Vote) error {
	c := r.consensus
	r.prevoted = slices.DeleteFunc(r.prevoted, func(b heldBlock) bool { return b.Height != vote.Height })
	r.recallRefused(vote)
	if c.ProposalBlock != nil {
		proposed := heldBlock{c.ProposalBlock, proposedID(c), c.ProposalBlockParts}
		switch own := c.Votes.Prevotes(vote.Round).GetByAddress(vote.ValidatorAddress); {
		case vote.Type == cmtproto.PrevoteType && proposed.HashesTo(vote.BlockID.Hash):
			r.hold(proposed)
		case own != nil && proposed.HashesTo(own.BlockID.Hash): // it may have come after a prevote that a lock gave
			r.hold(proposed)
		case vote.Type == cmtproto.PrevoteType:
			r.refused[vote.Round] = proposed
		}
	}
	if vote.Type == cmtproto.PrecommitType {
		// The lock may be later than the last quorum that this member saw, so CometBFT's choice must give way too.
		if at := (position{Height: c.Height, Round: c.ValidRound}); at != r.validAt {
			r.valid, r.validAt = heldBlock{Block: c.ValidBlock, parts: c.ValidBlockParts}, at
		}
		next := r.choose(int(vote.Round) + 1)
		if next.Block == nil {
			next = r.proved()
		}
		c.ValidBlock, c.ValidBlockParts = next.Block, next.parts // which it proposes in place of a new one
	}
	r.publish()
	return r.PrivValidator.SignVote(chain, vote)
}

// hold keeps a block that this member has prevoted for.
func (r *reproposer) hold(block heldBlock) {
	if !slices.ContainsFunc(r.prevoted, func(b heldBlock) bool { return b.id.Equals(block.id) }) {
		r.prevoted = append(r.prevoted, block)
	}
}

// recallRefused keeps each refused block that this member's counted prevote names. A replay can find a block late that was in time,
// and then asks for another prevote than the one in the log. The member may have left that round with no precommit.
func (r *reproposer) recallRefused(next *cmtproto.Vote) {
	for round, block := range r.refused {
		if block.Height != next.Height {
			delete(r.refused, round)
		} else if own := r.consensus.Votes.Prevotes(round).GetByAddress(next.ValidatorAddress); own != nil {
			delete(r.refused, round)
			if own.BlockID.Equals(block.id) {
				r.hold(block)
			}
		}
	}
}

// kept returns the blocks that this member can propose again. A refused block stays if this member was silent in its round.
// No lock on it ends meanwhile, so it must be proposed like the rest: see [Node.Held].
func (r *reproposer) kept() []heldBlock {
	return slices.AppendSeq(slices.Clone(r.prevoted), maps.Values(r.refused))
}

// proved returns the block with the latest proof, if this member has it. CometBFT chooses one only if the proof comes in its own round.
func (r *reproposer) proved() heldBlock {
	c := r.consensus
	if proof := latestProof(c.Votes, c.Round); proof != nil && proof[0].Round > c.ValidRound {
		blocks := r.kept()
		if i := slices.IndexFunc(blocks, func(b heldBlock) bool { return b.id.Equals(proof[0].BlockID) }); i >= 0 {
			return blocks[i]
		}
	}
	return r.valid
}

// choose returns the block to propose in a round, or none. A liar's precommit can make it choose one that the others reject.
// So it chooses none until more rounds have failed than f members can spoil, and then only at every other turn.
func (r *reproposer) choose(round int) heldBlock {
	members := r.consensus.Validators.Size()
	if round <= identity.Faulty(members) || (round/members+round%members)%2 == 0 {
		return heldBlock{}
	}
	var from int32
	if proof := latestProof(r.consensus.Votes, r.consensus.Round); proof != nil {
		from = proof[0].Round // that proof ends every earlier lock
	}
	blocks := r.kept()
	for _, i := range rand.Perm(len(blocks)) {
		if mostVotes(r.consensus, from, cmtproto.PrecommitType, blocks[i].id) > 0 {
			return blocks[i]
		}
	}
	return heldBlock{}
}

// namesItsProposer reports whether the proposed block comes from the member that it names. CometBFT only checks that it names
// some member, and the rule on absence counts proposers. A block of an earlier round rightly names the proposer
// of that round. It passes if an honest member has prevoted for it, and so has made this check.
func (r *reproposer) namesItsProposer() bool {
	c := r.consensus
	return bytes.Equal(c.ProposalBlock.ProposerAddress, c.Validators.GetProposer().Address) || r.passedBefore()
}

// passedBefore reports whether an honest member has prevoted for the proposed block: this one, or one of more than f.
func (r *reproposer) passedBefore() bool {
	c := r.consensus
	id := proposedID(c)
	return slices.ContainsFunc(r.prevoted, func(b heldBlock) bool { return b.id.Equals(id) }) ||
		mostVotes(c, 0, cmtproto.PrevoteType, id) > identity.Faulty(c.Validators.Size())
}

func proposedID(c *cmtconsensus.State) types.BlockID {
	return types.BlockID{Hash: c.ProposalBlock.Hash(), PartSetHeader: c.ProposalBlockParts.Header()}
}

// mostVotes returns the most votes of one kind that a block has had in any round so far, from a given one on.
func mostVotes(c *cmtconsensus.State, from int32, kind cmtproto.SignedMsgType, id types.BlockID) (most int) {
	for round := from; round <= c.Round; round++ {
		voters, count := votesOf(c, round, kind).BitArrayByBlockID(id), 0
		for i := range voters.Size() {
			if voters.GetIndex(i) {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}
