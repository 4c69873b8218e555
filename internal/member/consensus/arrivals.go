package consensus

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// CometBFT has a fixed number of places for incoming connections, and learns who is calling only from a handshake. A firewall keeps
// strangers out, but not a member. One that filled those places with silent connections would keep every other from making a link.
// So once many connections have come, an address gets only a few more, and the rest are closed before their handshake.

const (
	maxIncoming = 2 * identity.MaxMembers
	// handshakeTimeout is for each of a handshake's two halves, so no connection but a link stays for longestHandshake.
	handshakeTimeout = 3 * time.Second
	longestHandshake = 2*handshakeTimeout + time.Second
	// Beyond manyArrivals within that time, an address may have arrivalsEach. That leaves places over if f members take theirs.
	manyArrivals, arrivalsEach = 64, 3
	// hostsEach allows for a peer's name to have an address of each kind.
	hostsEach = 2
)

// arrivals is safe for concurrent use.
type arrivals struct {
	dialled sync.Map // the addresses that this node is dialling; CometBFT asks about those connections too

	mu     sync.Mutex
	recent []arrival           // which were admitted, and may still be in their handshakes
	hosts  map[p2p.ID][]string // the last few at which each peer was dialled
}

type arrival struct {
	host string
	at   time.Time
}

// dialling notes that this node dials a peer at an address, until done is called.
func (a *arrivals) dialling(peer p2p.ID, address string) (done func()) {
	host, _, _ := net.SplitHostPort(address) // it is that of a TCP connection
	a.mu.Lock()
	defer a.mu.Unlock()
	if hosts := a.hosts[peer]; !slices.Contains(hosts, host) {
		lists.Put(&a.hosts, peer, append(hosts[max(len(hosts)+1-hostsEach, 0):], host))
	}
	a.dialled.Store(address, true)
	return func() { a.dialled.Delete(address) }
}

// placesFor returns how many recent arrivals shut a host out. Some are kept for the peers' own hosts, and for their links.
func (a *arrivals) placesFor(host string) int {
	kept := 0
	for _, hosts := range a.hosts {
		if slices.Contains(hosts, host) {
			return maxIncoming
		}
		kept += len(hosts)*arrivalsEach + 1
	}
	return maxIncoming - min(kept, maxIncoming/2)
}

// admit reports whether a new connection, whose other end has this address, may go on to its handshake.
func (a *arrivals) admit(address string) bool {
	host, _, _ := net.SplitHostPort(address) // it is that of a TCP connection
	// This machine's own address tells no caller from another: all the members of a lab have it, and so do all behind a local proxy.
	if _, own := a.dialled.Load(address); own || host == "127.0.0.1" || host == "::1" {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.recent = slices.DeleteFunc(a.recent, func(r arrival) bool { return time.Since(r.at) > longestHandshake })
	same := lists.Count(a.recent, func(r arrival) bool { return r.host == host })
	if len(a.recent) >= a.placesFor(host) || (len(a.recent) >= manyArrivals && same >= arrivalsEach) {
		return false
	}
	a.recent = append(a.recent, arrival{host, time.Now()})
	return true
}
