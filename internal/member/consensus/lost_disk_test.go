package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A stage has real nodes of four at the first height, which hear only what the test gives them until it runs them.
type stage struct {
	*network
	order []int // in which they propose
}

// onStage plays a script until that reports that it has beaten the nodes' timeouts.
func onStage(t *testing.T, script func(*stage) (inTime bool)) {
	t.Parallel()
	for range 20 {
		w := newNetwork(t, 4)
		if script(&stage{w, Proposers(w.Trust, 1)}) {
			return
		}
		w.stop()
	}
	t.Fatal("the script never came in time, so nothing was tested")
}

func (n *networkNode) state() *cmtconsensus.State {
	return lt.Must(n.node.ConfigureRPC()).ConsensusState.(*cmtconsensus.State)
}

func (n *networkNode) give(votes ...*types.Vote) {
	for _, vote := range votes {
		lt.Must(n.state().AddVote(vote.Copy(), senderFor(vote.Round)))
	}
}

func (s *stage) keyOf(id int) ed25519.PrivKey { return ed25519.PrivKey(s.Member(uint32(id)).VoteKey()) }

func (s *stage) vote(id int, round int32, kind cmtproto.SignedMsgType, block types.BlockID) *types.Vote {
	v := &types.Vote{Type: kind, Height: 1, Round: round, BlockID: block, Timestamp: time.Now().Add(time.Second), ValidatorAddress: s.keyOf(id).PubKey().Address()}
	if round == skipRound(4, round) {
		v.Timestamp = time.Unix(0, 0).UTC()
	}
	v.ValidatorIndex, _ = votersOf(s.Trust.Latest().Members).GetByAddress(v.ValidatorAddress)
	v.Signature = lt.Must(s.keyOf(id).Sign(types.VoteSignBytes(ledger.ChainID(s.Trust.ID), v.ToProto())))
	return v
}

// propose gives some nodes an empty block from the proposer of a round.
func (s *stage) propose(round int32, to ...*networkNode) types.BlockID {
	return s.proposeWith(nil, round, to...)
}

func (s *stage) proposeWith(txs types.Txs, round int32, to ...*networkNode) types.BlockID {
	key := s.keyOf(s.order[round%4])
	block := lt.Must(to[0].state().GetState().MakeBlock(1, txs, new(types.Commit), nil, key.PubKey().Address()))
	parts := lt.Must(block.MakePartSet(types.BlockPartSizeBytes))
	proposal := types.NewProposal(1, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	proposal.Signature = lt.Must(key.Sign(types.ProposalSignBytes(to[0].chain, proposal.ToProto())))
	for _, n := range to {
		n.await(func() bool { return n.state().GetRoundState().Round >= round })
		own := *proposal
		lt.Must(0, n.state().SetProposalAndBlock(&own, block, parts, "peer"))
	}
	return proposal.BlockID
}

func (n *networkNode) await(done func() bool) {
	n.t.Helper()
	for giveUp := time.Now().Add(3 * time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			n.t.Fatalf("member %d stays in round %d", n.member.Id, n.state().GetRoundState().Round)
		}
	}
}

// own waits for a node's vote.
func (n *networkNode) own(round int32, kind cmtproto.SignedMsgType) (vote *types.Vote) {
	n.t.Helper()
	n.await(func() bool {
		votes := n.state().GetRoundState().Votes
		set := map[cmtproto.SignedMsgType]*types.VoteSet{prevote: votes.Prevotes(round), precommit: votes.Precommits(round)}[kind]
		vote = set.GetByAddress(n.app.signer.key.PubKey().Address())
		return vote != nil
	})
	return vote
}

// startEmpty starts a member on an empty disk, with what some peers answer.
func (s *stage) startEmpty(id int, peers ...*networkNode) *networkNode {
	members := s.Trust.Latest().Members
	s.recall = func(signer *Signer) {
		var votes, heard [][]byte
		for _, peer := range peers {
			votes, heard = append(votes, peer.app.signer.LastVotes(members[id].Card)...), append(heard, peer.app.signer.Heard(members)...)
			signer.Show(peer.app.signer.LockProof())
		}
		signer.RestoreVotes(votes, 0)
		signer.Doubt(0, members, heard)
	}
	return s.start(uint32(id), nil)
}

// A liar holds the precommits of a quorum for the block of round 0: its own, one of a member that is locked, and one of a member
// that then loses its disk. It can show them to anyone later, so no other block may be decided. It votes as the fourth member does,
// which has seen nothing of round 0.
func TestALiarAndALostDiskDoNotForkTheLedger(t *testing.T) {
	t.Run("a peer recalls the lock", func(t *testing.T) { onStage(t, func(s *stage) bool { return s.tryToFork(true, true) }) })
	t.Run("only the liar heard the lock", func(t *testing.T) { onStage(t, func(s *stage) bool { return s.tryToFork(false, true) }) })
}

// The member that is locked is slow, and the member on the empty disk goes on with the answers of the other two.
func TestALiarAnAbsentWitnessAndALostDiskDoNotForkTheLedger(t *testing.T) {
	if bugtest.StillOpen(t, "L102") {
		return
	}
	onStage(t, func(s *stage) bool { return s.tryToFork(true, false) })
}

func (s *stage) tryToFork(witnessed, witnessAnswers bool) (inTime bool) {
	wiped, liar := s.order[0], s.order[3]
	locked := s.start(uint32(s.order[1]), nil)
	block := s.propose(0, locked)
	locked.give(s.vote(wiped, 0, prevote, block), s.vote(liar, 0, prevote, block))
	if !locked.own(0, prevote).BlockID.Equals(block) || !locked.own(0, precommit).BlockID.Equals(block) {
		return false
	}
	if witnessed {
		locked.give(s.vote(wiped, 0, precommit, block))
		locked.await(func() bool { return len(locked.app.signer.LastVotes(s.Trust.Genesis.Members[wiped])) == 2 })
	}
	locked.await(func() bool { return len(locked.app.signer.LastVotes(locked.member.Card)) == 2 })
	unaware := s.start(uint32(s.order[2]), nil)
	if witnessAnswers {
		s.startEmpty(wiped, locked, unaware)
	} else {
		s.startEmpty(wiped, unaware)
		s.nodes = s.nodes[1:]
		defer (&network{nodes: []*networkNode{locked}}).stop()
	}
	for _, n := range s.nodes {
		for _, id := range []int{wiped, liar, s.order[2]} {
			n.give(s.vote(id, 6, precommit, types.BlockID{}))
		}
		n.await(func() bool { return n.state().GetRoundState().Round > 6 })
	}
	echoed := map[position]bool{}
	s.run(func() bool {
		now := unaware.state().GetRoundState()
		for _, set := range []*types.VoteSet{now.Votes.Prevotes(now.Round), now.Votes.Precommits(now.Round)} {
			if vote := set.GetByAddress(s.keyOf(s.order[2]).PubKey().Address()); vote != nil && now.Height == 1 && !echoed[positionOf(vote)] {
				echoed[positionOf(vote)] = true
				echo := s.vote(liar, vote.Round, vote.Type, vote.BlockID)
				for _, n := range s.nodes {
					n.give(echo)
				}
			}
		}
		commit := unaware.node.BlockStore().LoadSeenCommit(1)
		if commit != nil && !commit.BlockID.Equals(block) {
			s.t.Errorf("another block was decided in round %d", commit.Round)
		}
		return commit != nil
	})
	return true
}

// tamperWith is for a node that has no peers yet.
func (n *networkNode) tamperWith(tamper Tamper) {
	own, _ := n.node.Switch().Reactor("CONSENSUS")
	own.(*reactor).tamper = tamper
}

// Nobody lies. One member locks on a block in round 0, and another on a second block in round 1, with the prevote of a member that
// then stays away. The second loses its disk. Its witness gets the votes that it had sent up to its precommit, once round 1 is over.
func TestALockIsRecalledWithThePrevotesThatEndAnEarlierOne(t *testing.T) {
	onStage(t, func(s *stage) bool {
		var (
			none   types.BlockID
			away   = s.order[0]
			sent   = make(chan *types.Vote, 1000)
			mended atomic.Bool
		)
		witness, wiped, early := s.start(uint32(s.order[1]), nil), s.start(uint32(s.order[2]), nil), s.start(uint32(s.order[3]), nil)
		first := s.propose(0, early, wiped)
		if !early.own(0, prevote).BlockID.Equals(first) || !wiped.own(0, prevote).BlockID.Equals(first) {
			return false
		}
		witness.tamperWith(func(e p2p.Envelope) []p2p.Envelope { return map[bool][]p2p.Envelope{true: {e}}[mended.Load()] })
		wiped.tamperWith(func(e p2p.Envelope) []p2p.Envelope {
			if m, ok := e.Message.(*cmtwire.Vote); ok && len(sent) < cap(sent)/2 {
				sent <- lt.Must(types.VoteFromProto(m.Vote))
			}
			return nil
		})
		early.give(wiped.own(0, prevote), s.vote(away, 0, prevote, first))
		wiped.give(early.own(0, prevote), witness.own(0, prevote))
		endOfRound := []*types.Vote{early.own(0, precommit), wiped.own(0, precommit), s.vote(away, 0, precommit, none)}
		witness.give(endOfRound...)
		second := witness.own(1, prevote).BlockID
		witness.Meet([]*wire.Member{wiped.member})
		wiped.Meet([]*wire.Member{witness.member})
		wiped.await(func() bool { return wiped.node.Switch().(*p2p.Switch).Peers().Size() > 0 })
		early.give(endOfRound...)
		wiped.give(endOfRound...)
		wiped.await(func() bool { return wiped.state().GetRoundState().Round == 1 })
		if proposed := witness.state().GetRoundState(); !second.IsZero() {
			lt.Must(0, wiped.state().SetProposalAndBlock(proposed.Proposal, proposed.ProposalBlock, proposed.ProposalBlockParts, "peer"))
		}
		if second.IsZero() || !wiped.own(1, prevote).BlockID.Equals(second) {
			return false
		}
		wiped.give(witness.own(1, prevote), s.vote(away, 1, prevote, second))
		wiped.own(1, precommit)

		witness.give(early.own(1, prevote), wiped.own(1, prevote))
		early.give(witness.own(1, prevote), wiped.own(1, prevote))
		for _, n := range []*networkNode{witness, early} {
			n.give(witness.own(1, precommit), early.own(1, precommit), s.vote(away, 1, precommit, none))
			n.await(func() bool { return n.state().GetRoundState().Round == 2 })
		}
		(&network{nodes: []*networkNode{wiped}}).stop()
		s.nodes = []*networkNode{witness, early}
		for locked := false; !locked; {
			if len(sent) == 0 {
				return false // the link broke
			}
			vote := <-sent
			witness.give(vote)
			locked = isLock(vote)
		}
		witness.await(func() bool {
			return witness.state().GetRoundState().Votes.Precommits(1).HasAll() && len(witness.app.signer.LastVotes(wiped.member.Card)) == 2
		})
		mended.Store(true)
		s.startEmpty(s.order[2], witness, early)
		s.run(func() bool {
			commit := early.node.BlockStore().LoadSeenCommit(1)
			if commit != nil && !commit.BlockID.Equals(second) {
				t.Errorf("the recalled lock was not kept, in round %d", commit.Round)
			}
			return commit != nil
		})
		return true
	})
}

func TestOnlyATrueProofLocksAMemberThatStarts(t *testing.T) {
	block := randomBlock()
	for name, spoil := range map[string]func(*stage, lockProof) lockProof{
		"a true proof":       func(_ *stage, p lockProof) lockProof { return p },
		"too few votes":      func(_ *stage, p lockProof) lockProof { return p[:2] },
		"one voter twice":    func(_ *stage, p lockProof) lockProof { return append(p[:2], p[1]) },
		"a false signature":  func(_ *stage, p lockProof) lockProof { p[2].Signature[0]++; return p },
		"a voter of no list": func(_ *stage, p lockProof) lockProof { p[2].ValidatorIndex = 9; return p },
		"two blocks": func(s *stage, p lockProof) lockProof {
			return append(p[:2], s.vote(s.order[2], 1, prevote, randomBlock()))
		},
		"two rounds":  func(s *stage, p lockProof) lockProof { return append(p[:2], s.vote(s.order[2], 2, prevote, block)) },
		"a precommit": func(s *stage, p lockProof) lockProof { return append(p[:2], s.vote(s.order[2], 1, precommit, block)) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) bool {
				var proof lockProof
				for _, id := range s.order[:3] {
					proof = append(proof, s.vote(id, 1, prevote, block))
				}
				s.recall = func(signer *Signer) { signer.Show(encodeVotes(spoil(s, proof)...)) }
				n := s.start(uint32(s.order[3]), nil)
				defer s.stop()
				if locked := n.own(0, prevote).BlockID.Equals(block); locked != (name == "a true proof") {
					t.Errorf("it is locked: %t", locked)
				}
				return true
			})
		})
	}
}

// CometBFT looks for the end of its lock only as a prevote arrives for a round that it has reached, and as it precommits in that round.
func TestALockEndsOnAProofWhoseRoundIsSkipped(t *testing.T) {
	onStage(t, func(s *stage) bool {
		n, others := s.start(uint32(s.order[1]), nil), []int{s.order[0], s.order[2], s.order[3]}
		first, second := s.propose(0, n), randomBlock()
		n.give(s.vote(others[0], 0, prevote, first), s.vote(others[1], 0, prevote, first))
		if !n.own(0, prevote).BlockID.Equals(first) || !n.own(0, precommit).BlockID.Equals(first) {
			return false
		}
		defer s.stop()
		for _, id := range others {
			n.give(s.vote(id, 2, prevote, second))
		}
		for _, id := range others {
			n.give(s.vote(id, 6, precommit, types.BlockID{}))
		}
		if n.own(7, prevote).BlockID.Equals(first) {
			t.Error("it keeps to the earlier block")
		}
		return true
	})
}

// A liar alone holds a proof for the block of round 1, which nobody has precommitted. It shows that to a member which starts, and falls silent.
func TestAProofThatOnlyALiarShowedDoesNotStopTheLedger(t *testing.T) {
	onStage(t, func(s *stage) bool {
		var none types.BlockID
		liar, starter := s.order[0], s.order[2]
		proposer, early := s.start(uint32(s.order[1]), nil), s.start(uint32(s.order[3]), nil)
		first := s.propose(0, early)
		early.give(s.vote(liar, 0, prevote, first), s.vote(starter, 0, prevote, first))
		if !early.own(0, prevote).BlockID.Equals(first) {
			return false
		}
		for _, n := range s.nodes {
			n.give(early.own(0, precommit), s.vote(liar, 0, precommit, none), s.vote(starter, 0, precommit, none))
		}
		second := proposer.own(1, prevote).BlockID
		if second.IsZero() {
			return false
		}
		proof := lockProof{proposer.own(1, prevote), s.vote(starter, 1, prevote, second), s.vote(liar, 1, prevote, second)}
		ends := []*types.Vote{s.vote(liar, 1, prevote, none), proof[1], s.vote(liar, 1, precommit, none), s.vote(starter, 1, precommit, none)}
		for _, n := range s.nodes {
			n.give(ends...)
			n.give(proof[0])
			n.await(func() bool { return n.state().GetRoundState().Round == 2 })
		}
		s.recall = func(signer *Signer) {
			signer.Show(encodeVotes(proof...))
			signer.Doubt(0, nil, nil)
		}
		s.start(uint32(starter), nil)
		s.run(func() bool { return s.leastHeight() > 0 })
		return true
	})
}
