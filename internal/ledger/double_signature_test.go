package ledger_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// signAskew signs with a point of order 4 added to R. Consensus checks signatures with the cofactor, and takes that.
func signAskew(key ed25519.PrivateKey, text []byte) []byte {
	scalar := func(parts ...[]byte) *edwards25519.Scalar {
		hash := sha512.Sum512(slices.Concat(parts...))
		return lt.Must(new(edwards25519.Scalar).SetUniformBytes(hash[:]))
	}
	expanded := sha512.Sum512(key.Seed())
	secret, nonce := lt.Must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])), scalar([]byte(rand.Text()))
	r := new(edwards25519.Point).ScalarBaseMult(nonce)
	r.Add(r, lt.Must(new(edwards25519.Point).SetBytes(make([]byte, 32))))
	s := new(edwards25519.Scalar).MultiplyAdd(scalar(r.Bytes(), key[32:], text), secret, nonce)
	return slices.Concat(r.Bytes(), s.Bytes())
}

func TestAnyDoubleVoteThatConsensusCountsGoesOnRecord(t *testing.T) {
	if bugtest.StillOpen(t, "L19") {
		return
	}
	c := lt.New(4)
	key := c.Member(3).VoteKey()
	vote := func(block string) *wire.Statement {
		id := cmtproto.BlockID{Hash: wire.Hash([]byte(block)), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: wire.Hash(nil)}}
		text := types.VoteSignBytes(ledger.ChainID(c.Trust.ID), &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 7, BlockID: id, Timestamp: lt.Founded})
		signature := signAskew(key, text)
		if !cmted25519.PrivKey(key).PubKey().VerifySignature(text, signature) {
			t.Skip("consensus does not count such a vote")
		}
		return &wire.Statement{Text: text, Signature: signature}
	}
	double := &wire.DoubleSigning{Member: 3, Votes: true, First: vote("a"), Second: vote("b")}
	entry := c.Member(0).SignEntry(c.Trust.ID, &wire.Entry{Step: &wire.Entry_Expose{Expose: double}})
	if err := c.Block(wire.Encode(entry)).Verdicts[0]; err != nil {
		t.Errorf("consensus counts both votes, and the ledger says: %v", err)
	}
}
