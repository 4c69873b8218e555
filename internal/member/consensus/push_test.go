package consensus

import (
	"bytes"
	"testing"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

func TestOnlyOwnVotesArePushedAndOnlyOnceTheyAreStored(t *testing.T) {
	disk, key, pushed := newDisk(t), identity.NewKey(), 0
	signer := openSigner(t, disk, key)
	v := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, ValidatorAddress: signer.key.PubKey().Address()}
	ledgertest.Must(0, signer.SignVote(signer.chain, v))
	l := ledgertest.Must(openVoteLog(disk, signer, 0, func(cmtconsensus.Message) {
		pushed++
		if !bytes.Contains(ledgertest.Must(disk.Value(pageKey(0))), v.Signature) || openSigner(t, disk, key).last.At != signer.last.At {
			t.Error("a vote left before it was stored")
		}
	}))
	from := func(peer string) cmtconsensus.WALMessage {
		info := &cmtcons.MsgInfo{PeerID: peer, Msg: cmtcons.Message{Sum: &cmtcons.Message_Vote{Vote: &cmtcons.Vote{Vote: v}}}}
		return ledgertest.Must(cmtconsensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}}))
	}
	ledgertest.Must(0, l.Write(from("a peer")))
	ledgertest.Must(0, l.Write(from("")))
	ledgertest.Must(0, l.WriteSync(from("")))
	ledgertest.Must(0, l.WriteSync(cmtconsensus.EndHeightMessage{Height: 1}))
	if pushed != 1 {
		t.Errorf("%d messages were pushed, and one vote was due", pushed)
	}
}
