package consensus

import (
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// While blocks follow each other quickly and all members are linked, pushes bring everything and gossip has nothing to repair.
// CometBFT would still tell every peer of each step in a packet of its own, and wake three goroutines for each peer to look for repairs.
// So in such a calm the news of this member's step waits for its next prevote, and those goroutines sleep.
// A calm ends by itself unless another block comes, and news waits no longer than that.

// calmFor is how long a calm lasts after a block and its pause. It is shorter than [holdGossipFor].
const calmFor = 300 * time.Millisecond

// noteBlock begins a calm if the block has come so soon after the last one's pause that it cannot have needed gossip.
func (r *reactor) noteBlock() {
	next := time.Now().Add(r.pause())
	if due := r.nextBlock.Swap(&next); due != nil && time.Since(*due) < holdGossipFor {
		r.calmUntil.Store(new(next.Add(calmFor)))
	}
}

// calmLeft returns for how long the calm lasts at least, which is not positive if there is none.
func (r *reactor) calmLeft() time.Duration {
	until := r.calmUntil.Load()
	if until == nil || !r.allLinked() {
		return 0
	}
	return time.Until(*until)
}

// AddPeer is for CometBFT, which starts its gossip to the peer.
func (r *reactor) AddPeer(peer p2p.Peer) { r.Reactor.AddPeer(restingPeer{peer, r}) }

// A restingPeer is a peer as gossip's goroutines see it. Each of those begins every pass by asking whether it is running.
type restingPeer struct {
	p2p.Peer
	reactor *reactor
}

// IsRunning first waits until the calm has ended, or the peer is seen to be behind.
func (p restingPeer) IsRunning() bool {
	state := p.Get(types.PeerStateKey).(*cmtconsensus.PeerState)
	for left := p.reactor.calmLeft(); left > 0 && state.GetHeight() >= p.reactor.decided.Load() && p.Peer.IsRunning(); left = p.reactor.calmLeft() {
		time.Sleep(min(left, calmFor))
	}
	return p.Peer.IsRunning()
}

// SetSwitch is for CometBFT, whose reactor then broadcasts through a [newsroom].
func (r *reactor) SetSwitch(links p2p.Switcher) {
	r.news = &newsroom{Switcher: links, reactor: r}
	r.Reactor.SetSwitch(r.news)
}

// A newsroom keeps the latest news of this member's step until that is due. It is safe for concurrent use.
type newsroom struct {
	p2p.Switcher
	reactor *reactor

	mu    sync.Mutex
	voted int64                   // the last height at which this member has pushed a prevote
	told  int64                   // the last at which it has told peers that it is
	step  *cmtproto.NewRoundStep  // not told yet, or nil
	block *cmtproto.NewValidBlock // likewise
	timer *time.Timer             // nil unless some news waits
}

// TryBroadcast is for CometBFT, which uses it only for the news that this member has a vote. That only spares it a copy from gossip.
func (n *newsroom) TryBroadcast(e p2p.Envelope) {
	if !n.reactor.allLinked() {
		n.Switcher.TryBroadcast(e)
	}
}

// BroadcastAsync is for CometBFT, which calls it from a new goroutine each time, and so in any order.
// Nothing waits once a round has failed or a decided block is missing, or at a member that does not vote.
func (n *newsroom) BroadcastAsync(e p2p.Envelope) {
	n.mu.Lock()
	defer n.mu.Unlock()
	left := n.reactor.calmLeft()
	mayWait := left > 0
	switch m := e.Message.(type) {
	case *cmtproto.NewRoundStep:
		if n.isNeedless(m) {
			return
		}
		if n.step == nil || stepOf(m).after(stepOf(n.step)) {
			n.step = m
		}
		mayWait = mayWait && m.Round == 0 && m.Height <= n.voted+1
	case *cmtproto.NewValidBlock:
		if n.block == nil || !(position{Height: n.block.Height, Round: n.block.Round}).after(position{Height: m.Height, Round: m.Round}) {
			n.block = m
		}
		mayWait = mayWait && m.Round == 0 && !m.IsCommit
	default:
		n.Switcher.BroadcastAsync(e)
		return
	}
	switch {
	case !mayWait:
		n.tell()
	case n.timer != nil:
		n.timer.Reset(left)
	default:
		n.timer = time.AfterFunc(left, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.tell()
		})
	}
}

// isNeedless is true of the news that this member is about to cast a vote in a first round. That too only spares it a copy. It needs the lock.
func (n *newsroom) isNeedless(m *cmtproto.NewRoundStep) bool {
	step := cstypes.RoundStepType(m.Step)
	return m.Round == 0 && (step == cstypes.RoundStepPrevote || step == cstypes.RoundStepPrecommit) && n.told == m.Height && n.reactor.allLinked()
}

func stepOf(m *cmtproto.NewRoundStep) position { return position{m.Height, m.Round, int8(m.Step)} }

// beforeVote sends the news that waits with a prevote, so that the two share a packet. A peer must know this member's height to note its votes.
func (n *newsroom) beforeVote(vote *types.Vote) {
	if positionOf(vote).Step != prevoteStep {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.voted = vote.Height
	n.tell()
}

// tell needs the lock, and never waits.
func (n *newsroom) tell() {
	var news []p2p.Envelope
	if n.step != nil {
		n.told = n.step.Height
		news = append(news, p2p.Envelope{ChannelID: cmtconsensus.StateChannel, Message: n.step})
	}
	if n.block != nil && n.block.Height > n.reactor.decided.Load() {
		news = append(news, p2p.Envelope{ChannelID: cmtconsensus.StateChannel, Message: n.block})
	}
	if n.timer != nil {
		n.timer.Stop()
	}
	n.step, n.block, n.timer = nil, nil, nil
	n.Peers().ForEach(func(peer p2p.Peer) {
		for _, e := range news {
			if !peer.TrySend(e) {
				go peer.Send(e)
			}
		}
	})
}
