package consensus

import (
	"bytes"
	"cmp"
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
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const signerKey = "consensus/signed"

// Signer signs a member's votes, and never two that conflict.
//
// Its last vote goes to disk with the [voteLog]. But a disk can be old or empty, and a member cannot tell by looking.
// So before it starts, a member asks its peers what they last heard from it, and passes that to
// [Signer.RestoreVotes]. A peer cannot forge a vote, only leave one out or be away, which [Signer.Doubt] allows for.
// Unlike waiting for a few blocks to go by, this never stops a ledger that needs this member's vote to make them.
type Signer struct {
	db     *statedb.DB
	key    ed25519.PrivKey
	chain  string
	voters int        // how many members vote; a handover never changes that
	heard  *lastVotes // from every member

	// These are set before consensus starts.
	spent position // nothing is signed here or earlier
	doubt doubt    // nor in these rounds
	// begun is a height in whose first rounds nothing is signed either, or 0. A peer recalls a vote there, and no peer shows the block before.
	// This member may have decided that block alone, on a liar's precommit, so the others may still need its votes for it.
	begun int64
	cast  func(*types.Vote) // hands consensus a vote that it did not ask for, without waiting
	// afterDecision is [isAfterDecision], and only for a vote that CometBFT is asking for.
	afterDecision func(*cmtproto.Vote) bool

	shown []lockProof // which nothing has checked; once consensus has started, they belong to its goroutine

	mu          sync.Mutex
	last        memory
	lock        *lock
	lost        []types.BlockID // which no voter holds: see [Node.EndLostLock]
	restored    bool            // see [Signer.Restored]
	withholding bool
	withheld    []cmtproto.Vote // the last that consensus asked for meanwhile
}

// memory is what a signer keeps on disk.
type memory struct {
	At   position
	Time time.Time // the timestamp in Text
	Text []byte    // what it signed at that position
	Lock []byte    // its last precommit for a block
	Skip position  // its furthest vote in a skip round, which may be after At
}

// position orders everything that a member signs.
type position struct {
	Height int64
	Round  int32
	Step   int8 // 1 to propose, 2 to prevote, 3 to precommit
}

func (p position) after(q position) bool {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step)) > 0
}

func votePosition(height int64, round int32, kind cmtproto.SignedMsgType) position {
	if kind == cmtproto.PrecommitType {
		return position{height, round, 3}
	}
	return position{height, round, 2}
}

func positionOf(vote *types.Vote) position { return votePosition(vote.Height, vote.Round, vote.Type) }

// OpenSigner returns the signer that keeps its last vote in a database. Its key is derived, and never written.
func OpenSigner(db *statedb.DB, key *identity.Key, trust *identity.Trust) (*Signer, error) {
	s := &Signer{db: db, key: ed25519.PrivKey(key.VoteKey()), chain: ledger.ChainID(trust.ID), voters: len(trust.Genesis.GetMembers())}
	last, err := db.Value(signerKey)
	if last != nil {
		err = json.Unmarshal(last, &s.last)
	}
	if err != nil {
		return nil, db.MarkDamaged(fmt.Errorf("reading this member's last vote: %w", err))
	}
	_, stored := StoredBlocks(db)
	s.heard, err = loggedVotes(db, stored)
	if err != nil {
		return nil, db.MarkDamaged(fmt.Errorf("reading the log of votes: %w", err))
	}
	// A snapshot comes with no votes, and none is needed for the heights that it has decided.
	if int64(stored) > s.last.At.Height {
		s.last = memory{At: after(stored), Skip: s.last.Skip}
	}
	return s, nil
}

// after returns the position between a decided height and the next.
func after(decided uint64) position { return position{Height: int64(decided) + 1, Round: -1} }

// store syncs the signer's last signature to disk, in one write with these values.
func (s *Signer) store(values statedb.Values) (err error) {
	s.mu.Lock()
	values[signerKey], err = json.Marshal(s.last)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.db.PutAll(values)
}

// Decided returns a height that this member is known to have seen decided. Call it before Start.
func (s *Signer) Decided() uint64 {
	return uint64(max(s.last.At.Height, s.spent.Height, s.begun, 1) - 1)
}

// RestoreVotes takes the votes that peers hold from this member, and a height that is known to be decided.
// It reports whether the disk had forgotten any of those votes. Call it before Start.
func (s *Signer) RestoreVotes(votes [][]byte, decided uint64) (forgotten bool) {
	s.spent = after(decided)
	var (
		locked position
		open   = max(s.spent.Height, s.last.At.Height) // the first height that may be undecided
	)
	if own, err := decodeVote(s.last.Lock); err == nil {
		locked = positionOf(own)
	}
	for _, data := range votes {
		vote, err := decodeVote(data)
		if err != nil || vote.Verify(s.chain, s.key.PubKey()) != nil {
			continue
		}
		at := positionOf(vote)
		// The lock is checked apart from the latest vote. After an earlier start on an empty disk, the disk
		// may hold newer votes and still lack the lock.
		if isLock(vote) && at.after(locked) {
			s.lock, locked = newLock(vote), at
		}
		forgotten = forgotten || s.lacks(vote)
		// That goes for a vote in a skip round too, since a peer that holds it no longer recalls the ones before.
		switch {
		case !at.after(s.last.At):
		case at.Height == open+1 && !isLock(vote) && (at.Round == 0 || at.Round == skipRound(s.voters, 0)):
			s.begun = at.Height
		case at.after(s.spent):
			s.spent = at
		}
	}
	return forgotten
}

// lacks reports whether a vote is later than all that the signer remembers.
func (s *Signer) lacks(vote *types.Vote) bool {
	return positionOf(vote).after(s.last.At) && (!s.isSkip(vote.Round) || positionOf(vote).after(s.last.Skip))
}

var errSpent = errors.New("this member has signed here or later, or has lost its disk and may not sign here")

// GetPubKey is for CometBFT.
func (s *Signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

// SignProposal is for CometBFT.
func (s *Signer) SignProposal(chain string, proposal *cmtproto.Proposal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withholding || s.isSkip(proposal.Round) {
		return errSpent
	}
	text := func() []byte { return types.ProposalSignBytes(chain, proposal) }
	proposal.Signature, err = s.sign(position{proposal.Height, proposal.Round, 1}, &proposal.Timestamp, text)
	return err
}

// SignVote is for CometBFT.
func (s *Signer) SignVote(chain string, vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.restored && s.afterDecision != nil && s.afterDecision(vote) {
		return errSpent
	}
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
	if s.isSkip(vote.Round) {
		return s.signSkip(chain, vote)
	}
	if s.lock.rulesOut(vote.Height, vote.BlockID.Hash) {
		if vote.Type != cmtproto.PrecommitType || vote.Round <= s.lock.Round {
			return errSpent
		}
		s.lock = nil // consensus precommits a block only on a quorum of prevotes, which hear may not have had yet
	}
	text := func() []byte { return types.VoteSignBytes(chain, vote) }
	vote.Signature, err = s.sign(votePosition(vote.Height, vote.Round, vote.Type), &vote.Timestamp, text)
	if err == nil && vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		s.last.Lock, err = vote.Marshal()
	}
	return err
}

// sign signs a text at a position after every earlier one. The one exception is for a restart: replaying
// the log asks for the last signature again, with a new timestamp. sign then puts the original timestamp
// back, and gives the same signature if the rest of the text is the same too.
func (s *Signer) sign(at position, stamp *time.Time, text func() []byte) ([]byte, error) {
	switch {
	case !at.after(s.spent) || s.inDoubt(at) || s.last.At.after(at):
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
