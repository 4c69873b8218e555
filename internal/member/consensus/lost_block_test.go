package consensus

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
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

// fetchPastLostBlock does for a node what its member would: see [Node.SeemsBehind]. It helps only one that waits for
// another block than its peers have decided, which consensus alone never gives up.
func (s *stage) fetchPastLostBlock(lost types.BlockID) {
	for _, n := range s.nodes {
		now := n.state().GetRoundState()
		if now.Step != cstypes.RoundStepCommit || !n.SeemsBehind() {
			continue
		}
		if awaited, _ := now.Votes.Precommits(now.CommitRound).TwoThirdsMajority(); awaited.Equals(lost) {
			for _, peer := range s.nodes {
				lt.Must(0, n.Adopt(s.t.Context(), lt.Must(peer.Decisions(0))))
			}
		}
	}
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
					s.fetchPastLostBlock(lost)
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

// voteWithoutTheBlock has the last member cast both votes of round 0 on the others' prevotes alone.
// It gets some of their precommits, and then their block, from deliver.
func (s *stage) voteWithoutTheBlock() (survivor *networkNode, block types.BlockID, deliver func(precommits int)) {
	survivor, proposer := s.start(uint32(s.order[3]), nil), s.start(uint32(s.order[0]), nil)
	block, sent := proposer.own(0, prevote).BlockID, proposer.state().GetRoundState()
	(&network{nodes: []*networkNode{proposer}}).stop()
	s.nodes = s.nodes[:1]
	survivor.own(0, prevote)
	for _, id := range s.order[:3] {
		survivor.give(s.vote(id, 0, prevote, block))
	}
	survivor.own(0, precommit)
	return survivor, block, func(precommits int) {
		for _, id := range s.order[:precommits] {
			survivor.give(s.vote(id, 0, precommit, block))
		}
		lt.Must(0, survivor.state().SetProposalAndBlock(sent.Proposal, sent.ProposalBlock, sent.ProposalBlockParts, "peer"))
		survivor.await(func() bool {
			now := survivor.state().GetRoundState()
			return now.Height == 2 || (precommits < 3 && now.ProposalBlock != nil)
		})
	}
}

// Nobody lies. The block of round 0 reaches the survivor only after it has cast both of its votes, and the other three then lose their disks.
func TestASurvivorThatGotABlockAfterItsVotesDoesNotSayThatItLacksIt(t *testing.T) {
	for name, precommits := range map[string]int{"it holds the block": 1, "it has decided the block": 3} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				survivor, block, deliver := s.voteWithoutTheBlock()
				if block.IsZero() {
					return false
				}
				for _, id := range s.order[:3] {
					s.startEmpty(id, survivor).own(6, precommit)
				}
				deliver(precommits)
				for _, n := range s.nodes[1:] {
					n.await(func() bool { return n.Held() != nil && n.app.signer.lockedOn(1, block.Hash) })
				}
				for _, n := range s.nodes[1:] {
					if n.EndLostLock(s.heldBy) {
						t.Errorf("member %d has given up its lock", n.member.Id)
					}
				}
				if precommits == 3 { // the survivor is cut off, and the others have a lock that none of them can propose
					defer (&network{nodes: []*networkNode{survivor}}).stop()
					s.nodes = s.nodes[1:]
				}
				first := s.nodes[len(s.nodes)-1]
				s.run(func() bool {
					commit := first.node.BlockStore().LoadSeenCommit(1)
					if commit != nil && !commit.BlockID.Equals(block) {
						t.Errorf("another block was decided in round %d", commit.Round)
					}
					return commit != nil || (precommits == 3 && first.state().GetRoundState().Round > 10)
				})
				return true
			})
		})
	}
}

// Nobody lies. The survivor has just restarted, and so casts no prevote, when it finds a block late. Two of the three that lose their disks had precommitted it.
func TestABlockThatOnlyASilentSurvivorHoldsDoesNotStopTheLedger(t *testing.T) {
	onStage(t, func(s *stage) bool {
		s.closed.Store(true)
		survivor := s.startEmpty(s.order[3])
		block := s.proposeChoice(survivor)
		survivor.await(func() bool { return survivor.Held() != nil })
		if len(survivor.reproposer.holding.Load().Hashes) == 0 {
			return false
		}
		for _, id := range s.order[:2] {
			survivor.give(s.vote(id, 0, precommit, block))
			survivor.await(func() bool { return len(survivor.app.signer.LastVotes(s.Trust.Genesis.Members[id])) > 0 })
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
}

// Two members lose their disks just as they and a liar have precommitted a block. The liar says that it lacks the block, and later gives it to the survivor.
func TestALiarThatKeepsBackALostBlockDoesNotForkTheLedger(t *testing.T) {
	if bugtest.StillOpen(t, "L142") {
		return
	}
	onStage(t, func(s *stage) bool {
		survivor, block, deliver := s.voteWithoutTheBlock()
		if block.IsZero() {
			return false
		}
		defer (&network{nodes: []*networkNode{survivor}}).stop()
		wiped := []*networkNode{s.startEmpty(s.order[0], survivor), s.startEmpty(s.order[1], survivor)}
		s.recall = nil
		s.start(uint32(s.order[2]), nil) // the liar, which acts as if it had seen nothing
		for _, n := range s.nodes {
			n.await(func() bool { return n.Held() != nil })
		}
		for _, n := range wiped {
			n.await(func() bool { return n.app.signer.lockedOn(1, block.Hash) })
			n.EndLostLock(s.heldBy)
		}
		deliver(3)
		s.nodes = s.nodes[1:]
		s.run(func() bool {
			commit := wiped[0].node.BlockStore().LoadSeenCommit(1)
			if commit != nil && !commit.BlockID.Equals(block) {
				t.Errorf("another block than the survivor's was decided in round %d", commit.Round)
			}
			return commit != nil || wiped[0].state().GetRoundState().Round > 12
		})
		return true
	})
}

// A quorum's precommits for a block that is lost reach every member only once it has left their round.
func TestLatePrecommitsForALostBlockStopNobody(t *testing.T) {
	for name, round := range map[string]int32{"in a skip round": 6, "after one": 7} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				lost := randomBlock()
				for id := range uint32(4) {
					n := s.start(id, nil)
					for _, id := range s.order[:3] {
						n.give(s.vote(id, round-1, precommit, types.BlockID{}))
					}
					n.await(func() bool { return n.state().GetRoundState().Round == round })
					for _, id := range s.order[:3] {
						n.give(s.vote(id, 0, precommit, lost))
					}
					n.await(func() bool { return n.state().GetRoundState().CommitRound == 0 })
				}
				s.run(func() bool {
					s.fetchPastLostBlock(lost)
					return s.leastHeight() > 0
				})
				return true
			})
		})
	}
}

// Nobody lies. A survivor that is silent finds a block late, and hears a quorum's prevotes for it only once it has left their round.
// The other three lose their disks, and are all locked by that proof.
func TestAProofForABlockThatOnlyASilentSurvivorHoldsDoesNotStopTheLedger(t *testing.T) {
	onStage(t, func(s *stage) bool {
		s.closed.Store(true)
		survivor := s.startEmpty(s.order[3])
		block := s.proposeChoice(survivor)
		survivor.await(func() bool { return survivor.Held() != nil })
		if len(survivor.reproposer.holding.Load().Hashes) == 0 {
			return false
		}
		survivor.give(s.vote(s.order[0], 0, precommit, block), s.vote(s.order[1], 0, precommit, block), s.vote(s.order[2], 0, precommit, types.BlockID{}))
		survivor.await(func() bool { return survivor.state().GetRoundState().Round == 1 })
		for _, id := range s.order[:3] {
			survivor.give(s.vote(id, 0, prevote, block))
		}
		survivor.await(func() bool { return len(survivor.app.signer.LockProof()) > 0 })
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
}
