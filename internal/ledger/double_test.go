package ledger_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyRealDoubleSigningGoesOnRecord(t *testing.T) {
	c := lt.New(4)
	chain := ledger.ChainID(c.Trust.ID, nil)
	block := func(name string) cmtproto.BlockID {
		return cmtproto.BlockID{Hash: wire.Hash([]byte(name)), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: wire.Hash(nil)}}
	}
	signed := func(member uint32, text []byte) *wire.Statement {
		return &wire.Statement{Text: text, Signature: ed25519.Sign(c.Member(member).VoteKey(), text)}
	}
	// The bytes are CometBFT's own, so this fails if its layout ever leaves wire.Vote's.
	vote := func(member uint32, chain string, change func(*cmtproto.Vote)) *wire.Statement {
		v := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 7, Round: 1, BlockID: block("a"), Timestamp: lt.Founded}
		change(v)
		return signed(member, types.VoteSignBytes(chain, v))
	}
	other := func(v *cmtproto.Vote) { v.BlockID = block("b") }
	proposal := func(name string) *wire.Statement {
		return signed(3, types.ProposalSignBytes(chain, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 7, BlockID: block(name)}))
	}
	header := func(member uint32, consortium []byte, height uint64, root string) *wire.Statement {
		at := &wire.Checkpoint{Consortium: consortium, Height: height, Root: wire.Hash([]byte(root))}
		return &wire.Statement{Text: wire.Encode(at), Signature: checkpoint.Sign(c.Member(member), at)}
	}
	recovered := &wire.Checkpoint{Consortium: c.Trust.ID, Height: 7, Root: wire.Hash([]byte("b")), Generation: c.Recover(nil).ID()}
	firstVote, firstHeader := vote(3, chain, func(*cmtproto.Vote) {}), header(3, c.Trust.ID, 7, "a")

	const recorded, bad, again = wire.Reason_REASON_UNSPECIFIED, wire.Reason_REASON_BAD_PROOF, wire.Reason_REASON_REPLAYED
	for _, step := range []struct {
		what          string
		votes         bool
		first, second *wire.Statement
		want          wire.Reason
	}{
		{"nothing", true, nil, nil, bad},
		{"one vote twice", true, firstVote, firstVote, bad},
		{"a vote at a later time", true, firstVote, vote(3, chain, func(v *cmtproto.Vote) { v.Timestamp = time.Now() }), bad},
		{"another height", true, firstVote, vote(3, chain, func(v *cmtproto.Vote) { other(v); v.Height++ }), bad},
		{"another round", true, firstVote, vote(3, chain, func(v *cmtproto.Vote) { other(v); v.Round++ }), bad},
		{"another step", true, firstVote, vote(3, chain, func(v *cmtproto.Vote) { other(v); v.Type = cmtproto.PrevoteType }), bad},
		{"another ledger", true, firstVote, vote(3, "elsewhere", other), bad},
		{"another generation", true, firstVote, vote(3, ledger.ChainID(c.Trust.ID, recovered.Generation), other), bad},
		{"another member's vote", true, firstVote, vote(2, chain, other), bad},
		{"proposals", true, proposal("a"), proposal("b"), bad},
		{"a long statement", true, firstVote, signed(3, make([]byte, 1000)), wire.Reason_REASON_MALFORMED},
		{"a block and no block", true, firstVote, vote(3, chain, func(v *cmtproto.Vote) { v.BlockID = cmtproto.BlockID{} }), recorded},
		{"the same lie again", true, firstVote, vote(3, chain, other), again},

		{"one checkpoint twice", false, firstHeader, firstHeader, bad},
		{"a later checkpoint", false, firstHeader, header(3, c.Trust.ID, 8, "b"), bad},
		{"another consortium's", false, firstHeader, header(3, wire.Hash(nil), 7, "b"), bad},
		{"another generation's", false, firstHeader, &wire.Statement{Text: wire.Encode(recovered), Signature: checkpoint.Sign(c.Member(3), recovered)}, bad},
		{"another member's checkpoint", false, firstHeader, header(2, c.Trust.ID, 7, "b"), bad},
		{"two states at one height", false, firstHeader, header(3, c.Trust.ID, 7, "b"), recorded},
		{"a third", false, firstHeader, header(3, c.Trust.ID, 7, "c"), again},
	} {
		evidence := &wire.DoubleSigning{Member: 3, Votes: step.votes, First: step.first, Second: step.second}
		if err := c.Block(c.Entry("m0", &wire.Entry{Step: &wire.Entry_Expose{Expose: evidence}})).Verdicts[0]; wire.ReasonOf(err) != step.want {
			t.Errorf("%s: %v", step.what, err)
		}
	}
	if lie := lt.Must(c.View().Lie(2)); lt.Must(c.View().Directory()).Lies != 2 || lie.Liar.Name != "m3" || lie.DoubleSigning == nil {
		t.Errorf("the second lie is %v", lie)
	}
}
