package consensus

import (
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (s *stage) heldBy(member *wire.Member) *wire.HeldBlocks {
	for _, n := range s.nodes {
		if n.member.Id == member.Id {
			return n.Held()
		}
	}
	return nil
}

// Nobody lies. Three of four members lose their disks together, after the fourth has had some of their votes, and before it has their block.
func TestASurvivorThatHeardVotesForALostBlockBringsTheLedgerBack(t *testing.T) {
	for name, heard := range map[string]struct{ prevotes, precommits int }{
		"a quorum's prevotes":   {3, 0},
		"two precommits":        {2, 2},
		"a quorum's precommits": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				survivor, lost := s.start(uint32(s.order[3]), nil), randomBlock()
				for _, id := range s.order[:heard.prevotes] {
					survivor.give(s.vote(id, 0, prevote, lost))
					survivor.await(func() bool { return len(survivor.app.signer.LastVotes(s.Trust.Genesis.Members[id])) == 1 })
				}
				for _, id := range s.order[:heard.precommits] {
					survivor.give(s.vote(id, 0, precommit, lost))
					survivor.await(func() bool { return len(survivor.app.signer.LastVotes(s.Trust.Genesis.Members[id])) == 2 })
				}
				for _, id := range s.order[:3] {
					s.startEmpty(id, s.nodes...)
				}
				s.run(func() bool {
					for _, n := range s.nodes {
						n.EndLostLock(s.heldBy)
					}
					return s.leastHeight() > 0
				})
				return true
			})
		})
	}
}

// A member has lost its disk, and is locked on the block of round 0. One honest member has prevoted for it, and the rest say that they lack it.
func TestALockStaysUnlessEveryVoterLacksItsBlock(t *testing.T) {
	onStage(t, func(s *stage) bool {
		wiped, holder := s.order[1], s.start(uint32(s.order[2]), nil)
		block := s.proposeChoice(holder)
		if !holder.own(0, prevote).BlockID.Equals(block) {
			return false
		}
		defer s.stop()
		s.recall = func(signer *Signer) { signer.RestoreVotes(encodeVotes(s.vote(wiped, 0, precommit, block)), 0) }
		n := s.start(uint32(wiped), nil)
		s.recall = nil
		n.await(func() bool { return n.Held() != nil })
		endsOn := func(answer *wire.HeldBlocks) bool {
			ended := n.EndLostLock(func(member *wire.Member) *wire.HeldBlocks {
				return map[bool]*wire.HeldBlocks{true: answer, false: {Height: 1}}[member.Id == holder.member.Id]
			})
			if ended == n.app.signer.lockedOn(1, block.Hash) {
				t.Errorf("it says that its lock has ended: %t", ended)
			}
			return ended
		}
		answers := map[string]*wire.HeldBlocks{"holds the block": holder.Held(), "is away": nil, "has decided": {Height: 2}}
		s.closed.Store(true)
		holder.Stop()
		holder.open(holder.db)
		answers["has restarted after a close"] = holder.Held()
		for _, id := range []int{s.order[0], wiped, s.order[3]} {
			holder.give(s.vote(id, 6, precommit, types.BlockID{}))
		}
		holder.own(7, prevote)
		answers["has gone on to other rounds"] = holder.Held()
		for name, answer := range answers {
			if endsOn(answer) {
				t.Fatalf("its lock has ended, though one member %s", name)
			}
		}
		if !endsOn(&wire.HeldBlocks{Height: 1}) {
			t.Error("its lock stays, though nobody has the block")
		}
		return true
	})
}

// As in the first test, but one of the three never comes back. The others are a quorum, and get each of their turns to propose twice.
func TestAQuorumGoesOnWithoutALostBlockWhileAVoterIsAway(t *testing.T) {
	if bugtest.StillOpen(t, "L133") {
		return
	}
	onStage(t, func(s *stage) bool {
		survivor, lost := s.start(uint32(s.order[3]), nil), randomBlock()
		for _, id := range s.order[:3] {
			survivor.give(s.vote(id, 0, prevote, lost))
		}
		survivor.await(func() bool { return len(survivor.app.signer.LockProof()) > 0 })
		for _, id := range s.order[:2] {
			s.startEmpty(id, s.nodes...)
		}
		s.run(func() bool {
			for _, n := range s.nodes {
				n.EndLostLock(s.heldBy)
			}
			return s.leastHeight() > 0 || survivor.state().GetRoundState().Round > 16
		})
		if s.leastHeight() == 0 {
			t.Error("no block was decided")
		}
		return true
	})
}
