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
	if s.SignVote(s.chain, v) != nil || s.store(statedb.Values{}) != nil {
		return nil
	}
	data, _ := v.Marshal()
	return data
}

func TestASignerOnAnEmptyDiskKeepsItsWord(t *testing.T) {
	key := identity.NewKey()
	lost := openSigner(t, newDisk(t), key)
	heard := [][]byte{vote(lost, 10, 1, precommit, 'A'), vote(lost, 10, 2, prevote, 'A')}

	for _, c := range []struct {
		what    string
		height  int64
		round   int32
		kind    cmtproto.SignedMsgType
		block   byte
		allowed bool
	}{
		{"an earlier height", 9, 5, prevote, 'B', false},
		{"an earlier round", 10, 1, precommit, 'B', false},
		{"the same step", 10, 2, prevote, 0, false},
		{"another block than the one it is locked on", 10, 3, prevote, 'B', false},
		{"the next step, which the ledger may be waiting for", 10, 2, precommit, 'A', true},
		{"no block, in a later round", 10, 3, prevote, 0, true},
		{"the next height", 11, 0, prevote, 'B', true},
	} {
		s := openSigner(t, newDisk(t), key)
		if !s.RestoreVotes(heard, 0) {
			t.Fatal("it did not notice the forgotten votes")
		}
		if signed := vote(s, c.height, c.round, c.kind, c.block) != nil; signed != c.allowed {
			t.Errorf("%s: signed is %v", c.what, signed)
		}
	}
}

func TestASignerAbstainsOnlyWhereItHasNotPrecommitted(t *testing.T) {
	key := identity.NewKey()
	for last, want := range map[cmtproto.SignedMsgType]int{prevote: 1, precommit: 0} {
		kept := newDisk(t)
		heard := [][]byte{vote(openSigner(t, kept, key), 10, 2, last, 'A')}
		for _, disk := range []*statedb.DB{newDisk(t), kept} {
			var cast []*types.Vote
			s := openSigner(t, disk, key)
			s.RestoreVotes(heard, 0)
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
}

func TestPeersCannotSilenceASigner(t *testing.T) {
	key, kept := identity.NewKey(), newDisk(t)
	own := vote(openSigner(t, kept, key), 10, 0, precommit, 'A')
	forged := vote(openSigner(t, newDisk(t), identity.NewKey()), 1000, 0, prevote, 'A')

	s := openSigner(t, kept, key)
	if s.RestoreVotes([][]byte{own, forged, []byte("junk"), nil}, 9) {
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
	s.RestoreVotes(nil, 10)
	if vote(s, 10, 7, prevote, 'A') != nil || s.SignProposal(s.chain, &cmtproto.Proposal{Height: 10}) == nil {
		t.Error("it signed at a height that is decided")
	}
	if vote(s, 11, 0, prevote, 'A') == nil {
		t.Error("it refused the next height")
	}
}

func TestWithheldVotesAreCastLaterIfTheyMayBe(t *testing.T) {
	key := identity.NewKey()
	heard := [][]byte{vote(openSigner(t, newDisk(t), key), 10, 0, prevote, 'A')}
	for round, want := range map[int32][]cmtproto.SignedMsgType{0: {precommit}, 1: {prevote, precommit}} {
		var cast []cmtproto.SignedMsgType
		s := openSigner(t, newDisk(t), key)
		s.RestoreVotes(heard, 0)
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
