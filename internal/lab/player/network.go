package player

import (
	"context"
	"fmt"
	"net"
	"slices"
	"syscall"

	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A link passes through a relay only if the workload's network or one of its faults could affect it. That relay is on the caller's
// machine. All relays run in players, whose CPU time is no party's.

const loopback = "127.0.0.1:0"

// Readers is how many clients make a workload's reads. Among clients, they are numbered after the teams.
const Readers = 16

// pathTo returns the path to a member from the party with this index and line.
func (p *player) pathTo(member *node, index int, line relay.Duplex) relay.Path {
	path := relay.Path{RoundTrip: p.Plan.Network.RoundTrip(index, member.index), From: line}
	if len(p.Layout.Machines) == 1 {
		path.To = member.line // which saves a second relay: see front
	}
	return path
}

// routes returns a node's ways to the members.
// A cut acts at the caller, since only there is it known that the caller is a node and no client.
func (p *player) routes(ctx context.Context, from *node, ledger bool) (_ link.Routes, err error) {
	routes := link.Routes{API: map[string]string{}, Ledger: map[string]string{}}
	for i, to := range p.members {
		path := p.pathTo(to, from.index, from.line)
		mayFail := from.suffers[workload.Slow] || from.suffers[workload.Cut] || to.suffers[workload.Cut]
		if to == from || (!mayFail && path == relay.Path{}) {
			continue
		}
		card := p.cards[i]
		way := relay.Way{Target: card.ApiAddress, Path: path, Cuts: []*relay.End{&from.network, &to.network}, Caller: &from.network}
		routes.API[to.Name], err = relay.Open(ctx, loopback, way)
		if err == nil && ledger {
			way.Target = card.LedgerAddress
			routes.Ledger[to.Name], err = relay.Open(ctx, loopback, way)
		}
		if err != nil {
			break
		}
	}
	return routes, err
}

// front returns where a member is to listen. One that may be slowed hides behind a relay at its own address, so that its answers
// to clients are late too. So does one whose line is shared by callers on several machines.
func (p *player) front(ctx context.Context, n *node, address string) (string, error) {
	var path relay.Path
	if len(p.Layout.Machines) > 1 {
		path.To = n.line
	}
	if !n.suffers[workload.Slow] && path == (relay.Path{}) {
		return p.Layout.listenFor(address), nil
	}
	hidden, err := p.consortium.ClaimAddress()
	if err == nil {
		_, err = relay.Open(ctx, p.Layout.listenFor(address), relay.Way{Target: hidden, Path: path, Callee: &n.network})
	}
	return hidden, err
}

// openNetwork gives the nodes their lines, and opens the clients' gateway if this is the driver's machine.
func (p *player) openNetwork(ctx context.Context) error {
	network := p.Plan.Network
	if network == (workload.Network{}) {
		return nil
	}
	for _, n := range p.members {
		n.line = relay.NewDuplex(network.MemberMbit)
	}
	for _, n := range p.hospitals {
		n.line = relay.NewDuplex(network.HospitalMbit)
	}
	if err := p.checkFilesSuffice(); err != nil || p.Host != p.Layout.DriverHost() {
		return err
	}
	var ways []relay.Way
	for client := range p.Plan.Teams.Count + Readers {
		var line relay.Duplex // a reader stands for many people, so it has no one line
		if client < p.Plan.Teams.Count {
			line = relay.NewDuplex(network.TeamMbit)
		}
		for i, card := range p.cards {
			ways = append(ways, relay.Way{Target: card.ApiAddress, Path: p.pathTo(p.members[i], client, line)})
		}
	}
	_, err := relay.OpenGateway(ctx, p.Layout.Gateway, ways)
	return err
}

// checkFilesSuffice refuses a run whose relays would run out of sockets, since that would look like the nodes' failure.
func (p *player) checkFilesSuffice() error {
	const forAPair = 5 // a listener, and both sides of a link and of a stream
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if needed := uint64(forAPair * len(p.own) * len(p.members)); needed > limit.Cur {
		return fmt.Errorf("the network of %d nodes takes over %d open files, and the limit is %d; raise it with ulimit -n, or use more machines", len(p.own), needed, limit.Cur)
	}
	return nil
}

// ClientRoutes returns the ways of a team or a reader to the members, through the workload's network.
func (l *Layout) ClientRoutes(client int, members []*wire.Card) link.Routes {
	if l.Gateway == "" {
		return link.Routes{}
	}
	network := l.Workload.Network
	limited := network.MemberMbit > 0 || (network.TeamMbit > 0 && client < l.Workload.Teams.Count)
	return link.Routes{Dial: func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
		member := slices.IndexFunc(members, func(card *wire.Card) bool { return card.ApiAddress == address })
		if member < 0 {
			return nil, fmt.Errorf("no member of this run is at %s", address)
		}
		if !limited && network.RoundTrip(client, member) == 0 {
			return dialer.DialContext(ctx, "tcp", address)
		}
		return relay.DialGateway(ctx, dialer, l.Gateway, client*len(members)+member)
	}}
}
