package consensus

import (
	"bytes"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A lock is a precommit for a block that this member signed, and that CometBFT no longer knows of because its
// log was lost. Tendermint's safety needs a member to keep to the block that it precommitted, so the signer enforces
// that rule itself. Like CometBFT, it unlocks on a quorum of prevotes for another block in a later round. No such
// quorum can exist if the locked block was decided. A lock that was taken from a [lockProof] has no signature.
// The signer only refuses other blocks: the [lockKeeper] has it prevote for this one.
type lock struct {
	*types.Vote
	rivals map[rival]int // how many members have prevoted for each other block, in each later round
	proved *lock         // that of the latest proof up to its round which would bind this member, or nil
}

type rival struct {
	round int32
	block string
}

func newLock(precommit *types.Vote) *lock { return &lock{Vote: precommit, rivals: map[rival]int{}} }

// isLock reports whether a vote binds its author to a block.
func isLock(vote *types.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero()
}

// rulesOut reports whether a vote for this block could help a second one to be decided.
func (l *lock) rulesOut(height int64, block []byte) bool {
	return l != nil && l.Height == height && len(block) > 0 && !bytes.Equal(block, l.BlockID.Hash)
}

// follow takes a true proof for a block. It ends an earlier lock on another block. It also becomes the lock,
// if it binds or is from a round in doubt.
func (s *Signer) follow(height int64, round int32, id types.BlockID, binds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := votePosition(height, round, cmtproto.PrecommitType)
	proved := newLock(&types.Vote{Type: cmtproto.PrecommitType, Height: height, Round: round, BlockID: id})
	binds = (binds || s.inDoubt(at)) && !slices.ContainsFunc(s.lost, id.Equals)
	switch l := s.lock; {
	case l != nil && !at.after(positionOf(l.Vote)):
		if binds && height == l.Height && (l.proved == nil || round > l.proved.Round) {
			l.proved = proved
		}
	case binds:
		s.lock = proved
	case s.lock.rulesOut(height, id.Hash):
		s.lock = nil
	}
}

// lockAt returns the block on which the signer is locked at a height.
func (s *Signer) lockAt(height int64) (id types.BlockID, locked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lock == nil || s.lock.Height != height {
		return id, false
	}
	return s.lock.BlockID, true
}

func (s *Signer) lockedAgainst(height int64, block []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lock.rulesOut(height, block)
}

// lockedOn reports whether the signer's lock is on this block.
func (s *Signer) lockedOn(height int64, block []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lock != nil && s.lock.Height == height && bytes.Equal(block, s.lock.BlockID.Hash)
}

// announceLock casts the lock's precommit again, so that the members who have that block propose it: see [reproposer].
func (s *Signer) announceLock() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lock != nil && s.lock.Signature != nil && s.cast != nil {
		s.cast(s.lock.Vote)
	}
}

// hear takes each vote that consensus has checked and added, once.
func (s *Signer) hear(vote *types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if vote.Type != cmtproto.PrevoteType || !s.lock.rulesOut(vote.Height, vote.BlockID.Hash) || vote.Round <= s.lock.Round {
		return
	}
	r := rival{vote.Round, vote.BlockID.Key()}
	s.lock.rivals[r]++
	switch heard := s.lock.rivals[r]; {
	case heard >= identity.Quorum(s.voters):
		s.lock = nil
	case heard >= s.lock.endsOn(s.voters):
		s.lock = s.lock.proved
	}
}

// endsOn returns how many prevotes for another block end the lock. A liar can recall a lock and keep back its proof. Members with
// an earlier lock then never leave that, and the ledger may need them and this member too. So a recalled lock ends once the others
// lack only this member for a quorum, if those must include an honest one of any quorum that has decided its block. Among 3f+1 members they need not.
// The lock of any proof that the member holds takes its place at once, since consensus may not have counted that proof by the next vote.
func (l *lock) endsOn(voters int) int {
	quorum := identity.Quorum(voters)
	if l.Signature != nil && l.Round > 0 && quorum-1 > voters-quorum+identity.Faulty(voters) {
		return quorum - 1
	}
	return quorum
}
