package consensus

import (
	"bytes"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A lock is a precommit for a block that this member signed, and that CometBFT no longer knows of because its
// log was lost. Tendermint's safety needs a member to keep to the block that it precommitted, so the signer enforces
// that rule itself. Like CometBFT, it unlocks on a quorum of prevotes for another block in a later round. No such
// quorum can exist if the locked block was decided.
type lock struct {
	*types.Vote
	rivals map[rival]int // how many members have prevoted for each other block, in each later round
}

type rival struct {
	round int32
	block string
}

func newLock(precommit *types.Vote) *lock { return &lock{precommit, map[rival]int{}} }

// isLock reports whether a vote binds its author to a block.
func isLock(vote *types.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero()
}

// rulesOut reports whether a vote for this block could help a second one to be decided.
func (l *lock) rulesOut(height int64, block []byte) bool {
	return l != nil && l.Height == height && len(block) > 0 && !bytes.Equal(block, l.BlockID.Hash)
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
	if s.lock != nil && s.cast != nil {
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
	if s.lock.rivals[r] >= identity.Quorum(s.voters) {
		s.lock = nil
	}
}
