package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member that starts may have forgotten a vote that only an absent peer heard, or that a liar holds back. So it signs nothing
// in the rounds that it can have reached: see [Signer.Doubt]. But no round ends without a quorum, and the others may need it for that.
//
// So every few rounds there is a skip round, in which nobody ever signs anything but one fixed precommit for no block. That cannot
// conflict with a forgotten vote, and binds nobody, so a member may cast it from an earlier round, and go on voting there.
// A quorum of those takes consensus to the round after, with every lock intact. A member casts it if a round begins in which it may not sign,
// or if another member has cast it and its own round is stuck. It also casts it if it has waited in vain for a block that a quorum has precommitted.
// Every disk may have lost that block, or its holders may never have had all of those precommits, and so no longer pass it on.
// Consensus then leaves its round only for a later one that a quorum has reached.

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
// twice the number of voters, so no proposer loses all its turns, nor all of those that the [reproposer] uses.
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

func (s *Signer) isSkip(round int32) bool {
	return round%skipEvery(s.voters) == skipEvery(s.voters)-1
}

// roundsTried counts the rounds before this one, less those that were skipped with no quorum's prevotes, early or late.
// Those say nothing of how slow the members are. If timeouts grew with them, each restart at a height would lengthen the next wait.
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

// A doubt is the rounds in which a member may have signed something that it has forgotten.
type doubt struct {
	height    int64
	lastRound int32
	nextToo   bool // and the first round of the next height
}

func (d doubt) covers(at position) bool {
	return (at.Height == d.height && at.Round <= d.lastRound) || (d.nextToo && at.Height == d.height+1 && at.Round == 0)
}

func (s *Signer) inDoubt(at position) bool {
	return s.doubt.covers(at) || (at.Height == s.begun && at.Round <= skipRound(s.voters, 0))
}

// Doubt makes the signer sign nothing in any round that it can have reached before this start. It takes the greatest height that is known to be
// decided, and what enough peers to make a quorum with this member gave as [Signer.Heard]. Call it before Start.
//
// A member reaches a round, or a height, only on a quorum's votes in the one before, and one of those peers is in every quorum.
// A liar can sign a vote for any round. But an honest member passes a skip round only once it has heard a quorum get that far, and then says so.
func (s *Signer) Doubt(decided uint64, members []*wire.Member, heard [][]byte) {
	s.doubt = doubt{height: int64(decided) + 1}
	keys, furthest := map[string]ed25519.PubKey{}, map[string]int64{}
	for _, member := range members {
		key := ed25519.PubKey(member.Card.VoteKey)
		keys[string(key.Address())] = key
	}
	for _, data := range heard {
		vote, err := decodeVote(data)
		if err != nil || vote.Height != s.doubt.height {
			continue
		}
		voter, reached := string(vote.ValidatorAddress), int64(vote.Round)+1
		isNews := reached > furthest[voter] || (isLock(vote) && !s.doubt.nextToo)
		if isNews && keys[voter] != nil && vote.Verify(s.chain, keys[voter]) == nil {
			furthest[voter], s.doubt.nextToo = max(furthest[voter], reached), s.doubt.nextToo || isLock(vote)
		}
	}
	faulty := identity.Faulty(s.voters)
	rounds := make([]int64, faulty+1) // for members of whom nothing was heard
	for _, reached := range furthest {
		rounds = append(rounds, reached)
	}
	slices.Sort(rounds)
	slices.Reverse(rounds)
	s.doubt.lastRound = skipRound(s.voters, int32(min(rounds[0], rounds[faulty]+int64(skipEvery(s.voters)), 1<<30)))
}

// signSkip signs the one vote of a skip round, which has the same bytes each time. It needs mu.
func (s *Signer) signSkip(chain string, vote *cmtproto.Vote) (err error) {
	if vote.Type != cmtproto.PrecommitType || len(vote.BlockID.Hash) > 0 || vote.Height < s.spent.Height {
		return errSpent
	}
	if at := votePosition(vote.Height, vote.Round, vote.Type); at.after(s.last.Skip) {
		s.last.Skip = at
	}
	vote.Timestamp = time.Unix(0, 0).UTC()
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

// isSilent reports whether the signer may have signed in a round, and so waits for a skip round.
func (s *Signer) isSilent(height int64, round int32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := position{height, round, 1}
	return s.inDoubt(at) || (height == s.spent.Height && s.isSkip(s.spent.Round) && s.spent.after(at))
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
		crowding    = Crowding(signer.voters)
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
		stuck := time.Since(since) >= patienceIn(now, signer.voters)
		// An idle ledger is left alone. Once it has work, this member need not wait, since its vote alone skips nothing.
		silent := now.Step >= cstypes.RoundStepPropose && signer.isSilent(now.Height, now.Round)
		if (stuck || silent) && time.Since(sent) >= skipRepeat+8*crowding {
			n.skip(signer, now, silent || lacksBlock)
			sent = time.Now()
		}
	}
}

// skip casts this member's vote in the next skip round, if anyone wants that. It also gives each peer the votes of that peer's next one,
// since CometBFT passes on no vote of a later round. This member may have passed that round, and the peer may need its vote there.
func (n *Node) skip(signer *Signer, now *cstypes.RoundState, wanted bool) {
	next, self := nextSkip(now), signer.key.PubKey().Address()
	rounds := map[int32][]p2p.Peer{next: nil}
	n.node.Switch().(*p2p.Switch).Peers().ForEach(func(peer p2p.Peer) {
		if state, ok := peer.Get(types.PeerStateKey).(*cmtconsensus.PeerState); ok {
			if its := state.GetRoundState(); its.Height == now.Height {
				due := []int32{skipRound(signer.voters, min(its.Round, now.Round))}
				if its.Step == cstypes.RoundStepCommit { // see nextSkip
					due = append(due, min(skipRound(signer.voters, min(its.Round, now.Round)+1), next))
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
