package consensus

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/proto/tendermint/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

type lastTimeout struct {
	ticker[timeout]
	duration time.Duration
}

func (l *lastTimeout) ScheduleTimeout(t timeout) { l.duration = t.Duration }

// F1: CometBFT asks for a pause of an hour if the clock goes back by that much while it runs a block.
func TestAClockThatIsSetBackLengthensNoPause(t *testing.T) {
	const pause, idle = 50 * time.Millisecond, 5 * time.Minute
	for _, c := range []struct {
		step        cstypes.RoundStepType
		asked, want time.Duration
	}{
		{cstypes.RoundStepNewHeight, time.Hour, pause + time.Millisecond},
		{cstypes.RoundStepNewRound, time.Hour, pause + time.Millisecond},
		{cstypes.RoundStepNewRound, time.Minute, pause + time.Millisecond},
		{cstypes.RoundStepNewHeight, pause / 2, pause / 2},
		{cstypes.RoundStepNewRound, idle, idle},
		{cstypes.RoundStepPropose, time.Minute, time.Minute},
	} {
		inner := new(lastTimeout)
		steady(inner, &config.ConsensusConfig{TimeoutCommit: pause, CreateEmptyBlocksInterval: idle}).ScheduleTimeout(timeout{Duration: c.asked, Step: c.step})
		if inner.duration != c.want {
			t.Errorf("%+v: it waits for %v", c, inner.duration)
		}
	}
}

// F2
func TestALinkKeepsToItsRateWithoutTheTimeOfDay(t *testing.T) {
	if own := lt.Must(newSettings(Config{Dir: t.TempDir(), Trust: lt.New(4).Trust, Listen: "127.0.0.1:1"})).P2P; own.SendRate != 0 || own.RecvRate != 0 {
		t.Error("CometBFT's own limit is on, which goes by the time of day")
	}
	peer := mock.NewPeer(nil)
	synctest.Test(t, func(t *testing.T) {
		limitRate(peer)
		r, began, part := newReactor(new(recorder), 0, nil), time.Now(), make([]byte, 64<<10)
		for range 2 * linkRate / len(part) {
			r.Receive(p2p.Envelope{Src: peer, Message: &cmtproto.BlockPart{Part: cmttypes.Part{Bytes: part}}})
		}
		if took := time.Since(began); took < 1900*time.Millisecond || took > 2*time.Second {
			t.Errorf("two seconds' worth took %v", took)
		}
	})
}

// F3: a precommit for the base, with any signature, made consensus panic.
func TestNoVoteFromBeforeAGenerationReachesConsensus(t *testing.T) {
	w := newNetwork(t, 4)
	w.recoverAfterTwoBlocks()
	own, _ := w.start(0, nil).links.Reactor("CONSENSUS")
	w.stop()
	r, inner := own.(*reactor), new(recorder)
	r.Reactor = inner
	for height := range int64(4) {
		r.Receive(voteAt(height, 0))
	}
	if !slices.Equal(inner.heights, []int64{3}) {
		t.Errorf("consensus got votes for the heights %v, and the base is 2", inner.heights)
	}
}
