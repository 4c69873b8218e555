package consensus

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestTimeoutsFollowTheUsualStep(t *testing.T) {
	const shortest, quick = 500 * time.Millisecond, 20 * time.Millisecond
	timeouts := &config.ConsensusConfig{TimeoutPropose: shortest}
	p, now, height := newPacer(types.NewMockPV(), timeouts, func(*cmtproto.Vote) bool { return false }), time.Now(), int64(0)
	p.now = func() time.Time { return now }
	for _, c := range []struct {
		what         string
		blocks       int
		before, step time.Duration
		want         time.Duration
	}{
		{"quick members", 5, 0, quick, shortest},
		{"dead proposers", 5, time.Minute, quick, shortest},
		{"an outage", 1, 0, time.Hour, shortest},
		{"slow members", 2, 0, time.Second, 3 * time.Second},
		{"very slow members", 5, 0, time.Minute, longestPropose},
		{"quick members again", 2, 0, quick, shortest},
	} {
		for range c.blocks {
			height++
			for i, kind := range []cmtproto.SignedMsgType{prevote, precommit} {
				now = now.Add([]time.Duration{c.before, c.step}[i])
				if err := p.SignVote("chain", &cmtproto.Vote{Type: kind, Height: height}); err != nil {
					t.Fatal(err)
				}
			}
		}
		if timeouts.TimeoutPropose != c.want {
			t.Errorf("after %s a proposer has %v, not %v", c.what, timeouts.TimeoutPropose, c.want)
		}
	}
}

func TestOnlyAProposerThatIsAwayIsPassedOver(t *testing.T) {
	timeouts := &config.ConsensusConfig{TimeoutPropose: time.Second}
	p := newPacer(types.NewMockPV(), timeouts, func(precommit *cmtproto.Vote) bool { return precommit.Height == 2 })
	for i, want := range []time.Duration{time.Second, silentPropose, time.Second} {
		if err := p.SignVote("chain", &cmtproto.Vote{Type: precommit, Height: int64(i + 1)}); err != nil {
			t.Fatal(err)
		}
		if timeouts.TimeoutPropose != want {
			t.Errorf("after height %d a proposer has %v, not %v", i+1, timeouts.TimeoutPropose, want)
		}
	}
}

func TestAProposerIsAllowedThePauseThatItMayHaveTaken(t *testing.T) {
	const shortest, propose = 150 * time.Millisecond, 500 * time.Millisecond
	timeouts := &config.ConsensusConfig{TimeoutCommit: shortest, TimeoutPropose: propose}
	n := &Node{pacer: newPacer(types.NewMockPV(), timeouts, func(*cmtproto.Vote) bool { return false })}
	for _, c := range []struct{ own, others time.Duration }{{time.Second, time.Second}, {0, time.Second}, {0, 0}} {
		n.Ease(c.own, c.others)
		if err := n.pacer.SignVote("chain", &cmtproto.Vote{Type: precommit, Height: 1}); err != nil {
			t.Fatal(err)
		}
		if timeouts.TimeoutCommit != max(c.own, shortest) || timeouts.TimeoutCommit+timeouts.TimeoutPropose != max(c.others, shortest)+propose {
			t.Errorf("%+v: a pause of %v, and then %v for the proposer", c, timeouts.TimeoutCommit, timeouts.TimeoutPropose)
		}
	}
}
