package consensus

import (
	"context"
	"sync/atomic"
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

const (
	// linkRate is the most bytes a second that are read from one peer.
	linkRate = 100 << 20
	// framingBytes is over twice what the packets of the longest message add to it.
	framingBytes = 64
	// strayBytes allows for messages that are on their way in, and for months of pings.
	strayBytes = 1 << 20

	meterKey = "meter"
)

// A meter counts the messages on one link, as they came.
type meter struct {
	rate  *rate.Limiter
	bytes atomic.Int64
}

func limitRate(peer p2p.Peer) {
	peer.Set(meterKey, &meter{rate: rate.NewLimiter(linkRate, linkRate/10)})
}

// FilterMsgBytes is for CometBFT, which calls it before it decodes a message. It holds up a link that is over its rate.
func (*reactor) FilterMsgBytes(_ byte, from p2p.Peer, message []byte) error {
	m, size := from.Get(meterKey).(*meter), len(message)+framingBytes
	m.bytes.Add(int64(size))
	return m.rate.WaitN(context.Background(), size) // no message is as large as the burst
}

// evadesRate reports whether a peer has sent much that is no part of a message, such as pings or padded packets.
// Nothing can hold those up, so its link is closed.
func evadesRate(peer p2p.Peer) bool {
	read := peer.Status().RecvMonitor.Bytes
	return read > peer.Get(meterKey).(*meter).bytes.Load()+strayBytes
}
