package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MaxStatementBytes bounds a vote or a checkpoint. An honest one has under 200.
const MaxStatementBytes = 256

// ChainID returns the name by which consensus knows a consortium, and which every vote holds.
func ChainID(consortium []byte) string { return "tallyboard-" + hex.EncodeToString(consortium[:16]) }

// expose records that a member signed twice. The evidence proves itself, so it takes one accuser.
// Once of each kind is enough: a liar could otherwise fill the state with its own lies.
func (s *step) expose(_ uint32, d *wire.DoubleSigning) error {
	liar := identity.ByID(identity.PastAndPresent(s.roster), d.Member)
	if liar == nil {
		return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "there is no member %d", d.Member)
	}
	exposure := exposures.edit(s.View, numberID(d.Member))
	kind, exposed, check := wire.Misconduct_MISCONDUCT_TWO_CHECKPOINTS, &exposure.Checkpoints, s.checkTwoCheckpoints
	if d.Votes {
		kind, exposed, check = wire.Misconduct_MISCONDUCT_TWO_VOTES, &exposure.Votes, s.checkTwoVotes
	}
	if *exposed {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "%s is on record for this already", liar.Card.Name)
	}
	if max(len(d.First.GetText()), len(d.Second.GetText())) > MaxStatementBytes {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a statement may have %d bytes", MaxStatementBytes)
	}
	height, err := check(liar, d.First, d.Second)
	if err != nil {
		return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "this shows no double signing by %s: %v", liar.Card.Name, err)
	}
	*exposed = true
	s.recordLie(&wire.Lie{Liar: memberParty(liar), Kind: kind, Height: height, DoubleSigning: d})
	return nil
}

var (
	errNotSigned  = errors.New("it did not sign both, for this consortium")
	errNoConflict = errors.New("an honest member could sign both")
)

func (s *step) checkTwoCheckpoints(liar *wire.Member, first, second *wire.Statement) (height uint64, _ error) {
	var heights [2]uint64
	for i, statement := range []*wire.Statement{first, second} {
		c, err := wire.Decode[wire.Checkpoint](statement.GetText())
		if err != nil || !bytes.Equal(c.Consortium, s.at.Consortium) || !checkpoint.SignedBy(liar, c, statement.GetSignature()) {
			return 0, errNotSigned
		}
		heights[i] = c.Height
	}
	if heights[0] != heights[1] || bytes.Equal(first.Text, second.Text) {
		return 0, errNoConflict
	}
	return heights[0], nil
}

func (s *step) checkTwoVotes(liar *wire.Member, first, second *wire.Statement) (height uint64, _ error) {
	var votes [2]wire.Vote
	for i, statement := range []*wire.Statement{first, second} {
		vote := &votes[i]
		encoded, _ := protowire.ConsumeBytes(statement.GetText())
		// A vote key also signs proposals, which have another step.
		if !ed25519.Verify(liar.Card.VoteKey, statement.GetText(), statement.GetSignature()) || wire.Unmarshal(encoded, vote) != nil ||
			string(vote.Chain) != ChainID(s.at.Consortium) || vote.Step != 1 && vote.Step != 2 {
			return 0, errNotSigned
		}
	}
	// Two that differ in their time alone are what a restart can give.
	a, b := &votes[0], &votes[1]
	if a.Step != b.Step || a.Height != b.Height || a.Round != b.Round || bytes.Equal(a.Block, b.Block) {
		return 0, errNoConflict
	}
	return uint64(a.Height), nil
}
