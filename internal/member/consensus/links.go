package consensus

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CometBFT passes every vote and block on over every link, so its cost grows with the members times the links.
// With more than mostPeers, each member dials only a few, and is dialled by as many on average. It draws them
// in secret and keeps changing them, so liars cannot arrange to surround it, and do not stay around it by chance.
const (
	mostPeers = 16
	fewDials  = 5

	lookAtLinksEvery = 250 * time.Millisecond
	changeLinkEvery  = 60 // looks
	linkSilence      = 3 * time.Second
)

// Heard records that a message has come from a member over the mesh. A running member sends one every second.
func (n *Node) Heard(member *wire.Card) { n.heard.Store(linkID(member), time.Now()) }

// dead reports whether a link has been silent for so long that it has probably been cut. Such a link is closed and
// dialled again. TCP backs off exponentially, so the old link would stay stalled after the cut had healed, for about as long as the cut lasted.
func (n *Node) dead(peer p2p.Peer) bool {
	status := peer.Status()
	heard, _ := n.heard.LoadOrStore(peer.ID(), time.Now())
	return time.Since(heard.(time.Time)) > linkSilence && status.Duration > linkSilence && status.RecvMonitor.Idle > linkSilence
}

// keepLinks dials the peers that it should be connected to, and hangs up on others. CometBFT's own redialling backs off
// from five seconds to hours, which would make every outage that much longer.
func (n *Node) keepLinks(ctx context.Context) {
	network := n.links
	self := n.links.NodeInfo().ID()
	var dialling atomic.Int32
	for pass := 0; ctx.Err() == nil; pass++ {
		peers := n.app.links()
		var dialled []p2p.Peer
		network.Peers().ForEach(func(peer p2p.Peer) {
			if peers[peer.ID()] == "" || n.dead(peer) || evadesRate(peer) {
				go network.StopPeerGracefully(peer)
			} else if peer.IsOutbound() {
				dialled = append(dialled, peer)
			}
		})
		wanted := slices.DeleteFunc(slices.Collect(maps.Keys(peers)), network.Peers().Has)
		if len(peers) <= mostPeers {
			// Two that dial each other at once may both hang up, so the one with the greater id dials only in every eighth pass.
			wanted = slices.DeleteFunc(wanted, func(id p2p.ID) bool { return id < self && pass%8 != 4 })
		} else {
			wanted = draw(wanted, fewDials-len(dialled)-int(dialling.Load()), n.isHeard)
			if len(dialled) >= fewDials && pass%changeLinkEvery == 0 {
				go network.StopPeerGracefully(slices.MaxFunc(dialled, byAge))
			}
		}
		for _, id := range wanted {
			dialling.Add(1)
			go func() {
				defer dialling.Add(-1)
				_ = n.dial(ctx, network, id, peers[id]) // the next pass tries again
			}()
		}
		time.Sleep(lookAtLinksEvery)
	}
}

func byAge(a, b p2p.Peer) int { return cmp.Compare(a.Status().Duration, b.Status().Duration) }

func (n *Node) isHeard(id p2p.ID) bool {
	heard, ok := n.heard.Load(id)
	return ok && time.Since(heard.(time.Time)) < linkSilence
}

// draw returns up to count of the peers at random. It takes silent ones only if there are too few others.
func draw(peers []p2p.ID, count int, isHeard func(p2p.ID) bool) []p2p.ID {
	heard, silent := lists.Split(lists.Pick(peers, rand.Perm(len(peers))), isHeard)
	return append(heard, silent...)[:min(max(count, 0), len(peers))]
}

// Meet makes these the only ones that the node talks to. Their cards must have addresses.
func (n *Node) Meet(members []*wire.Member) {
	peers := map[p2p.ID]string{}
	for _, member := range members {
		peers[linkID(member.Card)] = ledgerAddress(member.Card, n.routes)
	}
	n.app.mu.Lock()
	defer n.app.mu.Unlock()
	n.app.peers = peers
}

func linkID(card *wire.Card) p2p.ID { return p2p.PubKeyToID(ed25519.PubKey(card.LinkKey)) }
