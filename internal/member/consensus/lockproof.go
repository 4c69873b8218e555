package consensus

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A lockProof is a quorum's prevotes for one block in one round, which Tendermint calls a proof of lock. A member precommits
// a block only on one, and only a later one ends its lock. CometBFT leaves it to each member to keep its own, but a disk can be lost. So:
//
//   - A precommit for a block follows its proof on each link: see [heldPeer.sendProofFirst].
//   - While rounds fail, each member gives its latest proof to its peers: see [Node.spreadProofs].
//   - A member that starts is locked by the proofs of the rounds that it may have forgotten: see [lockKeeper].
type lockProof []*types.Vote

// proofIn returns the proof in a round, or nil.
func proofIn(votes *cstypes.HeightVoteSet, round int32) (proof lockProof) {
	prevotes := votes.Prevotes(round)
	id, ok := prevotes.TwoThirdsMajority()
	if !ok || id.IsZero() {
		return nil
	}
	for i := range prevotes.Size() {
		if vote := prevotes.GetByIndex(int32(i)); vote != nil && vote.BlockID.Equals(id) && len(proof) < identity.Quorum(prevotes.Size()) {
			proof = append(proof, vote)
		}
	}
	return proof
}

// latestProof returns the last proof up to a round, or nil.
func latestProof(votes *cstypes.HeightVoteSet, round int32) (proof lockProof) {
	for ; round >= 0 && proof == nil; round-- {
		proof = proofIn(votes, round)
	}
	return proof
}

// send first claims the quorum, or the peer would not count the prevote of a liar who has given it another.
// The claim goes on the channel of the votes, since only one channel keeps its order: see [reactor.Receive].
func (p lockProof) send(send func(p2p.Envelope) bool) (sent bool) {
	claim := &cmtwire.VoteSetMaj23{Height: p[0].Height, Round: p[0].Round, Type: p[0].Type, BlockID: p[0].BlockID.ToProto()}
	if !send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: claim}) {
		return false
	}
	for _, vote := range p {
		if !send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtwire.Vote{Vote: vote.ToProto()}}) {
			return false
		}
	}
	return true
}

// sendProofFirst reports whether a message may be sent. Whoever can remind a member of its lock must also hold the proof,
// since nothing else ends the locks of earlier rounds, and the ledger may need those members too.
// Nobody has an earlier lock than one of round 0, so the usual block costs nothing more.
func (p *heldPeer) sendProofFirst(e p2p.Envelope, send func(p2p.Envelope) bool) bool {
	m, ok := e.Message.(*cmtwire.Vote)
	if !ok || m.Vote.Type != cmtproto.PrecommitType || len(m.Vote.BlockID.Hash) == 0 || m.Vote.Round == 0 {
		return true
	}
	at := position{Height: m.Vote.Height, Round: m.Vote.Round}
	if proved := p.proved.Load(); proved != nil && *proved == at {
		return true
	}
	now := p.reactor.consensus.GetRoundState()
	proof := proofIn(now.Votes, at.Round)
	if now.Height != at.Height || proof == nil { // the block is decided, or a liar has sent the precommit alone
		return true
	}
	counts := p.hasReached(at) // a peer that is behind may drop the proof, and get the precommit again later
	if !proof.send(send) {
		return false
	}
	if counts {
		p.proved.Store(&at)
	}
	return true
}

func (p *heldPeer) hasReached(at position) bool {
	state, ok := p.Get(types.PeerStateKey).(*cmtconsensus.PeerState)
	if !ok {
		return false
	}
	its := state.GetRoundState()
	return !at.after(position{Height: its.Height, Round: its.Round})
}

// spreadProofs gives each peer the latest proof, once in each later round that the peer comes to. It runs until ctx ends.
// CometBFT passes on only the proof that a proposal names, and a proposer names only one that it got in that proof's own round.
func (n *Node) spreadProofs(ctx context.Context, consensus *cmtconsensus.State) {
	type gift struct{ proof, peer position }
	given := map[p2p.Peer]gift{} // a new link is a new key
	for wait.For(ctx, skipPoll) {
		now := consensus.GetRoundState()
		proof := latestProof(now.Votes, now.Round)
		if proof == nil {
			clear(given)
			continue
		}
		first, before := proof[0], given
		given = map[p2p.Peer]gift{}
		n.node.Switch().(*p2p.Switch).Peers().ForEach(func(peer p2p.Peer) {
			state, ok := peer.Get(types.PeerStateKey).(*cmtconsensus.PeerState)
			if !ok {
				return
			}
			its := state.GetRoundState()
			if its.Height != first.Height || its.Round <= first.Round {
				return
			}
			due := gift{positionOf(first), position{Height: its.Height, Round: its.Round}}
			if before[peer] == due || proof.send(peer.TrySend) {
				given[peer] = due
			}
		})
	}
}

// Show takes what one peer gave as [Signer.LockProof], and may be false. Call it before Start.
func (s *Signer) Show(prevotes [][]byte) {
	var proof lockProof
	for _, data := range prevotes[:min(len(prevotes), s.voters)] {
		vote, err := decodeVote(data)
		if err != nil {
			return
		}
		proof = append(proof, vote)
	}
	if len(proof) >= identity.Quorum(s.voters) {
		s.shown = append(s.shown, proof)
	}
}

// lockKeeper brings the signer's [lock] up to date before each vote, and makes each prevote one for the locked block, which the member need not have.
// A prevote for no block will not do, since a quorum of those ends the locks that CometBFT keeps at the other members.
//
// A member may have precommitted a block that only a liar has heard of, and forgotten it. But that block can be decided only if honest
// members are locked on it too, and they hold its proof. So the member takes the lock of any proof that a peer showed it as it started, or that
// is from a round in doubt. That is safe whatever it had signed, since once a block can be decided no other gets a later proof.
//
// CometBFT holds its state's lock whenever it asks for a vote.
type lockKeeper struct {
	types.PrivValidator
	signer    *Signer
	consensus *cmtconsensus.State
}

var errLocked = errors.New("this member has prevoted for the block that it is locked on")

// SignVote is for CometBFT.
func (k *lockKeeper) SignVote(chain string, vote *cmtproto.Vote) error {
	c := k.consensus
	k.takeShown()
	for round := range c.Round + 1 {
		if id, ok := c.Votes.Prevotes(round).TwoThirdsMajority(); ok && !id.IsZero() {
			// CometBFT misses the end of its own lock if the proof comes before its round, and that round is then skipped.
			missed := c.LockedBlock != nil && c.LockedRound < round && !c.LockedBlock.HashesTo(id.Hash)
			k.signer.follow(c.Height, round, id, missed)
		}
	}
	id, locked := k.signer.lockAt(vote.Height)
	if vote.Type != cmtproto.PrevoteType || !locked || bytes.Equal(id.Hash, vote.BlockID.Hash) {
		return k.PrivValidator.SignVote(chain, vote)
	}
	// CometBFT takes only the signature from this call, so another vote has to be cast.
	own := *vote
	own.BlockID = id.ToProto()
	if err := k.PrivValidator.SignVote(chain, &own); err != nil {
		return err
	}
	k.signer.castSigned(&own)
	return errLocked
}

// takeShown takes the latest true proof at this height. Only now is it known who votes at it.
func (k *lockKeeper) takeShown() {
	c, shown := k.consensus, k.signer.shown
	slices.SortFunc(shown, func(a, b lockProof) int { return cmp.Compare(b[0].Round, a[0].Round) })
	for _, proof := range shown {
		first := proof[0]
		if first.Height != c.Height || !proof.holds(k.signer.chain, c.Validators) {
			continue
		}
		k.signer.follow(first.Height, first.Round, first.BlockID, true)
		// The others may need the proof before they vote for that block, so consensus must count, log and spread it.
		openRound(c, first.Round)
		_ = c.Votes.SetPeerMaj23(first.Round, first.Type, p2p.ID(first.BlockID.Key()), first.BlockID) // as in a replay
		go func() {
			for _, vote := range proof {
				_, _ = c.AddVote(vote, senderFor(vote.Round)) // it only joins a queue
			}
		}()
		break
	}
	k.signer.shown = slices.DeleteFunc(shown, func(p lockProof) bool { return p[0].Height <= c.Height })
}

// holds checks a proof that a peer has shown.
func (p lockProof) holds(chain string, voters *types.ValidatorSet) bool {
	prevotes := types.NewVoteSet(chain, p[0].Height, p[0].Round, cmtproto.PrevoteType, voters)
	for _, vote := range p {
		if added, _ := prevotes.AddVote(vote); !added || !vote.BlockID.Equals(p[0].BlockID) {
			return false
		}
	}
	return prevotes.HasTwoThirdsMajority() && !p[0].BlockID.IsZero()
}
