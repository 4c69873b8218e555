package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/durable"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// Signer signs a member's votes, and never two that conflict.
//
// It keeps its last vote on disk. But a disk can be old or empty, and a member cannot tell by looking.
// So before it starts, a member asks its peers what they last heard from it, and passes that to
// [Signer.Recall]. A peer cannot forge a vote, only leave one out. Unlike waiting for a few blocks
// to go by, this never holds up a ledger that needs this member's vote to make them.
type Signer struct {
	file  *privval.FilePV
	dir   string
	chain string

	// These are set before consensus starts.
	spent position // nothing is signed here or earlier
	lock  *types.Vote
	cast  func(*types.Vote) // hands consensus a vote that it did not ask for, without waiting
}

// position orders everything that a member signs.
type position struct {
	height int64
	round  int32
	step   int8 // as in CometBFT's file: 1 to propose, 2 to prevote, 3 to precommit
}

func (p position) after(q position) bool {
	return cmp.Or(cmp.Compare(p.height, q.height), cmp.Compare(p.round, q.round), cmp.Compare(p.step, q.step)) > 0
}

func votePosition(height int64, round int32, kind cmtproto.SignedMsgType) position {
	if kind == cmtproto.PrecommitType {
		return position{height, round, 3}
	}
	return position{height, round, 2}
}

func positionOf(vote *types.Vote) position { return votePosition(vote.Height, vote.Round, vote.Type) }

// OpenSigner returns the signer that keeps its last vote at path. Its key is derived, and never written.
func OpenSigner(path string, key *identity.Key, trust *identity.Trust) (*Signer, error) {
	s := &Signer{file: privval.NewFilePV(ed25519.PrivKey(key.VoteKey()), "", path), dir: filepath.Dir(path), chain: ledger.ChainID(trust.ID)}
	last, err := os.ReadFile(path)
	if err == nil {
		err = cmtjson.Unmarshal(last, &s.file.LastSignState)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the last vote from %s (it is safe to delete the file): %w", path, err)
	}
	return s, nil
}

func (s *Signer) onDisk() position {
	last := s.file.LastSignState
	return position{last.Height, last.Round, last.Step}
}

// Decided returns a height that this member is known to have seen decided. Call it before Start.
func (s *Signer) Decided() uint64 { return uint64(max(s.onDisk().height, s.spent.height, 1) - 1) }

// Recall takes the votes that peers hold from this member, and a height that is known to be decided.
// It reports whether the disk had forgotten any of those votes. Call it before Start.
func (s *Signer) Recall(votes [][]byte, decided uint64) (forgotten bool) {
	s.spent = position{height: int64(decided) + 1, round: -1}
	for _, data := range votes {
		vote, err := decodeVote(data)
		if err != nil || vote.Verify(s.chain, s.file.Key.PubKey) != nil || !positionOf(vote).after(s.onDisk()) {
			continue
		}
		forgotten = true
		if positionOf(vote).after(s.spent) {
			s.spent = positionOf(vote)
		}
		if isLock(vote) && (s.lock == nil || positionOf(vote).after(positionOf(s.lock))) {
			s.lock = vote
		}
	}
	return forgotten
}

// isLock reports whether a vote binds its author to a block for the rest of its height.
func isLock(vote *types.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero()
}

var errSpent = errors.New("this member may have signed here before, on a disk that it has lost")

// GetPubKey is for CometBFT.
func (s *Signer) GetPubKey() (crypto.PubKey, error) { return s.file.GetPubKey() }

// SignProposal is for CometBFT.
func (s *Signer) SignProposal(chain string, proposal *cmtproto.Proposal) error {
	if !(position{proposal.Height, proposal.Round, 1}).after(s.spent) {
		return errSpent
	}
	return s.synced(s.file.SignProposal(chain, proposal))
}

// SignVote is for CometBFT.
func (s *Signer) SignVote(chain string, vote *cmtproto.Vote) error {
	err := s.signVote(chain, vote)
	if err != nil && vote.Type == cmtproto.PrevoteType && s.cast != nil {
		s.abstain(chain, *vote)
	}
	return err
}

// abstain precommits no block in a round in which this member cannot prevote. CometBFT leaves that step
// only when a prevote arrives. If it has them all already, the others would wait for this member for ever.
// Such a precommit is always safe, and the usual checks refuse it if there has been another.
func (s *Signer) abstain(chain string, vote cmtproto.Vote) {
	vote.Type, vote.BlockID = cmtproto.PrecommitType, cmtproto.BlockID{}
	if s.signVote(chain, &vote) != nil {
		return
	}
	if signed, err := types.VoteFromProto(&vote); err == nil {
		s.cast(signed)
	}
}

func (s *Signer) signVote(chain string, vote *cmtproto.Vote) error {
	if !votePosition(vote.Height, vote.Round, vote.Type).after(s.spent) {
		return errSpent
	}
	if s.lockedAgainst(vote.Height, vote.BlockID.Hash) {
		return errSpent
	}
	return s.synced(s.file.SignVote(chain, vote))
}

// lockedAgainst reports whether a recalled lock rules a block out. CometBFT has forgotten
// the lock, and could otherwise help a second block to a quorum.
func (s *Signer) lockedAgainst(height int64, block []byte) bool {
	return s.lock != nil && s.lock.Height == height && len(block) > 0 && !bytes.Equal(block, s.lock.BlockID.Hash)
}

// synced finishes CometBFT's write, which renames a file and does not sync its folder.
func (s *Signer) synced(err error) error {
	if err != nil {
		return err
	}
	return durable.SyncDir(s.dir)
}
