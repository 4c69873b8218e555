package consensus

import (
	"bytes"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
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
	return n.consensus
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
	v.Signature = lt.Must(s.keyOf(id).Sign(types.VoteSignBytes(ledger.ChainID(s.Trust.ID, nil), v.ToProto())))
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
		vote = set.GetByAddress(n.signer.key.PubKey().Address())
		return vote != nil
	})
	return vote
}

// A liar holds the precommits of a quorum for the block of round 0: its own, one of a member that is locked, and one of a member
// that then loses its disk. It can show them to anyone later, so no other block may be decided. It votes as the fourth member does,
// which has seen nothing of round 0.
func TestALiarAndALostDiskDoNotForkTheLedger(t *testing.T) {
	onStage(t, (*stage).tryToFork)
}

func (s *stage) tryToFork() (inTime bool) {
	wiped, liar := s.order[0], s.order[3]
	locked := s.start(uint32(s.order[1]), nil)
	block := s.propose(0, locked)
	locked.give(s.vote(wiped, 0, prevote, block), s.vote(liar, 0, prevote, block))
	if !locked.own(0, prevote).BlockID.Equals(block) || !locked.own(0, precommit).BlockID.Equals(block) {
		return false
	}
	unaware := s.start(uint32(s.order[2]), nil)
	s.prepare = (*Signer).Withhold // as on any empty disk, whatever its peers have heard
	s.start(uint32(wiped), nil)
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
		commit := unaware.blocks.LoadSeenCommit(1)
		if commit != nil && !commit.BlockID.Equals(block) {
			s.t.Errorf("another block was decided in round %d", commit.Round)
		}
		return commit != nil
	})
	return true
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

// Every member has precommitted a block that the recovery gave up, and a liar has kept those votes.
func TestAGenerationBeginsAfterItsBaseAndCountsNoEarlierVote(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 4)
	for id := range uint32(3) {
		w.start(id, nil)
	}
	var givenUp *wire.Decision
	w.run(func() bool {
		givenUp = lt.Must(DecisionAt(w.nodes[0].db, 3))
		return givenUp != nil
	})

	w = &network{Consortium: w.Consortium, t: t}
	generation := w.recoverAfterTwoBlocks()
	late := w.start(3, nil)
	defer (&network{nodes: []*networkNode{late}}).stop()
	if _, err := Prove(w.Trust, generation, givenUp, 0); err == nil || late.Adopt(t.Context(), []*wire.Decision{givenUp}) == nil {
		t.Error("a block of the generation before was taken")
	}
	w.nodes = nil
	for id := range uint32(3) {
		w.start(id, nil)
	}
	var first *wire.Decision
	w.run(func() bool {
		first = lt.Must(DecisionAt(w.nodes[0].db, 3))
		return first != nil
	})
	lt.Must(0, late.Adopt(t.Context(), []*wire.Decision{first}))
	late.await(func() bool { return late.replica.Head().Height == 3 })
	if !bytes.Equal(late.replica.Head().Generation, generation.ID()) {
		t.Error("its checkpoint does not name the generation")
	}
}

// The prevotes come once their round has been skipped, so CometBFT would pass on none of them.
func TestAProofOfLockReachesAPeerInALaterRound(t *testing.T) {
	onStage(t, func(s *stage) bool {
		holder, peer, block := s.start(uint32(s.order[1]), nil), s.start(uint32(s.order[2]), nil), randomBlock()
		for _, n := range s.nodes {
			for _, id := range s.order {
				if id != int(n.member.Id) {
					n.give(s.vote(id, 6, precommit, types.BlockID{}))
				}
			}
			n.await(func() bool { return n.state().GetRoundState().Round == 7 })
		}
		holder.give(s.vote(s.order[0], 3, prevote, block), s.vote(s.order[1], 3, prevote, block), s.vote(s.order[3], 3, prevote, block))
		s.run(func() bool { return proofIn(peer.state().GetRoundState().Votes, 3) != nil })
		return true
	})
}

func TestAMemberThatIsKilledInAGenerationsFirstBlockStartsAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 4)
	w.recoverAfterTwoBlocks()
	w.start(0, nil)
	genesis := lt.Must(statesIn(w.nodes[0].db).Load())
	w.start(1, nil)
	w.start(2, nil)
	var first *wire.Decision
	w.run(func() bool {
		first = lt.Must(DecisionAt(w.nodes[0].db, 3))
		return first != nil
	})
	commit := lt.Must(decodeCommit(first.Commit))
	block, parts, err := decodeBlock(first.Block, commit.BlockID.PartSetHeader)
	lt.Must(0, err)
	for _, hasRunIt := range []bool{false, true} {
		w.nodes = nil
		n := w.start(3, nil)
		if hasRunIt {
			lt.Must(0, n.Adopt(t.Context(), []*wire.Decision{first}))
			n.await(func() bool { return n.state().GetRoundState().Height == 4 })
		}
		n.Stop()
		if !hasRunIt {
			blocksIn(n.db).SaveBlock(block, parts, commit)
		}
		lt.Must(0, statesIn(n.db).Save(genesis))
		n.open(n.db)
		if n.replica.Head().Height != 3 || n.state().GetRoundState().Height != 4 {
			t.Errorf("it had run the block: %t, and is at height %d", hasRunIt, n.replica.Head().Height)
		}
		w.stop()
	}
}

// recoverAfterTwoBlocks has each later node start in a new generation.
func (w *network) recoverAfterTwoBlocks() checkpoint.Generation {
	w.Block()
	w.Block()
	generation := w.Recover(nil)
	w.restore = func(db *statedb.DB) {
		r := lt.Must(replica.Open(replica.Config{DB: db, Key: w.Member(0), Trust: w.Trust, Peers: new(alone), Committed: func(*wire.Block, []error) {}}))
		defer r.Close()
		for _, block := range w.Blocks {
			lt.Must(r.Execute(block))
			lt.Must(0, r.Commit())
		}
		lt.Must(0, BeginGeneration(db, generation))
	}
	return generation
}
