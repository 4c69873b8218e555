package consensus

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	// stepsToPropose is how many steps a proposer is given. It must store the last block, then sign
	// and send its own, and it may have been a step behind.
	stepsToPropose = 3
	// longestPropose bounds what a dead proposer can come to cost.
	longestPropose = 6 * time.Second
	stepsKept      = 3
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

	prevote   position
	prevoteAt time.Time
	steps     [stepsKept]time.Duration // the latest first
}

func newPacer(signer types.PrivValidator, timeouts *config.ConsensusConfig) *pacer {
	return &pacer{PrivValidator: signer, now: time.Now, timeouts: timeouts, shortest: *timeouts}
}

// SignVote is for CometBFT.
func (p *pacer) SignVote(chain string, vote *cmtproto.Vote) error {
	now := p.now()
	if err := p.PrivValidator.SignVote(chain, vote); err != nil {
		return err
	}
	prevote := votePosition(vote.Height, vote.Round, cmtproto.PrevoteType)
	if vote.Type == cmtproto.PrevoteType {
		p.prevote, p.prevoteAt = prevote, now
	} else if p.prevote == prevote {
		p.note(now.Sub(p.prevoteAt))
	}
	return nil
}

// note goes by the median, so that an outage, which is one very long step, changes nothing.
func (p *pacer) note(step time.Duration) {
	copy(p.steps[1:], p.steps[:])
	p.steps[0] = step
	usual := slices.Sorted(slices.Values(p.steps[:]))[stepsKept/2]
	factor := max(1, float64(min(stepsToPropose*usual, longestPropose))/float64(p.shortest.TimeoutPropose))
	stretch := func(d time.Duration) time.Duration { return time.Duration(factor * float64(d)) }
	p.timeouts.TimeoutPropose = stretch(p.shortest.TimeoutPropose)
	p.timeouts.TimeoutPrevote = stretch(p.shortest.TimeoutPrevote)
	p.timeouts.TimeoutPrecommit = stretch(p.shortest.TimeoutPrecommit)
}
