package consensus

import "github.com/cometbft/cometbft/p2p"

// Tamper returns what a lying member sends to one peer in place of a message. It must leave that message as it is.
type Tamper func(p2p.Envelope) []p2p.Envelope

type tamperedPeer struct {
	p2p.Peer
	tamper Tamper
}

func (p tamperedPeer) Send(e p2p.Envelope) bool    { return p.sendAll(e, p.Peer.Send) }
func (p tamperedPeer) TrySend(e p2p.Envelope) bool { return p.sendAll(e, p.Peer.TrySend) }

func (p tamperedPeer) sendAll(e p2p.Envelope, send func(p2p.Envelope) bool) bool {
	for _, changed := range p.tamper(e) {
		if !send(changed) {
			return false
		}
	}
	return true
}
