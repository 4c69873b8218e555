package consensus

import (
	"errors"
	"reflect"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// This file is all that we change in CometBFT. It stands for two additions to its package consensus:
//
//	func (cs *State) SetWAL(wal WAL) { cs.wal = wal }
//	type MsgInfo = msgInfo
//
// They are made by reflection, here and nowhere else. A patched copy would need a replace directive, which
// "go install" of a release refuses: see journal/2027-01-08-cometbft-parts.md.

// setWAL gives a consensus that has not started its log. CometBFT provides for that, and opens its own only if it has none.
func setWAL(consensus *cmtconsensus.State, wal cmtconsensus.WAL) error {
	field := reflect.ValueOf(consensus).Elem().FieldByName("wal")
	if !field.IsValid() || field.Type() != reflect.TypeFor[cmtconsensus.WAL]() {
		return errors.New("this version of CometBFT has no place for another log")
	}
	if loggedType == nil || !loggedType.ConvertibleTo(reflect.TypeFor[logged]()) {
		return errors.New("this version of CometBFT logs its messages in another form")
	}
	*(*cmtconsensus.WAL)(field.Addr().UnsafePointer()) = wal
	return nil
}

// logged has the fields of the type in which CometBFT logs a message, and which it does not export.
type logged struct {
	Msg    cmtconsensus.Message
	PeerID p2p.ID // empty if the message is this node's own
}

// loggedType is that private type, or nil if CometBFT no longer has it: see setWAL.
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
