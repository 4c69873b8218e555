package consensus

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const (
	prevote   = cmtproto.PrevoteType
	precommit = cmtproto.PrecommitType
)

var trust = &identity.Trust{ID: make([]byte, 32)}

func newDisk(t *testing.T) *statedb.DB {
	t.Helper()
	db, err := statedb.OpenOn(vfs.NewMem(), "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func openSigner(t *testing.T, disk *statedb.DB, key *identity.Key) *Signer {
	t.Helper()
	s, err := OpenSigner(disk, key, trust)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// vote returns the signed vote, or nil if the signer refused. Block 0 is a vote for no block.
func vote(s *Signer, height int64, round int32, kind cmtproto.SignedMsgType, block byte) []byte {
	v := &cmtproto.Vote{Type: kind, Height: height, Round: round, Timestamp: time.Now(), ValidatorAddress: s.key.PubKey().Address()}
	if block != 0 {
		hash := bytes.Repeat([]byte{block}, 32)
		v.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	}
	if s.SignVote(s.chain, v) != nil || s.store(statedb.Values{}, false) != nil {
		return nil
	}
	data, _ := v.Marshal()
	return data
}

func TestASignerAbstainsOnlyWhereItHasNotPrecommitted(t *testing.T) {
	key := identity.NewKey()
	for last, want := range map[cmtproto.SignedMsgType]int{prevote: 1, precommit: 0} {
		kept := newDisk(t)
		vote(openSigner(t, kept, key), 10, 2, last, 'A')
		var cast []*types.Vote
		s := openSigner(t, kept, key)
		s.cast = func(v *types.Vote) { cast = append(cast, v) }
		if vote(s, 10, 1, prevote, 0) != nil || vote(s, 10, 2, prevote, 0) != nil || len(cast) != want {
			t.Fatalf("after a %v, it cast %v", last, cast)
		}
		for _, v := range cast {
			if v.Verify(s.chain, s.key.PubKey()) != nil || v.Round != 2 || v.Type != precommit || isLock(v) || vote(s, 10, 2, precommit, 'A') != nil {
				t.Errorf("it cast %v, or another precommit after that", v)
			}
		}
	}
}

func TestPeersCannotSilenceASigner(t *testing.T) {
	key, kept := identity.NewKey(), newDisk(t)
	own := vote(openSigner(t, kept, key), 10, 0, precommit, 'A')
	forged := vote(openSigner(t, newDisk(t), identity.NewKey()), 1000, 0, prevote, 'A')

	s := openSigner(t, kept, key)
	if slices.ContainsFunc([][]byte{own, forged, []byte("junk"), nil}, s.HasForgotten) {
		t.Error("it took an intact disk for an old one")
	}
	if vote(s, 10, 0, precommit, 'B') != nil {
		t.Error("it signed against the vote on its own disk")
	}
	if vote(s, 10, 1, prevote, 'B') == nil {
		t.Error("it refused to go on")
	}
}

func TestASignerSkipsDecidedHeights(t *testing.T) {
	s := openSigner(t, newDisk(t), identity.NewKey())
	s.Spend(10)
	if vote(s, 10, 7, prevote, 'A') != nil || s.SignProposal(s.chain, &cmtproto.Proposal{Height: 10}) == nil {
		t.Error("it signed at a height that is decided")
	}
	if vote(s, 11, 0, prevote, 'A') == nil {
		t.Error("it refused the next height")
	}
}

func TestWithheldVotesAreCastLaterIfTheyMayBe(t *testing.T) {
	key := identity.NewKey()
	for round, want := range map[int32][]cmtproto.SignedMsgType{0: {precommit}, 1: {prevote, precommit}} {
		var cast []cmtproto.SignedMsgType
		s := openSigner(t, newDisk(t), key)
		vote(s, 10, 0, prevote, 'A')
		s.cast = func(v *types.Vote) { cast = append(cast, v.Type) }
		s.Withhold()
		if vote(s, 10, round, prevote, 'B') != nil || vote(s, 10, round, precommit, 'B') != nil ||
			s.SignProposal(s.chain, &cmtproto.Proposal{Height: 10, Round: 2}) == nil || len(cast) > 0 {
			t.Fatal("it signed")
		}
		s.Resume()
		if !slices.Equal(cast, want) || vote(s, 11, 0, prevote, 'A') == nil {
			t.Errorf("in round %d it cast %v, or nothing after", round, cast)
		}
	}
}

func isLock(vote *types.Vote) bool { return vote.Type == precommit && !vote.BlockID.IsZero() }

func TestARestartKeepsTheHeightAtWhichAMemberJoined(t *testing.T) {
	key, disk := identity.NewKey(), newDisk(t)
	if err := openSigner(t, disk, key).VoteAbove(10); err != nil {
		t.Fatal(err)
	}
	s := openSigner(t, disk, key)
	if vote(s, 10, 7, prevote, 'A') != nil || vote(s, 11, 0, prevote, 'A') == nil {
		t.Error("it must sign nothing up to that height, and go on after it")
	}
}
