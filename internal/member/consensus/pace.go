package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// stepsToPropose is how many steps a proposer is given. It must store the last block, then sign
	// and send its own, and it may have been a step behind.
	stepsToPropose = 3
	// longestPropose bounds the stretched timeout, and so the time that a dead proposer costs.
	longestPropose = 6 * time.Second
	stepsKept      = 3
	// silentPropose is the timeout for a proposer that has gone silent.
	silentPropose = 10 * time.Millisecond
)

// pacer stretches consensus's timeouts while members are slow. CometBFT starts each height from the
// shortest, so on starved cores or slow disks every block would first fail round after round.
//
// It measures a step as the time from this member's prevote to its precommit: what a quorum takes to
// sign, sync and send a vote. A dead proposer does not lengthen that, and neither do f slow members.
// CometBFT signs on the one goroutine that reads the timeouts, so there is no lock.
type pacer struct {
	types.PrivValidator
	now      func() time.Time
	timeouts *config.ConsensusConfig
	shortest config.ConsensusConfig
	propose  time.Duration // the timeout for a proposer that has not gone silent
	// nextIsAway reports whether the proposer who follows this precommit has gone silent.
	nextIsAway func(precommit *cmtproto.Vote) bool
	tried      func(round int32) int32 // see roundsTried; it may be nil

	// pause and othersPause are time.Durations, and the only fields that other goroutines set: see Node.Ease.
	pause, othersPause atomic.Int64

	prevote   position
	prevoteAt time.Time
	steps     [stepsKept]time.Duration // the latest first
}

func newPacer(signer types.PrivValidator, timeouts *config.ConsensusConfig, nextIsAway func(*cmtproto.Vote) bool) *pacer {
	return &pacer{PrivValidator: signer, now: time.Now, timeouts: timeouts, shortest: *timeouts, propose: timeouts.TimeoutPropose, nextIsAway: nextIsAway}
}

// SignVote is for CometBFT.
func (p *pacer) SignVote(chain string, vote *cmtproto.Vote) error {
	now := p.now()
	p.discountSkipped(vote.Round) // even if this member is silent
	if err := p.PrivValidator.SignVote(chain, vote); err != nil {
		return err
	}
	prevote := votePosition(vote.Height, vote.Round, cmtproto.PrevoteType)
	if vote.Type == cmtproto.PrevoteType {
		p.prevote, p.prevoteAt = prevote, now
	} else if p.prevote == prevote {
		p.recordStep(now.Sub(p.prevoteAt))
	}
	p.timeouts.TimeoutCommit = max(p.shortest.TimeoutCommit, time.Duration(p.pause.Load()))
	p.timeouts.TimeoutPropose = p.propose + max(time.Duration(p.othersPause.Load())-p.timeouts.TimeoutCommit, 0)
	// If the proposer was not away after all, that costs one round. The next vote restores the timeout.
	if vote.Type == cmtproto.PrecommitType && p.nextIsAway(vote) {
		p.timeouts.TimeoutPropose = silentPropose
	}
	return nil
}

// discountSkipped makes the timeouts grow with the rounds that were tried. CometBFT multiplies each delta by the round's number.
func (p *pacer) discountSkipped(round int32) {
	if p.tried == nil {
		return
	}
	tried, all := time.Duration(p.tried(round))+1, time.Duration(round)+1
	p.timeouts.TimeoutProposeDelta = p.shortest.TimeoutProposeDelta * tried / all
	p.timeouts.TimeoutPrevoteDelta = p.shortest.TimeoutPrevoteDelta * tried / all
	p.timeouts.TimeoutPrecommitDelta = p.shortest.TimeoutPrecommitDelta * tried / all
}

// recordStep stretches the timeouts by the median of the last few steps. An outage is one very long step, which a median ignores.
func (p *pacer) recordStep(step time.Duration) {
	copy(p.steps[1:], p.steps[:])
	p.steps[0] = step
	usual := slices.Sorted(slices.Values(p.steps[:]))[stepsKept/2]
	factor := max(1, float64(min(stepsToPropose*usual, longestPropose))/float64(p.shortest.TimeoutPropose))
	stretch := func(d time.Duration) time.Duration { return time.Duration(factor * float64(d)) }
	p.propose = stretch(p.shortest.TimeoutPropose)
	p.timeouts.TimeoutPrevote = stretch(p.shortest.TimeoutPrevote)
	p.timeouts.TimeoutPrecommit = stretch(p.shortest.TimeoutPrecommit)
}

// Ease makes this node pause for at least so long after each block, so that blocks are fewer and fuller.
// Each member chooses its own pause, so the timeout for a proposal also grows to allow for one who pauses for as long as others.
func (n *Node) Ease(pause, others time.Duration) {
	n.pacer.pause.Store(int64(pause))
	n.pacer.othersPause.Store(int64(others))
}

func (p *pacer) longestPause() time.Duration {
	return max(p.shortest.TimeoutCommit, time.Duration(p.othersPause.Load()))
}

// SaysSilent records a member's own word on whether it proposes nothing for now. That lapses unless it is repeated.
func (n *Node) SaysSilent(member *wire.Card, silent bool) {
	if silent {
		n.silent.Store(linkID(member), time.Now())
	} else {
		n.silent.Delete(linkID(member))
	}
}

// nextIsAway reports whether the member who is due to propose after a precommit has been silent for a while, or says that it
// will be. If more than f only seem so, the fault is more likely here, and none of those is passed over.
func (n *Node) nextIsAway(precommit *cmtproto.Vote) bool {
	const silence = 2 * time.Second
	roster := n.app.machine.Roster()
	away := lists.Filter(roster.Members, func(member *wire.Member) bool {
		heard, ok := n.heard.Load(linkID(member.Card))
		return ok && time.Since(heard.(time.Time)) > silence
	})
	if len(away) > identity.Faulty(len(roster.Members)) {
		away = nil
	}
	for _, member := range roster.Members {
		if said, ok := n.silent.Load(linkID(member.Card)); ok && time.Since(said.(time.Time)) < silence {
			away = append(away, member)
		}
	}
	if len(away) == 0 {
		return false
	}
	s, err := statesIn(n.db).Load()
	if err != nil || s.LastBlockHeight+1 != precommit.Height {
		return false
	}
	next := s.NextValidators
	if len(precommit.BlockID.Hash) == 0 {
		next = s.Validators.CopyIncrementProposerPriority(precommit.Round + 1)
	}
	return slices.Contains(away, voter(roster, next.GetProposer().Address))
}
