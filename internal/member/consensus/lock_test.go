package consensus

import (
	"bytes"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// CometBFT votes for a block that it accepts, and for no block otherwise. If the signer refuses
// that vote, and the member is one of exactly a quorum, the round never ends. The lockKeeper turns the second into a vote for the locked block.
func TestARecalledLockLeavesAVoteForEveryProposal(t *testing.T) {
	key := identity.NewKey()
	lock := vote(openSigner(t, newDisk(t), key), 10, 1, precommit, 'A')
	for proposed, want := range map[byte]byte{'A': 'A', 'B': 0} {
		a := &app{signer: openSigner(t, newDisk(t), key), machine: new(counting)}
		a.signer.RestoreVotes([][]byte{lock}, 0)
		block := proposed
		if verdict, _ := a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 10, Hash: bytes.Repeat([]byte{proposed}, 32)}); !verdict.IsAccepted() {
			block = 0
		}
		if vote(a.signer, 10, 2, prevote, block) == nil || block != want {
			t.Errorf("it has no vote, or the wrong one, when %c is proposed", proposed)
		}
	}
}

// Otherwise a ledger with exactly a quorum up, of which the others are locked on B, would stop.
func TestARecalledLockGivesWayOnlyToALaterQuorumOfPrevotes(t *testing.T) {
	key := identity.NewKey()
	locked := func() *Signer {
		s := openSigner(t, newDisk(t), key)
		s.voters = 4
		s.RestoreVotes([][]byte{vote(openSigner(t, newDisk(t), key), 10, 1, precommit, 'A')}, 0)
		return s
	}
	for _, c := range []struct {
		what   string
		height int64
		rounds []int32
		blocks string
		free   bool
	}{
		{"a quorum", 10, []int32{2, 2, 2}, "BBB", true},
		{"too few", 10, []int32{2, 2}, "BB", false},
		{"the lock's own round", 10, []int32{1, 1, 1}, "BBB", false},
		{"several rounds", 10, []int32{2, 2, 3}, "BBB", false},
		{"several blocks", 10, []int32{2, 2, 2}, "BBC", false},
		{"no block", 10, []int32{2, 2, 2}, "\x00\x00\x00", false},
		{"the locked block", 10, []int32{2, 2, 2}, "AAA", false},
		{"another height", 9, []int32{2, 2, 2}, "BBB", false},
	} {
		s := locked()
		for i, round := range c.rounds {
			s.hear(ledgertest.Must(decodeVote(vote(openSigner(t, newDisk(t), identity.NewKey()), c.height, round, prevote, c.blocks[i]))))
		}
		if free := vote(s, 10, 4, prevote, 'B') != nil; free != c.free {
			t.Errorf("after prevotes of %s, free is %v", c.what, free)
		}
	}
	if s := locked(); vote(s, 10, 2, precommit, 'B') == nil || vote(s, 10, 3, prevote, 'B') == nil {
		t.Error("it did not follow consensus to a later lock")
	}
}

// By the second start its disk has a later vote, and still nothing of the lock.
func TestARecalledLockOutlastsAnotherRestart(t *testing.T) {
	key, disk := identity.NewKey(), newDisk(t)
	lock := vote(openSigner(t, newDisk(t), key), 10, 1, precommit, 'A')
	s := openSigner(t, disk, key)
	s.RestoreVotes([][]byte{lock}, 9)
	latest := vote(s, 10, 2, precommit, 0)

	s = openSigner(t, disk, key)
	if s.RestoreVotes([][]byte{latest, lock}, 9) {
		t.Error("it took the disk for an old one again")
	}
	if vote(s, 10, 3, prevote, 'B') != nil || vote(s, 10, 3, prevote, 'A') == nil {
		t.Error("it has forgotten its lock")
	}

	// A later lock of its own is on the disk, and takes the place of the recalled one.
	vote(s, 10, 4, precommit, 'B')
	s = openSigner(t, disk, key)
	s.RestoreVotes([][]byte{lock}, 9)
	if vote(s, 10, 5, prevote, 'B') == nil {
		t.Error("it went back to an earlier lock")
	}
}
