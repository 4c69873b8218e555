package consensus

import (
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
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
	}
	var err error
	envelope.Message, err = cmtconsensus.MsgToProto(message)
	if err == nil {
		n.links.Peers().ForEach(func(peer p2p.Peer) { peer.TrySend(envelope) })
	}
}
