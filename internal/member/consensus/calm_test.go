package consensus

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// A listener is a switch with one peer, which is at a height and notes when it is told anything.
type listener struct {
	p2p.Switcher
	peers *p2p.PeerSet
	peer  *listeningPeer
}

func (l listener) Peers() p2p.IPeerSet { return l.peers }

type listeningPeer struct {
	idlePeer
	state *cmtconsensus.PeerState
	mu    sync.Mutex
	told  []time.Time
}

func (p *listeningPeer) Get(string) any       { return p.state }
func (*listeningPeer) IsRunning() bool        { return true }
func (*listeningPeer) GetRemovalFailed() bool { return false }
func (p *listeningPeer) TrySend(p2p.Envelope) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.told = append(p.told, time.Now())
	return true
}

// afterBlocks returns a reactor that has voted on blocks 4 and 5, which came so far apart, and its peer.
func afterBlocks(t *testing.T, apart time.Duration, allLinked bool, peersHeight int64) (*reactor, *listeningPeer) {
	r := newReactor(nil, 3, func() bool { return allLinked })
	l := listener{peers: p2p.NewPeerSet(), peer: &listeningPeer{state: cmtconsensus.NewPeerState(nil)}}
	l.peer.state.PRS.Height = peersHeight
	if err := l.peers.Add(l.peer); err != nil {
		t.Fatal(err)
	}
	r.news = &newsroom{Switcher: l, reactor: r, voted: 5}
	r.committed(4)
	time.Sleep(apart)
	r.committed(5)
	return r, l.peer
}

func TestNewsWaitsOnlyInACalm(t *testing.T) {
	const quick, prevoteAfter = 100 * time.Millisecond, 50 * time.Millisecond
	step := func(height int64, round int32) p2p.Envelope {
		return p2p.Envelope{Message: &cmtproto.NewRoundStep{Height: height, Round: round, Step: uint32(cstypes.RoundStepPropose)}}
	}
	for name, c := range map[string]struct {
		apart               time.Duration
		atRandom, noPrevote bool
		news                p2p.Envelope
		waits               time.Duration
	}{
		"a calm":                    {apart: quick, news: step(6, 0), waits: prevoteAfter},
		"no prevote follows":        {apart: quick, news: step(6, 0), noPrevote: true, waits: calmFor},
		"slow blocks":               {apart: holdGossipFor, news: step(6, 0)},
		"random links":              {apart: quick, news: step(6, 0), atRandom: true},
		"a failed round":            {apart: quick, news: step(6, 1)},
		"no vote on the last block": {apart: quick, news: step(7, 0)},
		"a missing decided block":   {apart: quick, news: p2p.Envelope{Message: &cmtproto.NewValidBlock{Height: 6, IsCommit: true}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, peer := afterBlocks(t, c.apart, !c.atRandom, 5)
			began := time.Now()
			r.news.BroadcastAsync(c.news)
			time.Sleep(prevoteAfter)
			if !c.noPrevote {
				r.news.beforeVote(&types.Vote{Height: 6, Type: prevote})
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			if !slices.Equal(peer.told, []time.Time{began.Add(c.waits)}) {
				t.Errorf("%s: from %v, the peer is told at %v", name, began, peer.told)
			}
		})
	}
}

func TestGossipRestsOnlyInACalmAndForAPeerThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		apart       time.Duration
		peersHeight int64
		rests       time.Duration
	}{
		"a calm":           {time.Millisecond, 5, calmFor},
		"slow blocks":      {holdGossipFor, 5, 0},
		"a peer that lags": {time.Millisecond, 4, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, peer := afterBlocks(t, c.apart, true, c.peersHeight)
			began := time.Now()
			if !(restingPeer{peer, r}).IsRunning() || time.Since(began) != c.rests {
				t.Errorf("%s: it rests for %v", name, time.Since(began))
			}
		})
	}
}

func TestAnEntryGoesToTheNextProposersOnlyInACalm(t *testing.T) {
	a := startAlone(t) // which has prevoted in the first round of block 1, and is the fourth to propose
	a.reactor.calmUntil.Store(new(time.Now().Add(time.Hour)))
	if got, want := a.NextProposers(), []uint32{uint32(a.others[1]), uint32(a.others[2])}; !slices.Equal(got, want) {
		t.Errorf("the next proposers are %v, want %v", got, want)
	}
	a.reactor.calmUntil.Store(new(time.Now()))
	if got := a.NextProposers(); got != nil {
		t.Errorf("after the calm an entry goes only to %v", got)
	}
}
