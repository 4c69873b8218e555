package consensus

import (
	"bytes"
	"slices"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// prevoter remembers the blocks that this member has prevoted for, and ends a lock whose end CometBFT has missed.
// CometBFT holds its state's lock whenever it asks for a vote, or about a proposal.
type prevoter struct {
	types.PrivValidator
	signer    *Signer
	consensus *cmtconsensus.State
	height    int64
	prevoted  []types.BlockID // at that height, and at most one for each round
}

// SignVote is for CometBFT.
func (p *prevoter) SignVote(chain string, vote *cmtproto.Vote) error {
	c := p.consensus
	if vote.Type != cmtproto.PrevoteType {
		return p.PrivValidator.SignVote(chain, vote)
	}
	if vote.Height != p.height {
		p.height, p.prevoted = vote.Height, nil
	}
	if !p.lockHasEnded() {
		if c.ProposalBlock.HashesTo(vote.BlockID.Hash) {
			p.prevoted = append(p.prevoted, proposedID(c))
		}
		return p.PrivValidator.SignVote(chain, vote)
	}
	c.LockedRound, c.LockedBlock, c.LockedBlockParts = -1, nil, nil
	// CometBFT has asked for a prevote for that block, and takes only the signature from this call. So another vote has to be cast.
	own := *vote
	own.BlockID = cmtproto.BlockID{}
	if err := p.PrivValidator.SignVote(chain, &own); err != nil {
		return err
	}
	p.signer.castSigned(&own)
	return errSpent
}

// lockHasEnded is Tendermint's rule: a quorum has prevoted for another block in a later round.
// CometBFT misses that if the prevotes come before their round, and that round is then skipped.
func (p *prevoter) lockHasEnded() bool {
	c := p.consensus
	if c.LockedBlock == nil {
		return false
	}
	proof := latestProof(c.Votes, c.Round)
	return proof != nil && proof[0].Round > c.LockedRound && !c.LockedBlock.HashesTo(proof[0].BlockID.Hash)
}

// namesItsProposer reports whether the proposed block comes from the member that it names. CometBFT only checks that it names
// some member, and the rule on absence counts proposers. A block of an earlier round rightly names the proposer
// of that round. It passes if an honest member has prevoted for it, and so has made this check.
func (p *prevoter) namesItsProposer() bool {
	c := p.consensus
	return bytes.Equal(c.ProposalBlock.ProposerAddress, c.Validators.GetProposer().Address) || p.passedBefore()
}

// passedBefore reports whether an honest member has prevoted for the proposed block: this one, or one of more than f.
func (p *prevoter) passedBefore() bool {
	c := p.consensus
	id := proposedID(c)
	return slices.ContainsFunc(p.prevoted, id.Equals) || mostPrevotes(c, id) > identity.Faulty(c.Validators.Size())
}

func proposedID(c *cmtconsensus.State) types.BlockID {
	return types.BlockID{Hash: c.ProposalBlock.Hash(), PartSetHeader: c.ProposalBlockParts.Header()}
}

// mostPrevotes returns the most that a block has had in any round so far.
func mostPrevotes(c *cmtconsensus.State, id types.BlockID) (most int) {
	for round := range c.Round + 1 {
		voters, count := c.Votes.Prevotes(round).BitArrayByBlockID(id), 0
		for i := range voters.Size() {
			if voters.GetIndex(i) {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}
