package consensus

import (
	"sync/atomic"
	"testing"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// inRound7 starts a member, and takes it past the first skip round.
func (s *stage) inRound7(id int) *networkNode {
	n := s.start(uint32(id), nil)
	for _, other := range s.order {
		if other != id {
			n.give(s.vote(other, 6, precommit, types.BlockID{}))
		}
	}
	n.await(func() bool { return n.state().GetRoundState().Round == 7 })
	return n
}

// lockedIn7 returns the proposer of round 7, once it holds a proof for its block and the first member's precommit. That block is zero if it came too late.
func (s *stage) lockedIn7() (*networkNode, types.BlockID) {
	n := s.inRound7(s.order[3])
	block := n.own(7, prevote).BlockID
	if !block.IsZero() {
		n.give(s.vote(s.order[0], 7, precommit, block), s.vote(s.order[0], 7, prevote, block), s.vote(s.order[1], 7, prevote, block))
		n.own(7, precommit)
	}
	return n, block
}

// A third member passes on a precommit by gossip. Its first link loses everything, and its second ends with that precommit.
func TestWhoeverHearsAPrecommitHoldsItsProof(t *testing.T) {
	for name, lies := range map[string]bool{"nobody lies": false, "a liar has given it another prevote": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				author, liar := s.order[0], s.order[1]
				third, block := s.lockedIn7()
				if block.IsZero() {
					return false
				}
				defer s.stop()
				witness := s.inRound7(s.order[2])
				witness.give(third.own(7, prevote), s.vote(liar, 7, prevote, map[bool]types.BlockID{false: block}[lies]))
				witness.own(7, precommit) // so gossip sends it precommits first

				var passes, lost atomic.Bool
				third.tamperWith(func(e p2p.Envelope) []p2p.Envelope {
					m, isVote := e.Message.(*cmtwire.Vote)
					last := isVote && m.Vote.Type == precommit && m.Vote.Round == 7 && string(m.Vote.ValidatorAddress) == string(s.keyOf(author).PubKey().Address())
					if e.ChannelID != cmtconsensus.VoteChannel || !passes.Load() {
						lost.CompareAndSwap(false, last)
						return nil
					}
					passes.Store(!last)
					return []p2p.Envelope{e}
				})
				link := func(on bool) {
					third.Meet(map[bool][]*wire.Member{true: {witness.member}}[on])
					witness.Meet(map[bool][]*wire.Member{true: {third.member}}[on])
				}
				link(true)
				third.await(lost.Load)
				link(false)
				third.await(func() bool { return third.node.Switch().(*p2p.Switch).Peers().Size() == 0 })
				passes.Store(true)
				link(true)
				witness.await(func() bool { return len(witness.app.signer.LastVotes(s.Trust.Genesis.Members[author])) == 2 })
				if len(witness.app.signer.LockProof()) == 0 {
					t.Error("it can recall a lock, and lacks its proof")
				}
				return true
			})
		})
	}
}

// countingPeer counts the prevotes that it is sent.
type countingPeer struct {
	p2p.Peer
	state    *cmtconsensus.PeerState
	prevotes int
}

func (p *countingPeer) Get(string) any { return p.state }

func (p *countingPeer) TrySend(e p2p.Envelope) bool {
	if m, ok := e.Message.(*cmtwire.Vote); ok && m.Vote.Type == prevote {
		p.prevotes++
	}
	return true
}

// A peer that is behind may drop the proof, and take the precommit when gossip brings that again.
func TestAProofCountsAsSentOnlyToAPeerThatHasComeToItsRound(t *testing.T) {
	onStage(t, func(s *stage) bool {
		n, block := s.lockedIn7()
		if block.IsZero() {
			return false
		}
		defer s.stop()
		own, _ := n.node.Switch().Reactor("CONSENSUS")
		peer := &countingPeer{state: cmtconsensus.NewPeerState(nil)}
		link := &heldPeer{Peer: peer, reactor: own.(*reactor)}
		lock := lt.Must(cmtconsensus.MsgToProto(&cmtconsensus.VoteMessage{Vote: n.own(7, precommit)}))
		for i, round := range []int32{0, 7, 7} {
			peer.state.ApplyNewRoundStepMessage(&cmtconsensus.NewRoundStepMessage{Height: 1, Round: round, Step: 1})
			link.TrySend(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: lock})
			if want := 3 * min(i+1, 2); peer.prevotes != want {
				t.Errorf("with %d precommits it has sent %d prevotes, and not %d", i+1, peer.prevotes, want)
			}
		}
		return true
	})
}

// Of five members, one is locked on the block of round 0. A liar recalls another's lock of round 1, keeps back its proof, and falls silent.
func TestALockThatALiarRecallsWithoutItsProofDoesNotStopFiveMembers(t *testing.T) {
	t.Parallel()
	for range 20 {
		w := newNetwork(t, 5)
		s := &stage{w, Proposers(w.Trust, 1)}
		liar, wiped := s.order[0], s.order[4]
		early, other := s.start(uint32(s.order[1]), nil), s.start(uint32(s.order[2]), nil)
		first := s.propose(0, early, other)
		early.give(other.own(0, prevote), s.vote(liar, 0, prevote, first), s.vote(wiped, 0, prevote, first))
		if !early.own(0, precommit).BlockID.Equals(first) {
			s.stop()
			continue
		}
		s.start(uint32(s.order[3]), nil)
		s.recall = func(signer *Signer) {
			signer.RestoreVotes(encodeVotes(s.vote(wiped, 1, precommit, randomBlock())), 0)
			signer.Doubt(0, nil, nil)
		}
		s.start(uint32(wiped), nil)
		s.run(func() bool { return s.leastHeight() > 0 })
		return
	}
	t.Fatal("the script never came in time, so nothing was tested")
}

// A lock may end early only if f liars and everyone outside its quorum are too few for that.
func TestARecalledLockEndsOnOnePrevoteFewerOnlyWhereAnHonestLockMustHaveEnded(t *testing.T) {
	for members := 2; members <= identity.MaxMembers; members++ {
		for round := range int32(2) {
			s := &Signer{voters: members, lock: newLock(&types.Vote{Height: 1, Round: round, BlockID: randomBlock(), Signature: []byte("its own")})}
			rival, heard := randomBlock(), 0
			for ; s.lock != nil; heard++ {
				s.hear(&types.Vote{Type: prevote, Height: 1, Round: 2, BlockID: rival})
			}
			quorum := identity.Quorum(members)
			if heard <= members-quorum+identity.Faulty(members) || heard < quorum-int(round) {
				t.Errorf("among %d members, %d prevotes end a lock of round %d", members, heard, round)
			}
		}
	}
}

// Of five members, two have lost their disks after the block of round 1 was decided. One has forgotten its lock, and prevotes for another block
// with a liar and the member that saw nothing. An honest peer has shown the second the proof, which must hold it at every moment.
func TestARecalledLockThatEndsEarlyLeavesTheLockOfAProofThatWasShown(t *testing.T) {
	for name, recalled := range map[string]int32{"the lock of that round": 1, "a liar recalls a later lock": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 5)
			s := &stage{w, Proposers(w.Trust, 1)}
			defer s.stop()
			wiped, block, rival, proof := s.order[4], randomBlock(), randomBlock(), lockProof{}
			for _, id := range s.order[1:] {
				proof = append(proof, s.vote(id, 1, prevote, block))
			}
			s.recall = func(signer *Signer) {
				signer.Show(encodeVotes(proof...))
				signer.RestoreVotes(encodeVotes(s.vote(wiped, recalled, precommit, block)), 0)
				signer.Doubt(0, nil, nil)
			}
			n := s.start(uint32(wiped), nil)
			n.await(func() bool { return n.state().GetRoundState().Votes.Prevotes(1).HasTwoThirdsMajority() })
			for heard, id := range s.order[:4] {
				if !n.app.signer.lockedAgainst(1, rival.Hash) {
					t.Fatalf("%d prevotes for another block have left it with no lock", heard)
				}
				n.app.signer.hear(s.vote(id, 7, prevote, rival))
			}
		})
	}
}
