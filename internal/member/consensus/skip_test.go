package consensus

import (
	"bytes"
	"math"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

func TestAStartIsSilentInEveryRoundThatItCanHaveReached(t *testing.T) {
	c := lt.Found(4, 3)
	signer := func(id uint32) *Signer { return lt.Must(OpenSigner(newDisk(t), c.Member(id), c.Trust)) }
	by := func(id uint32, round int32, kind cmtproto.SignedMsgType, block byte) []byte {
		return vote(signer(id), 10, round, kind, block)
	}
	forged := by(2, 7, prevote, 0)
	forged[len(forged)-1]++
	for name, test := range map[string]struct {
		heard   [][]byte
		first   int32 // round in which it may sign
		nextToo bool
	}{
		"nothing":                     {nil, 7, false},
		"the round before a skip":     {[][]byte{by(1, 5, precommit, 0), by(2, 5, precommit, 0)}, 7, false},
		"one vote to skip":            {[][]byte{by(1, 6, precommit, 0)}, 14, false},
		"one peer after two skips":    {[][]byte{by(1, 20, precommit, 0), by(2, 13, precommit, 0), by(3, 13, precommit, 0)}, 28, false},
		"a liar's wild round":         {[][]byte{by(1, math.MaxInt32, prevote, 0), by(1, 700, prevote, 0), by(2, 3, prevote, 0)}, 14, false},
		"a forgery, and other things": {[][]byte{forged, vote(signer(1), 9, 8, precommit, 'A'), []byte("junk")}, 7, false},
		"a precommit for a block":     {[][]byte{by(1, 2, prevote, 0), by(1, 0, precommit, 'A')}, 7, true},
	} {
		s := signer(0)
		s.RestoreVotes(nil, 9)
		s.Doubt(9, c.Trust.Latest().Members, test.heard)
		for round := range test.first {
			if s.SignProposal(s.chain, &cmtproto.Proposal{Height: 10, Round: round}) == nil || vote(s, 10, round, prevote, 0) != nil || vote(s, 10, round, precommit, 'B') != nil {
				t.Errorf("its peers heard %s, and it signed in round %d", name, round)
			}
		}
		if vote(s, 10, test.first, prevote, 'B') == nil || (vote(s, 11, 0, prevote, 'B') == nil) != test.nextToo || vote(s, 12, 0, prevote, 'B') == nil {
			t.Errorf("its peers heard %s, and it is not silent just up to round %d", name, test.first)
		}
	}
}

func TestASkipRoundHasOneVoteWhichBindsNobody(t *testing.T) {
	c, kept := lt.Found(4, 3), newDisk(t)
	on := func(disk *statedb.DB) *Signer { return lt.Must(OpenSigner(disk, c.Member(0), c.Trust)) }
	s := on(kept)
	if s.SignProposal(s.chain, &cmtproto.Proposal{Height: 10, Round: 6}) == nil || vote(s, 10, 6, prevote, 0) != nil || vote(s, 10, 6, precommit, 'A') != nil {
		t.Error("it signed something else")
	}
	skip := vote(s, 10, 6, precommit, 0)
	if skip == nil || !bytes.Equal(skip, vote(on(newDisk(t)), 10, 6, precommit, 0)) || vote(s, 10, 0, prevote, 'A') == nil {
		t.Error("the vote differs on an empty disk, or ends the rounds before it")
	}
	if on(kept).RestoreVotes([][]byte{skip}, 9) {
		t.Error("it took an intact disk for an old one")
	}
	empty := on(newDisk(t))
	if !empty.RestoreVotes([][]byte{skip}, 9) || vote(empty, 10, 0, prevote, 'B') != nil {
		t.Error("a peer that recalls only that vote does not keep it from the rounds before")
	}
}

// The ledger needs every member that is up, and one is in doubt. Of four, one alone has seen a quorum's votes
// in the first skip round, and two more skips are needed. Of nineteen, not all are linked.
func TestALedgerThatNeedsAMemberInDoubtSkipsItsRounds(t *testing.T) {
	for members, lastRound := range map[int]int32{4: 20, 19: 6} {
		w := newNetwork(t, members)
		for id := range uint32(identity.Quorum(members)) {
			w.start(id, nil)
		}
		s := w.nodes[0].app.signer
		s.mu.Lock()
		s.doubt = doubt{height: 1, lastRound: lastRound}
		s.mu.Unlock()
		if members == 4 {
			ahead := lt.Must(w.nodes[1].node.ConfigureRPC()).ConsensusState.(*cmtconsensus.State)
			for _, id := range []uint32{0, 1, 3} {
				skip := lt.Must(decodeVote(vote(lt.Must(OpenSigner(newDisk(t), w.Member(id), w.Trust)), 1, 6, precommit, 0)))
				skip.ValidatorIndex, _ = votersOf(w.Trust.Latest().Members).GetByAddress(skip.ValidatorAddress)
				lt.Must(ahead.AddVote(skip, "peer"))
			}
		}
		w.run(func() bool {
			commit := w.nodes[1].node.BlockStore().LoadSeenCommit(1)
			if commit != nil && commit.Round <= lastRound {
				t.Fatalf("it voted in round %d", commit.Round)
			}
			return commit != nil
		})
	}
}

// Consensus takes votes of only two later rounds from itself, whether it runs or replays its log.
func TestARestartKeepsALockThatWasTakenAfterManySkips(t *testing.T) {
	a := startAlone(t)
	by := func(id int, round int32, kind cmtproto.SignedMsgType, block types.BlockID) *types.Vote {
		v := a.prevote(id, block)
		v.Round, v.Type = round, kind
		v.Signature = lt.Must(a.keyOf(id).Sign(types.VoteSignBytes(a.chain, v.ToProto())))
		return v
	}
	await := func(what string, done func() bool) {
		for giveUp := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatalf("it has not %s, and is in round %d", what, a.consensus.GetRoundState().Round)
			}
		}
	}
	for _, round := range []int32{6, 13, 20, 27} {
		a.app.signer.castSkip(1, round)
		await("counted its own vote", func() bool { return !a.consensus.GetRoundState().Votes.Precommits(round).BitArray().IsEmpty() })
		a.hear(by(a.others[0], round, precommit, types.BlockID{}), by(a.others[1], round, precommit, types.BlockID{}))
		await("skipped", func() bool { return a.consensus.GetRoundState().Round > round })
	}
	block := lt.Must(a.consensus.GetState().MakeBlock(1, nil, new(types.Commit), nil, a.keyOf(a.others[0]).PubKey().Address()))
	parts := lt.Must(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(1, 28, -1, id)
	proposal.Signature = lt.Must(a.keyOf(a.others[0]).Sign(types.ProposalSignBytes(a.chain, proposal.ToProto())))
	lt.Must(0, a.consensus.SetProposalAndBlock(proposal, block, parts, "peer"))
	await("prevoted", func() bool { return !a.consensus.GetRoundState().Votes.Prevotes(28).BitArray().IsEmpty() })
	a.hear(by(a.others[0], 28, prevote, id), by(a.others[1], 28, prevote, id), by(a.others[2], 28, prevote, id))
	await("precommitted", func() bool { return !a.consensus.GetRoundState().Votes.Precommits(28).BitArray().IsEmpty() })
	before := a.consensus.GetRoundState() // it is locked, unless it was held up for three seconds

	a.Node.Stop()
	a.start()
	if after := a.consensus.GetRoundState(); after.Round != before.Round || after.LockedRound != before.LockedRound {
		t.Errorf("it is in round %d, with a lock from round %d", after.Round, after.LockedRound)
	}
}

func TestSkipRoundsLeaveEachProposerBothKindsOfTurn(t *testing.T) {
	for members := 1; members <= identity.MaxMembers; members++ {
		s, turns := &Signer{voters: members}, map[[2]int]bool{}
		for round := range 4 * members {
			if !s.isSkip(int32(round)) {
				turns[[2]int{round % members, (round/members + round%members) % 2}] = true // see reproposer.choose
			}
		}
		if len(turns) != 2*members {
			t.Errorf("%d members have %d kinds of turn", members, len(turns))
		}
	}
}
