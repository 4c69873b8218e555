package consensus

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const signerKey = "consensus/signed"

// Signer signs a member's votes, and never two that conflict.
//
// Its last vote goes to disk with the [voteLog]. A member whose disk may lack votes must call [Signer.Withhold], and
// [Signer.Resume] only after [Signer.VoteAbove] with a height beyond which it cannot have voted.
type Signer struct {
	db    *statedb.DB
	key   ed25519.PrivKey
	chain string
	heard *lastVotes // from every member

	witness    *Witness // or nil
	generation checkpoint.Generation
	// voters returns how many members vote at a height. [Start] sets it to follow the ledger.
	voters func(height int64) int
	// cast hands consensus a vote that it did not ask for, without waiting. It is set before consensus starts.
	cast func(*types.Vote)

	storing   sync.Mutex // held while it stores, and taken before mu
	lastWrite string     // the name of the last one; under storing

	mu          sync.Mutex
	last        memory
	spent       position // nothing is signed here or earlier
	withholding bool
	withheld    []cmtproto.Vote // the last that consensus asked for meanwhile
}

// memory is what a signer keeps on disk.
type memory struct {
	At   position
	Time time.Time // the timestamp in Text
	Text []byte    // what it signed at that position
	Skip position  // its furthest vote in a skip round, which may be after At
}

// A write is one storing of a signer's memory.
type write struct {
	memory
	Name string // random
}

// position orders everything that a member signs.
type position struct {
	Height int64
	Round  int32
	Step   int8 // 0 between two heights
}

const proposeStep, prevoteStep, precommitStep = 1, 2, 3

func (p position) after(q position) bool {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step)) > 0
}

func votePosition(height int64, round int32, kind cmtproto.SignedMsgType) position {
	if kind == cmtproto.PrecommitType {
		return position{height, round, precommitStep}
	}
	return position{height, round, prevoteStep}
}

func positionOf(vote *types.Vote) position { return votePosition(vote.Height, vote.Round, vote.Type) }

// OpenSigner returns the signer that keeps its last vote in a database. Its key is derived, and never written.
func OpenSigner(db *statedb.DB, key *identity.Key, trust *identity.Trust) (*Signer, error) {
	generation, err := replica.GenerationIn(db)
	if err != nil {
		return nil, err
	}
	s := &Signer{db: db, key: ed25519.PrivKey(key.VoteKey()), generation: generation, chain: ledger.ChainID(trust.ID, generation.ID())}
	s.voters = func(int64) int { return len(trust.Genesis.GetMembers()) }
	return s, s.load()
}

func (s *Signer) load() error {
	var kept write
	last, err := s.db.Value(signerKey)
	if last != nil {
		err = json.Unmarshal(last, &kept)
	}
	if err != nil {
		return s.db.MarkDamaged(fmt.Errorf("reading this member's last vote: %w", err))
	}
	s.last, s.lastWrite = kept.memory, kept.Name
	_, stored := StoredBlocks(s.db)
	s.heard, err = loggedVotes(s.db, stored)
	if err != nil {
		return s.db.MarkDamaged(fmt.Errorf("reading the log of votes: %w", err))
	}
	// A snapshot comes with no votes, and none is needed for the heights that it has decided.
	if stored > 0 && int64(stored) >= s.last.At.Height {
		s.last = memory{At: after(stored), Skip: s.last.Skip}
	}
	return nil
}

// after returns the position between a decided height and the next.
func after(decided uint64) position { return position{Height: int64(decided) + 1, Round: -1} }

// store syncs the signer's last signature to disk, in one write with these values, and tells the witness.
// If the values rest on nothing that was written since the last call, the witness is synced at the same time.
func (s *Signer) store(values statedb.Values, followsLast bool) (err error) {
	s.storing.Lock()
	defer s.storing.Unlock()
	s.mu.Lock()
	next, copied := write{s.last, rand.Text()}, &spare{Said: s.testimony(), Values: values}
	s.mu.Unlock()
	values[signerKey], err = json.Marshal(next)
	if err != nil {
		return err
	}
	if followsLast {
		copied.Follows = s.lastWrite
	}
	s.lastWrite = next.Name
	return s.witness.follow(copied, func() error { return s.db.PutAll(values) })
}

// Spend makes the signer sign nothing more at or below a height that is known to be decided.
func (s *Signer) Spend(decided uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if after(decided).after(s.spent) {
		s.spent = after(decided)
	}
}

// VoteAbove is [Signer.Spend] for good: a restart finds it on the disk.
func (s *Signer) VoteAbove(decided uint64) error {
	s.Spend(decided)
	s.mu.Lock()
	if after(decided).after(s.last.At) {
		s.last = memory{At: after(decided)}
	}
	s.mu.Unlock()
	return s.store(statedb.Values{}, false)
}

var errSpent = errors.New("this member has signed here or later, or has lost its disk and may not sign here")

// GetPubKey is for CometBFT.
func (s *Signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

// SignProposal is for CometBFT.
func (s *Signer) SignProposal(chain string, proposal *cmtproto.Proposal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withholding || s.isSkip(proposal.Height, proposal.Round) {
		return errSpent
	}
	text := func() []byte { return types.ProposalSignBytes(chain, proposal) }
	proposal.Signature, err = s.sign(position{proposal.Height, proposal.Round, proposeStep}, &proposal.Timestamp, text)
	return err
}

// SignVote is for CometBFT.
func (s *Signer) SignVote(chain string, vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withholding {
		s.withhold(*vote)
		return errSpent
	}
	return s.voteOrAbstain(chain, vote)
}

func (s *Signer) voteOrAbstain(chain string, vote *cmtproto.Vote) error {
	err := s.signVote(chain, vote)
	if err != nil && vote.Type == cmtproto.PrevoteType && s.cast != nil {
		s.abstain(chain, *vote)
	}
	return err
}

// abstain precommits nil in a round in which this member may not prevote. CometBFT leaves the prevote step only
// when a new prevote arrives. If it has them all already it would never precommit, and the others would wait for
// ever. A precommit for nil is always safe, and signVote refuses it if this member has precommitted in that round.
func (s *Signer) abstain(chain string, vote cmtproto.Vote) {
	vote.Type, vote.BlockID = cmtproto.PrecommitType, cmtproto.BlockID{}
	if s.signVote(chain, &vote) == nil {
		s.castSigned(&vote)
	}
}

func (s *Signer) signVote(chain string, vote *cmtproto.Vote) (err error) {
	if s.isSkip(vote.Height, vote.Round) {
		return s.signSkip(chain, vote)
	}
	text := func() []byte { return types.VoteSignBytes(chain, vote) }
	vote.Signature, err = s.sign(votePosition(vote.Height, vote.Round, vote.Type), &vote.Timestamp, text)
	return err
}

// sign signs a text at a position after every earlier one. The one exception is for a restart: replaying
// the log asks for the last signature again, with a new timestamp. sign then puts the original timestamp
// back, and gives the same signature if the rest of the text is the same too.
func (s *Signer) sign(at position, stamp *time.Time, text func() []byte) ([]byte, error) {
	switch {
	case !at.after(s.spent) || s.last.At.after(at):
		return nil, errSpent
	case at == s.last.At:
		*stamp = s.last.Time
		if !bytes.Equal(text(), s.last.Text) {
			return nil, errSpent
		}
	default:
		s.last.At, s.last.Time, s.last.Text = at, *stamp, text()
	}
	return s.key.Sign(s.last.Text)
}
