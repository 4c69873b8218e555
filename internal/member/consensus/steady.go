package consensus

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"golang.org/x/time/rate"
)

// CometBFT measures two waits by the time of day, so setting a clock back by an hour would make each an hour longer.
// They are the pause after a block, and the wait of a link that has used up its rate.

// timeout has the fields of CometBFT's private type for one. If that changes, this package does not compile.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

type ticker[T ~timeout] interface {
	Start() error
	Stop() error
	Chan() <-chan T
	ScheduleTimeout(T)
	SetLogger(cmtlog.Logger)
}

// A steadyTicker holds the pause after a block to the one that is set.
type steadyTicker[T ~timeout] struct {
	ticker[T]
	timeouts *config.ConsensusConfig // which change only on the goroutine that schedules
}

func steady[T ~timeout](inner ticker[T], timeouts *config.ConsensusConfig) steadyTicker[T] {
	return steadyTicker[T]{inner, timeouts}
}

// ScheduleTimeout is for CometBFT.
func (s steadyTicker[T]) ScheduleTimeout(given T) {
	t := timeout(given)
	isIdleWait := t.Duration == s.timeouts.CreateEmptyBlocksInterval
	if t.Step == cstypes.RoundStepNewHeight || (t.Step == cstypes.RoundStepNewRound && !isIdleWait) {
		t.Duration = min(t.Duration, s.timeouts.TimeoutCommit+time.Millisecond)
	}
	s.ticker.ScheduleTimeout(T(t))
}

// linkRate is the most bytes a second that are read from one peer.
const linkRate, linkRateKey = 100 << 20, "rate"

func limitRate(peer p2p.Peer) { peer.Set(linkRateKey, rate.NewLimiter(linkRate, linkRate/10)) }

// awaitRate holds up the link on which a message has come, if that is over its rate.
func awaitRate(e p2p.Envelope) {
	if limiter, isLimited := e.Src.Get(linkRateKey).(*rate.Limiter); isLimited {
		_ = limiter.WaitN(context.Background(), e.Message.(interface{ Size() int }).Size()) // no message is as large as the burst
	}
}
