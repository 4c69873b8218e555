package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"filippo.io/edwards25519"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MaxStatementBytes bounds a vote or a checkpoint. An honest one has under 200.
const MaxStatementBytes = 256

// ChainID returns the name by which consensus knows a generation of a consortium, and which every vote holds. It may have 50 bytes.
func ChainID(consortium, generation []byte) string {
	if len(generation) == 0 {
		return "tallyboard-" + hex.EncodeToString(consortium[:16])
	}
	return recoveredChains(consortium) + hex.EncodeToString(generation[:16])
}

func recoveredChains(consortium []byte) string {
	return "tb-" + hex.EncodeToString(consortium[:7]) + "-"
}

func isChainOf(consortium []byte, chain string) bool {
	return chain == ChainID(consortium, nil) || strings.HasPrefix(chain, recoveredChains(consortium))
}

// expose records that a member signed twice. The evidence proves itself, so it takes one accuser.
// Once of each kind is enough: a liar could otherwise fill the state with its own lies.
func (s *step) expose(_ uint32, d *wire.DoubleSigning) error {
	liar := identity.ByID(identity.PastAndPresent(s.roster), d.Member)
	if liar == nil {
		return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "there is no member %d", d.Member)
	}
	exposure := state.Exposures.Edit(s.View, state.NumberID(d.Member))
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
	var signed [2]*wire.Checkpoint
	for i, statement := range []*wire.Statement{first, second} {
		c, err := wire.Decode[wire.Checkpoint](statement.GetText())
		if err != nil || !bytes.Equal(c.Consortium, s.At().Consortium) || !checkpoint.SignedBy(liar, c, statement.GetSignature()) {
			return 0, errNotSigned
		}
		signed[i] = c
	}
	if signed[0].Height != signed[1].Height || !bytes.Equal(signed[0].Generation, signed[1].Generation) || bytes.Equal(first.Text, second.Text) {
		return 0, errNoConflict
	}
	return signed[0].Height, nil
}

func (s *step) checkTwoVotes(liar *wire.Member, first, second *wire.Statement) (height uint64, _ error) {
	var votes [2]wire.Vote
	for i, statement := range []*wire.Statement{first, second} {
		vote := &votes[i]
		encoded, _ := protowire.ConsumeBytes(statement.GetText())
		// A vote key also signs proposals, which have another step.
		if !consensusCounts(liar.Card.VoteKey, statement.GetText(), statement.GetSignature()) || wire.Unmarshal(encoded, vote) != nil ||
			!isChainOf(s.At().Consortium, string(vote.Chain)) || vote.Step != 1 && vote.Step != 2 {
			return 0, errNotSigned
		}
	}
	// Two that differ in their time alone are what a restart can give.
	a, b := &votes[0], &votes[1]
	if !bytes.Equal(a.Chain, b.Chain) || a.Step != b.Step || a.Height != b.Height || a.Round != b.Round || bytes.Equal(a.Block, b.Block) {
		return 0, errNoConflict
	}
	return uint64(a.Height), nil
}

// consensusCounts checks an Ed25519 signature as consensus does, by ZIP-215: its equation has the cofactor, and R need not be
// canonical. That passes all that Go's own check does. By Go's alone, a liar could sign votes that count and prove nothing.
func consensusCounts(key, text, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	a, keyErr := new(edwards25519.Point).SetBytes(key)
	r, rErr := new(edwards25519.Point).SetBytes(signature[:32])
	s, sErr := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	hash := sha512.Sum512(slices.Concat(signature[:32], key, text))
	k, kErr := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	if errors.Join(keyErr, rErr, sErr, kErr) != nil {
		return false
	}
	rest := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, a.Negate(a), s)
	return rest.MultByCofactor(rest.Subtract(rest, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}
