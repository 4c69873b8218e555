package consensus

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// CometBFT passes every vote and every part of a block on over every link, and tells every peer of each vote that
// it gets. Where all members are linked, each has had those from their author already (see push.go), so that gossip
// only repairs what was lost. It is therefore held back for a while at each height, and as a rule the peer
// has decided the height by then. Nothing is held for good, so consensus keeps its guarantees.
//
// CometBFT also drops a message that comes before its height has begun. A member that is a moment behind would
// then need the repair at every height, and never catch up. So those messages are kept until their height begins.

const (
	// holdGossipFor is longer than it takes to decide a block, and to hear that a peer has.
	holdGossipFor = 400 * time.Millisecond
	// A peer that lacks more than farBehind blocks gets one from gossip in about each catchUpTurn.
	farBehind, catchUpTurn = 16, 500 * time.Millisecond
	// gossipPoll is how often gossip looks for something that a peer lacks.
	gossipPoll = 60 * time.Millisecond
	// maxEarlyMessages is for each peer. It has room for a proposal, the parts of the largest block, and votes.
	maxEarlyMessages = 40
	// maxMessageBytes bounds a message, beside the part of a block that it may hold. CometBFT allows a megabyte.
	maxMessageBytes = 4 << 10
)

// reactor takes the place of CometBFT's consensus reactor, which it wraps.
type reactor struct {
	p2p.Reactor
	allLinked func() bool            // whether every member dials every other
	conflicts *conflicts             // is given each precommit
	tamper    Tamper                 // or nil
	voters    func(height int64) int // how many members vote
	first     int64                  // the height of this generation's first block
	decided   atomic.Int64           // the last block that this member has run
	news      *newsroom              // set before consensus starts

	// These are for calm.go.
	pause                func() time.Duration // the longest after a block
	nextBlock, calmUntil atomic.Pointer[time.Time]

	mu     sync.Mutex // held while early messages are handed over, so that later ones cannot pass them
	height int64      // whose messages consensus takes now
	early  map[p2p.ID][]p2p.Envelope
}

func (n *Node) wrapReactor(tamper Tamper) *reactor {
	r := newReactor(n.inner, int64(n.app.machine.Head().Height), func() bool { return len(n.app.links()) <= mostPeers })
	r.voters, r.conflicts, r.tamper = n.app.votersAt, &n.conflicts, tamper
	r.pause = n.pacer.longestPause
	r.first = n.consensus.GetState().InitialHeight
	n.app.committed, n.reactor = r.committed, r
	return r
}

func newReactor(inner p2p.Reactor, decided int64, allLinked func() bool) *reactor {
	r := &reactor{Reactor: inner, allLinked: allLinked, pause: func() time.Duration { return 0 }, height: decided + 1, early: map[p2p.ID][]p2p.Envelope{}}
	r.decided.Store(decided)
	return r
}

// GetChannels is for CometBFT, which hangs up on a peer that sends a longer message than these allow.
func (r *reactor) GetChannels() []*p2p.ChannelDescriptor {
	channels := r.Reactor.GetChannels()
	for _, channel := range channels {
		channel.RecvMessageCapacity = maxMessageBytes
		if channel.ID == cmtconsensus.DataChannel {
			channel.RecvMessageCapacity += int(types.BlockPartSizeBytes)
		}
	}
	return channels
}

// InitPeer is for CometBFT, which from then on sends to the peer through what it returns.
func (r *reactor) InitPeer(peer p2p.Peer) p2p.Peer {
	limitRate(peer)
	if r.tamper != nil {
		peer = tamperedPeer{peer, r.tamper}
	}
	return r.Reactor.InitPeer(&heldPeer{Peer: peer, reactor: r})
}

// Receive is for CometBFT.
func (r *reactor) Receive(e p2p.Envelope) {
	// Consensus has no votes for the block before a generation's first, and would panic on adding one, before it checks the signature.
	if m, ok := e.Message.(*cmtproto.Vote); ok && m.GetVote().GetHeight() < r.first {
		return
	}
	// Gossip could never mark a vote as sent in a list that is too short, and would send it again without a pause.
	if m, ok := e.Message.(*cmtproto.ProposalPOL); ok && m.ProposalPol.Bits != int64(r.voters(m.Height)) {
		return
	}
	if m, ok := e.Message.(*cmtproto.Vote); ok && m.GetVote().GetType() == cmttypes.PrecommitType {
		r.conflicts.keep(e.Src.ID(), m.Vote)
	}
	if _, isClaim := e.Message.(*cmtproto.VoteSetMaj23); isClaim {
		e.ChannelID = cmtconsensus.StateChannel // where CometBFT takes it: see [lockProof.send]
	}
	height, _, ok := heightOf(e)
	if !ok || !r.keepIfEarly(e, height) {
		r.Reactor.Receive(e)
	}
}

func (r *reactor) keepIfEarly(e p2p.Envelope, height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.early[e.Src.ID()]
	if height != r.height+1 || len(kept) >= maxEarlyMessages {
		return false
	}
	r.early[e.Src.ID()] = append(kept, e)
	return true
}

// committed is called by consensus, which reads its queue of messages again only at the next height. It never waits.
func (r *reactor) committed(height int64) {
	r.decided.Store(height)
	r.noteBlock()
	go func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.height = r.decided.Load() + 1
		for _, kept := range r.early {
			for _, e := range kept {
				r.Reactor.Receive(e)
			}
		}
		clear(r.early)
	}()
}

// heightOf returns the height and round of a vote, a proposal or a part of a block.
func heightOf(e p2p.Envelope) (height int64, round int32, ok bool) {
	switch m := e.Message.(type) {
	case *cmtproto.Vote:
		return m.GetVote().GetHeight(), m.GetVote().GetRound(), true
	case *cmtproto.Proposal:
		return m.Proposal.Height, m.Proposal.Round, true
	case *cmtproto.BlockPart:
		return m.Height, m.Round, true
	}
	return 0, 0, false
}

// A heldPeer is a link on which gossip is held back. Gossip calls Send, and a push calls TrySend.
type heldPeer struct {
	p2p.Peer
	reactor *reactor

	mu     sync.Mutex
	height int64     // the greatest of which gossip has had something to send
	due    time.Time // when it may
}

// Send pauses and then fails while a message is held, so that gossip looks again at what the peer lacks.
func (p *heldPeer) Send(e p2p.Envelope) bool {
	if left := p.heldFor(e); left > 0 {
		time.Sleep(min(left, gossipPoll))
		return false
	}
	return p.needsNot(e) || p.Peer.Send(e)
}

// heldFor holds nothing once a round has failed, or for a peer that is a few blocks behind. One that is far behind fetches blocks itself,
// and would get a copy of each from every member besides. So each member waits a random time, and as a rule only the first sends one.
func (p *heldPeer) heldFor(e p2p.Envelope) time.Duration {
	height, round, ok := heightOf(e)
	switch decided := p.reactor.decided.Load(); {
	case ok && height < decided-farBehind:
		return p.holdFor(height, rand.N(catchUpTurn*time.Duration(1+p.reactor.voters(decided))))
	case ok && round == 0 && height >= decided && p.reactor.allLinked():
		return p.holdFor(height, holdGossipFor)
	}
	return 0
}

func (p *heldPeer) holdFor(height int64, length time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if height > p.height {
		p.height, p.due = height, time.Now().Add(length)
	}
	return time.Until(p.due)
}

// TrySend is for CometBFT.
func (p *heldPeer) TrySend(e p2p.Envelope) bool { return p.needsNot(e) || p.Peer.TrySend(e) }

// needsNot is true of what CometBFT says as it adopts the first block, since it hangs up on whoever says that.
func (*heldPeer) needsNot(e p2p.Envelope) bool {
	m, ok := e.Message.(*cmtproto.NewRoundStep)
	return ok && m.Height == 1 && m.LastCommitRound >= 0
}
