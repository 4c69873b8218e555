package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A liar can give one member a quorum's precommits for a block that the member lacks. The block's holders may never have had all of
// those precommits, and so go on to another round, where they no longer pass it on. That member then casts no more votes,
// and leaves its round only for a later one that a quorum has reached. But the others may need it to end theirs.
//
// So every few rounds there is a skip round, in which nobody ever signs anything but one fixed precommit for no block. That binds
// nobody, so a member may cast it from an earlier round, and go on voting there. A quorum of those takes consensus to the round after, with
// every lock intact. A member casts it if it has waited in vain for such a block, or if another member has cast it and its own round is stuck.

const (
	// skipPatience is how long a round must have been stuck. It grows with each skip that passed over a round which was
	// tried, so a liar cannot keep slow members from deciding.
	skipPatience = time.Second
	skipRepeat   = 250 * time.Millisecond // since the votes may be lost, or a link be new
	skipPoll     = 100 * time.Millisecond
	// Of so many rounds, one counts as tried in any case, so timeouts outgrow any delay even if late votes never arrive.
	triedOneIn = 32
)

// skipEvery is the number of rounds from one skip round to the next. It has no factor in common with
// the number of voters, so no proposer loses all its turns.
func skipEvery(voters int) int32 {
	for _, rounds := range []int{7, 11} {
		if voters%rounds != 0 {
			return int32(rounds)
		}
	}
	return 13
}

// skipRound returns the first skip round from a round on.
func skipRound(voters int, round int32) int32 {
	every := skipEvery(voters)
	return round/every*every + every - 1
}

func (s *Signer) isSkip(height int64, round int32) bool {
	return round == skipRound(s.voters(height), round)
}

// skipTime is on every vote in a skip round. So a member knows those before it has the ledger that says how many voted.
var skipTime = time.Unix(0, 0).UTC()

// roundsTried counts the rounds before this one, less those that were skipped with no quorum's prevotes, early or late.
// Those say nothing of how slow the members are. If timeouts grew with them, each skip at a height would lengthen the next wait.
func roundsTried(votes *cstypes.HeightVoteSet, voters int, round int32) (tried int32) {
	for r := range round {
		if votes.Prevotes(r).HasTwoThirdsAny() || !votes.Precommits(skipRound(voters, r)).HasTwoThirdsAny() {
			tried++
		}
	}
	return max(tried, round/triedOneIn)
}

// patienceIn returns how long a round must have been stuck before this member joins a skip.
func patienceIn(now *cstypes.RoundState, voters int) time.Duration {
	skips := min(now.Round/skipEvery(voters), roundsTried(now.Votes, voters, now.Round))
	return (skipPatience + 32*Crowding(voters)) * time.Duration(1+skips)
}

// signSkip signs the one vote of a skip round, which has the same bytes each time. It needs mu.
func (s *Signer) signSkip(chain string, vote *cmtproto.Vote) (err error) {
	if vote.Type != cmtproto.PrecommitType || len(vote.BlockID.Hash) > 0 || vote.Height < s.spent.Height {
		return errSpent
	}
	if at := votePosition(vote.Height, vote.Round, vote.Type); at.after(s.last.Skip) {
		s.last.Skip = at
	}
	vote.Timestamp = skipTime
	vote.Signature, err = s.key.Sign(types.VoteSignBytes(chain, vote))
	return err
}

// castSkip casts this member's vote in a skip round.
func (s *Signer) castSkip(height int64, round int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, Round: round, ValidatorAddress: s.key.PubKey().Address()}
	if !s.withholding && s.signSkip(s.chain, vote) == nil {
		s.castSigned(vote)
	}
}

// nextSkip returns the skip round that takes consensus further. One that has had its quorum does not, once consensus waits for a block.
func nextSkip(now *cstypes.RoundState) int32 {
	if now.Step == cstypes.RoundStepCommit && now.Votes.Precommits(now.Round).HasTwoThirdsAny() {
		return skipRound(now.Validators.Size(), now.Round+1)
	}
	return skipRound(now.Validators.Size(), now.Round)
}

// openSkipRound has consensus count the votes of its next skip round. It would take those of only two later rounds from each peer, or from itself.
func openSkipRound(consensus *cmtconsensus.State, vote *types.Vote) {
	if vote.Height == consensus.Height && vote.Round == nextSkip(&consensus.RoundState) {
		openRound(consensus, vote.Round)
	}
}

func openRound(consensus *cmtconsensus.State, round int32) {
	if consensus.Votes.Precommits(round) == nil {
		// Consensus opens the round before it refuses this vote.
		_, _ = consensus.Votes.AddVote(&types.Vote{Type: cmtproto.PrecommitType, Round: round, ValidatorIndex: -1}, senderFor(round), false)
	}
}

// skipWhenStuck runs until ctx ends.
func (n *Node) skipWhenStuck(ctx context.Context, signer *Signer, consensus *cmtconsensus.State) {
	var (
		at          position
		since, sent time.Time
	)
	for wait.For(ctx, skipPoll) {
		now := consensus.GetRoundState()
		// In any other step a timeout is running.
		waits := slices.Contains([]cstypes.RoundStepType{cstypes.RoundStepNewRound, cstypes.RoundStepPrevote, cstypes.RoundStepPrecommit}, now.Step)
		lacksBlock := now.Step == cstypes.RoundStepCommit // it would have run the block otherwise
		waits = (waits && !now.TriggeredTimeoutPrecommit) || lacksBlock
		if step := (position{now.Height, now.Round, int8(now.Step)}); step != at || !waits {
			at, since = step, time.Now()
		}
		stuck := time.Since(since) >= patienceIn(now, now.Validators.Size())
		if stuck && time.Since(sent) >= skipRepeat+8*Crowding(now.Validators.Size()) {
			n.skip(signer, now, lacksBlock)
			sent = time.Now()
		}
	}
}

// skip casts this member's vote in the next skip round, if anyone wants that. It also gives each peer the votes of that peer's next one,
// since CometBFT passes on no vote of a later round. This member may have passed that round, and the peer may need its vote there.
func (n *Node) skip(signer *Signer, now *cstypes.RoundState, wanted bool) {
	next, self := nextSkip(now), signer.key.PubKey().Address()
	rounds := map[int32][]p2p.Peer{next: nil}
	n.links.Peers().ForEach(func(peer p2p.Peer) {
		if state, ok := peer.Get(types.PeerStateKey).(*cmtconsensus.PeerState); ok {
			if its := state.GetRoundState(); its.Height == now.Height {
				due := []int32{skipRound(now.Validators.Size(), min(its.Round, now.Round))}
				if its.Step == cstypes.RoundStepCommit { // see nextSkip
					due = append(due, min(skipRound(now.Validators.Size(), min(its.Round, now.Round)+1), next))
				}
				if now.Step == cstypes.RoundStepCommit {
					due = append(due, next)
				}
				for _, round := range slices.Compact(due) {
					rounds[round] = append(rounds[round], peer)
				}
			}
		}
	})
	for round, peers := range rounds {
		var held []*types.Vote
		for i, votes := 0, now.Votes.Precommits(round); i < votes.Size(); i++ {
			if vote := votes.GetByIndex(int32(i)); vote != nil {
				held = append(held, vote)
			}
		}
		hasOwn := slices.ContainsFunc(held, func(vote *types.Vote) bool { return slices.Equal(vote.ValidatorAddress, self) })
		if !hasOwn && (round < next || len(held) > 0 || wanted) {
			signer.castSkip(now.Height, round)
		}
		for _, i := range rand.Perm(len(held)) { // since a link may have room for only some
			for _, peer := range peers {
				peer.TrySend(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtwire.Vote{Vote: held[i].ToProto()}})
			}
		}
	}
}
