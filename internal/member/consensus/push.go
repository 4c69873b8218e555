package consensus

import (
	"reflect"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// logged has the fields of the type in which CometBFT logs a message, and which it does not export.
type logged struct {
	Msg    cmtconsensus.Message
	PeerID p2p.ID // empty if the message is this node's own
}

// loggedType is that private type, or nil if CometBFT no longer has it: see checkAssumptions.
var loggedType = func() reflect.Type {
	entry, _ := cmtconsensus.WALFromProto(&cmtproto.WALMessage{Sum: &cmtproto.WALMessage_MsgInfo{MsgInfo: &cmtproto.MsgInfo{
		Msg: cmtproto.Message{Sum: &cmtproto.Message_HasVote{HasVote: &cmtproto.HasVote{Type: 1}}},
	}}})
	return reflect.TypeOf(entry)
}()

// asLogged returns the message in an entry of the log. It is empty for an entry of another kind, such as a timeout.
func asLogged(entry cmtconsensus.WALMessage) logged {
	value, as := reflect.ValueOf(entry), reflect.TypeFor[logged]()
	if !value.CanConvert(as) {
		return logged{}
	}
	return value.Convert(as).Interface().(logged)
}

func (l logged) entry() cmtconsensus.WALMessage {
	return reflect.ValueOf(l).Convert(loggedType).Interface()
}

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
	if _, isVote := message.(*cmtconsensus.VoteMessage); isVote {
		envelope.ChannelID = cmtconsensus.VoteChannel
	}
	var err error
	envelope.Message, err = cmtconsensus.MsgToProto(message)
	if err == nil {
		n.node.Switch().(*p2p.Switch).Peers().ForEach(func(peer p2p.Peer) { peer.TrySend(envelope) })
	}
}
