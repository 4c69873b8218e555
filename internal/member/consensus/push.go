package consensus

import (
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// ownMessage returns the vote, proposal or part of a block in an entry of the log, or nil unless this node made it.
func ownMessage(entry cmtconsensus.WALMessage) cmtconsensus.Message {
	if l := asLogged(entry); l.PeerID == "" {
		return l.Msg
	}
	return nil
}

// voteIn returns the vote in an entry of the log, or nil.
func voteIn(entry cmtconsensus.WALMessage) *types.Vote {
	if m, ok := asLogged(entry).Msg.(*cmtconsensus.VoteMessage); ok {
		return m.Vote
	}
	return nil
}

// push sends a message of this node's own to every peer, without waiting. It may be lost.
//
// CometBFT's gossip finds a message by polling, and offers it only to a peer that has said that it is at
// that height, which takes a one-way trip. Gossip knows nothing of a push, so it makes up for any that is
// lost or comes too early.
func (n *Node) push(message cmtconsensus.Message) {
	envelope := p2p.Envelope{ChannelID: cmtconsensus.DataChannel}
	if m, isVote := message.(*cmtconsensus.VoteMessage); isVote {
		envelope.ChannelID = cmtconsensus.VoteChannel
		n.reactor.news.beforeVote(m.Vote)
		defer n.afterVote(m.Vote)
	}
	var err error
	envelope.Message, err = cmtconsensus.MsgToProto(message)
	if err == nil {
		n.links.Peers().ForEach(func(peer p2p.Peer) { peer.TrySend(envelope) })
	}
}

// afterVote runs on the goroutine that owns consensus's state.
func (n *Node) afterVote(vote *types.Vote) {
	switch {
	case vote.Round > 0 || vote.Height != n.consensus.Height:
		n.nextProposers.Store(nil)
	case vote.Type == cmtproto.PrevoteType:
		turns := n.consensus.Validators.CopyIncrementProposerPriority(1)
		n.nextProposers.Store(new(inTurn(n.app.machine.Roster(), turns, identity.Faulty(turns.Size())+1)))
	}
	if vote.Type == cmtproto.PrecommitType && n.precommitted != nil {
		n.precommitted()
	}
}

// NextProposers returns the f+1 members who are due to propose next, so that one of them is honest.
// It returns nil outside a calm, since a ledger at rest passes over a dead proposer only if a quorum has an entry that waits.
func (n *Node) NextProposers() []uint32 {
	if next := n.nextProposers.Load(); next != nil && n.reactor.calmLeft() > 0 {
		return *next
	}
	return nil
}
