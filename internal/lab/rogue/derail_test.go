package rogue

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A gossipStream brings one message.
type gossipStream struct {
	connect.StreamingHandlerConn
	message *wire.GossipMessage
}

func (s gossipStream) Receive(batch any) error {
	batch.(*wire.GossipMessages).Messages = []*wire.GossipMessage{s.message}
	return nil
}

// heardOf returns in how many ways a vote that a peer holds gets to the node inside a liar: by a call, and by gossip.
func heardOf(t *testing.T, vote *cmtproto.Vote) int {
	data, err := vote.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	m, answer := newRogueMember(&liar{folder: t.TempDir()}), &wire.LastVotes{Votes: [][]byte{data}}
	peer := httptest.NewServer(connect.NewUnaryHandlerSimple("/votes", func(context.Context, *wire.Empty) (*wire.LastVotes, error) { return answer, nil }))
	defer peer.Close()
	called, err := connect.NewClient[wire.Empty, wire.LastVotes](http.DefaultClient, peer.URL+"/votes", connect.WithInterceptors(m)).
		CallUnary(t.Context(), connect.NewRequest(new(wire.Empty)))
	if err != nil {
		t.Fatal(err)
	}
	message := &wire.GossipMessage{Is: &wire.GossipMessage_VotesAnswer{VotesAnswer: &wire.VotesAnswer{Votes: proto.CloneOf(answer)}}}
	stream, gossiped := &served{StreamingHandlerConn: gossipStream{message: message}, member: m}, new(wire.GossipMessages)
	if err := stream.Receive(gossiped); err != nil {
		t.Fatal(err)
	}
	return len(called.Msg.Votes) + len(gossiped.Messages[0].GetVotesAnswer().Votes.Votes)
}

func TestALiarIsRemindedOfItsTrueVotesAndOfNoneThatItMadeUp(t *testing.T) {
	d := &derailer{voteKey: ed25519.GenPrivKey()}
	block := cmtproto.BlockID{Hash: wire.Hash([]byte("header")), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: wire.Hash([]byte("parts"))}}
	for _, vote := range []cmtproto.Vote{{Height: 5, BlockID: block, Timestamp: time.Unix(1e9, 0)}, {Height: 5, Timestamp: time.Unix(0, 0)}} {
		if ways := heardOf(t, &vote); ways != 2 {
			t.Errorf("the true vote %v came in %d ways of 2", &vote, ways)
		}
		for laterRound, otherTime := false, false; !laterRound || !otherTime; {
			sent := d.falseVotes(vote)
			last := sent[len(sent)-1].Message.(*cmtcons.Vote).Vote
			if last.Round == vote.Round && last.Timestamp.Equal(vote.Timestamp) {
				continue // its signer has a record of that step
			}
			laterRound, otherTime = laterRound || last.Round > vote.Round, otherTime || last.Round == vote.Round
			if ways := heardOf(t, last); ways != 0 {
				t.Errorf("the false vote %v came in %d ways", last, ways)
			}
		}
	}
}
