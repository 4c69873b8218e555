package consensus

import (
	"context"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A lockProof is a quorum's prevotes for one block in one round, which Tendermint calls a proof of lock. A member precommits
// a block only on one, and only a later one ends its lock. So while rounds fail, each member gives its latest proof to its peers.
type lockProof []*types.Vote

// proofIn returns the proof in a round, or nil.
func proofIn(votes *cstypes.HeightVoteSet, round int32) (proof lockProof) {
	prevotes := votes.Prevotes(round)
	id, ok := prevotes.TwoThirdsMajority()
	if !ok || id.IsZero() {
		return nil
	}
	for i := range prevotes.Size() {
		if vote := prevotes.GetByIndex(int32(i)); vote != nil && vote.BlockID.Equals(id) && len(proof) < identity.Quorum(prevotes.Size()) {
			proof = append(proof, vote)
		}
	}
	return proof
}

// latestProof returns the last proof up to a round, or nil.
func latestProof(votes *cstypes.HeightVoteSet, round int32) (proof lockProof) {
	for ; round >= 0 && proof == nil; round-- {
		proof = proofIn(votes, round)
	}
	return proof
}

// send first claims the quorum, or the peer would not count the prevote of a liar who has given it another.
// The claim goes on the channel of the votes, since only one channel keeps its order: see [reactor.Receive].
func (p lockProof) send(send func(p2p.Envelope) bool) (sent bool) {
	claim := &cmtwire.VoteSetMaj23{Height: p[0].Height, Round: p[0].Round, Type: p[0].Type, BlockID: p[0].BlockID.ToProto()}
	if !send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: claim}) {
		return false
	}
	for _, vote := range p {
		if !send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtwire.Vote{Vote: vote.ToProto()}}) {
			return false
		}
	}
	return true
}

// spreadProofs gives each peer the latest proof, once in each later round that the peer comes to. It runs until ctx ends.
// CometBFT passes on only the proof that a proposal names, and a proposer names only one that it got in that proof's own round.
func (n *Node) spreadProofs(ctx context.Context, consensus *cmtconsensus.State) {
	type gift struct{ proof, peer position }
	given := map[p2p.Peer]gift{} // a new link is a new key
	for wait.For(ctx, skipPoll) {
		now := consensus.GetRoundState()
		proof := latestProof(now.Votes, now.Round)
		if proof == nil {
			clear(given)
			continue
		}
		first, before := proof[0], given
		given = map[p2p.Peer]gift{}
		n.links.Peers().ForEach(func(peer p2p.Peer) {
			state, ok := peer.Get(types.PeerStateKey).(*cmtconsensus.PeerState)
			if !ok {
				return
			}
			its := state.GetRoundState()
			if its.Height != first.Height || its.Round <= first.Round {
				return
			}
			due := gift{positionOf(first), position{Height: its.Height, Round: its.Round}}
			if before[peer] == due || proof.send(peer.TrySend) {
				given[peer] = due
			}
		})
	}
}
