package consensus

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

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
	if on(kept).HasForgotten(skip) {
		t.Error("it took an intact disk for an old one")
	}
	if !on(newDisk(t)).HasForgotten(skip) {
		t.Error("that vote does not show that a disk is old")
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
		a.signer.castSkip(1, round)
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
		s, turns := &Signer{voters: func(int64) int { return members }}, map[[2]int]bool{}
		for round := range 4 * members {
			if !s.isSkip(1, int32(round)) {
				turns[[2]int{round % members, (round/members + round%members) % 2}] = true
			}
		}
		if len(turns) != 2*members {
			t.Errorf("%d members have %d kinds of turn", members, len(turns))
		}
	}
}
