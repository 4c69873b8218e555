package membertest

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// Peers stands in for the links of a member that is starting. The test says what each peer answers
// when it is asked for that member's last votes. It is safe for concurrent use.
type Peers struct {
	mu      sync.Mutex
	met     []*wire.Member
	answers map[uint32]*wire.LastVotes

	// Standing, if set, gives each peer's, or nil for one that cannot be reached.
	Standing func(peer uint32) *wire.Standing
	// Gossiped, if set, is told of each message that the member sends.
	Gossiped func(*wire.GossipMessage)
}

// Answer sets what a peer says from now on. One that has no answer cannot be reached.
func (p *Peers) Answer(peer uint32, answer *wire.LastVotes) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lists.Put(&p.answers, peer, answer)
}

// Meet makes these the peers.
func (p *Peers) Meet(_ []byte, members []*wire.Member) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.met = members
	return nil
}

// Receive takes every message for its sender's own.
func (*Peers) Receive(from []byte, message *wire.GossipMessage) (*wire.GossipMessage, []byte) {
	return message, from
}

// Broadcast hands a message to Gossiped.
func (p *Peers) Broadcast(message *wire.GossipMessage) {
	if p.Gossiped != nil {
		p.Gossiped(message)
	}
}

// Send is Broadcast.
func (p *Peers) Send(_ uint32, message *wire.GossipMessage) { p.Broadcast(message) }

// Met returns the ids of the peers.
func (p *Peers) Met() (ids []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return lists.Map(p.met, (*wire.Member).GetId)
}

// Sources returns the peers that are on a roster.
func (p *Peers) Sources(roster *wire.Roster) (sources []mesh.Source) {
	for _, id := range p.Met() {
		if slices.ContainsFunc(roster.Members, func(member *wire.Member) bool { return member.Id == id }) {
			sources = append(sources, mesh.Source{ID: id, RecoveryServiceClient: peer{peers: p, id: id}})
		}
	}
	return sources
}

type peer struct {
	wireconnect.RecoveryServiceClient // nil: only the methods below may be called
	peers                             *Peers
	id                                uint32
}

func (p peer) GetLastVotes(context.Context, *wire.Empty) (*wire.LastVotes, error) {
	p.peers.mu.Lock()
	defer p.peers.mu.Unlock()
	if answer := p.peers.answers[p.id]; answer != nil {
		return answer, nil
	}
	return nil, errors.New("this peer cannot be reached")
}

func (p peer) GetStanding(context.Context, *wire.Empty) (*wire.Standing, error) {
	if p.peers.Standing != nil {
		if standing := p.peers.Standing(p.id); standing != nil {
			return standing, nil
		}
	}
	return nil, errors.New("this peer cannot be reached")
}

func (p peer) GetUpgrade(ctx context.Context, nothing *wire.Empty) (*wire.Standing, error) {
	return p.GetStanding(ctx, nothing)
}

func (peer) Remind(context.Context, *wire.Certificate) (*wire.Empty, error) {
	return new(wire.Empty), nil
}
