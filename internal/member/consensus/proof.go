package consensus

import (
	"bytes"
	"errors"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Proof shows, on any one member's word, that a height is decided.
//
// It holds the block, and not only the votes. A liar can gather votes that nobody else has seen together. A member
// that then signed no more at that height, and could not get the block, would stop a ledger that needs it.
type Proof struct {
	Decision *wire.Decision
	Height   uint64
	TimeMs   int64
	// ByFormer means that the votes are of the members before their last change, who vote for [Lag] more blocks.
	ByFormer bool

	block *types.Block
	id    types.BlockID
}

// DecisionAt returns a block in a database with its votes, or nil. Consensus need not run.
func DecisionAt(db *statedb.DB, height uint64) (*wire.Decision, error) {
	return loadDecision(blocksIn(db), int64(height))
}

// Prove checks that a quorum of the newest roster has decided a block of a generation, above a height.
func Prove(trust *identity.Trust, generation checkpoint.Generation, decision *wire.Decision, above uint64) (*Proof, error) {
	commit, err := decodeCommit(decision.GetCommit())
	if err != nil {
		return nil, err
	}
	if commit.Height <= int64(above) {
		return nil, errors.New("the block is not new")
	}
	var (
		p      = &Proof{Decision: decision, Height: uint64(commit.Height), id: commit.BlockID}
		roster = trust.Latest()
		chain  = ledger.ChainID(trust.ID, generation.ID())
	)
	checkBy := func(members []*wire.Member) (err error) {
		voters := votersOf(members)
		if err := voters.VerifyCommit(chain, p.id, commit.Height, commit); err != nil {
			return err
		}
		p.block, _, err = decodeBlock(decision.Block, p.id.PartSetHeader)
		// No vote names its place in the list. Listed for other voters, the same votes could be believed and never adopted.
		if err == nil && !bytes.Equal(p.block.ValidatorsHash, voters.Hash()) {
			return errors.New("the block names other voters")
		}
		return err
	}
	err = checkBy(roster.Members)
	if former := trust.Former(); err != nil && former != nil {
		p.ByFormer, err = true, checkBy(former.Members)
	}
	if err != nil {
		return nil, err
	}
	p.TimeMs = p.block.Time.UnixMilli()
	return p, nil
}

// Entries returns all that the block orders, even those that the rules refuse.
func (p *Proof) Entries() ([][]byte, error) {
	return newPacker(identity.MaxMembers).unpack(p.block.Txs.ToSliceOfBytes())
}

// Contradicts reports whether a decision, which may be false, is for another block than a database has at that height.
func Contradicts(db *statedb.DB, decision *wire.Decision) bool {
	commit, err := decodeCommit(decision.GetCommit())
	if err != nil {
		return false
	}
	own := blocksIn(db).LoadSeenCommit(commit.Height)
	return own != nil && !bytes.Equal(own.BlockID.Hash, commit.BlockID.Hash)
}

func votersOf(members []*wire.Member) *types.ValidatorSet {
	return types.NewValidatorSet(lists.Map(members, func(m *wire.Member) *types.Validator { return types.NewValidator(ed25519.PubKey(m.Card.VoteKey), 1) }))
}

// CheckBootstrapState stands in for the agreement of f+1 members that [Plant] needs, given a checkpoint that is known
// to be true. No block records whose turn it is to propose, so the caller must also call [CheckTurns] once it has the state.
func CheckBootstrapState(trust *identity.Trust, generation checkpoint.Generation, at *wire.Checkpoint, bootstrapState *wire.BootstrapState) error {
	given, _, err := decodeBootstrapState(bootstrapState)
	if err != nil {
		return err
	}
	last, err := Prove(trust, generation, bootstrapState.Last, 0)
	if err != nil {
		return err
	}
	roster := trust.RosterAt(at.Roster)
	if last.Height != at.Height || roster == nil {
		return errors.New("the block is not the one at the snapshot's height")
	}
	doc, err := Genesis(trust, generation)
	if err != nil {
		return err
	}
	s, err := state.MakeGenesisState(doc)
	if err != nil {
		return err
	}
	s.LastValidators, s.Validators, s.NextValidators = given.LastValidators, given.Validators, given.NextValidators
	follow(&s, last.id, &last.block.Header, len(last.block.Txs))
	if !bytes.Equal(s.Bytes(), bootstrapState.State) ||
		!bytes.Equal(s.LastValidators.Hash(), last.block.ValidatorsHash) ||
		!bytes.Equal(s.Validators.Hash(), last.block.NextValidatorsHash) ||
		!bytes.Equal(s.NextValidators.Hash(), votersOf(roster.Members).Hash()) {
		return errors.New("the state of consensus is not the one after the snapshot's block")
	}
	return nil
}
