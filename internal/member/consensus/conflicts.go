package consensus

import (
	"bytes"
	"sync"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// maxUncompared is how many precommits from one peer may wait to be compared with the ledger's.
const maxUncompared = 512

// conflicts holds the first pair of conflicting votes from each member, which is all that the ledger records.
// It stands in for CometBFT's pool of evidence, which holds any number.
//
// Consensus sees a pair only if both votes reach one member before it decides. Gossip brings no member a second vote
// from one voter, so a liar who tells each member one thing would go unseen. But the next block holds the precommits that
// its proposer got. So each precommit that a peer sends is kept until then, and compared with those.
type conflicts struct {
	pairs sync.Map // by consensus address

	mu         sync.Mutex
	uncompared map[p2p.ID][]*cmtproto.Vote // which nothing has checked
}

// ReportConflictingVotes is for CometBFT, which has checked both.
func (c *conflicts) ReportConflictingVotes(a, b *types.Vote) {
	c.pairs.LoadOrStore(string(a.ValidatorAddress), [2]*types.Vote{a, b})
}

func (c *conflicts) keep(from p2p.ID, precommit *cmtproto.Vote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := append(c.uncompared[from], precommit)
	lists.Put(&c.uncompared, from, kept[max(len(kept)-maxUncompared, 0):])
}

// takeBefore removes the precommits for blocks below a height, and returns them by their heights.
func (c *conflicts) takeBefore(height int64) map[int64][]*cmtproto.Vote {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := map[int64][]*cmtproto.Vote{}
	for peer, precommits := range c.uncompared {
		var later []*cmtproto.Vote
		for _, vote := range precommits {
			if vote.Height < height {
				taken[vote.Height] = append(taken[vote.Height], vote)
			} else {
				later = append(later, vote)
			}
		}
		c.uncompared[peer] = later
	}
	return taken
}

// compare reports a precommit if its voter has another in a block's commit.
func (n *Node) compare(precommit *cmtproto.Vote, commit *types.Commit) {
	vote, err := types.VoteFromProto(precommit)
	if err != nil || vote.ValidateBasic() != nil || vote.Round != commit.Round || int(vote.ValidatorIndex) >= commit.Size() {
		return
	}
	// A voter that is absent from the commit has no address there.
	other := commit.GetVote(vote.ValidatorIndex)
	if !bytes.Equal(other.ValidatorAddress, vote.ValidatorAddress) || other.BlockID.Equals(vote.BlockID) {
		return
	}
	liar := voter(n.app.machine.Roster(), vote.ValidatorAddress)
	if liar != nil && vote.Verify(n.chain, ed25519.PubKey(liar.Card.VoteKey)) == nil {
		n.conflicts.ReportConflictingVotes(other, vote)
	}
}

// DoubleVotes returns one pair of conflicting votes for each member that this node has seen cast any.
func (n *Node) DoubleVotes() (caught []*wire.DoubleSigning) {
	blocks := n.blocks
	for height, precommits := range n.conflicts.takeBefore(blocks.Height()) {
		if commit := blocks.LoadBlockCommit(height); commit != nil {
			for _, precommit := range precommits {
				n.compare(precommit, commit)
			}
		}
	}
	statement := func(vote *types.Vote) *wire.Statement {
		return &wire.Statement{Text: types.VoteSignBytes(n.chain, vote.ToProto()), Signature: vote.Signature}
	}
	for _, value := range n.conflicts.pairs.Range {
		pair := value.([2]*types.Vote)
		liar := voter(n.app.machine.Roster(), pair[0].ValidatorAddress)
		caught = append(caught, &wire.DoubleSigning{Member: liar.GetId(), Votes: true, First: statement(pair[0]), Second: statement(pair[1])})
	}
	return caught
}
