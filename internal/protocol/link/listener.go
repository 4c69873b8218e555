package link

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

const (
	// maxConnections is three for each of a thousand hospitals, and two thousand for clients. Each can keep 100 kB of buffers.
	maxConnections = 5120
	// A handshake costs about half a millisecond, so one address gets at most a tenth of a core,
	// and one network four times that.
	handshakesPerSecond = 200
	handshakeBurst      = 4000
	networkShare        = 4
	// maxHandshakeBytes is ample for ours, of about 3 kB. TLS alone would hold 256 kB for each connection.
	maxHandshakeBytes = 32 << 10

	// These are the bytes that are read in a second from all the connections that share a name in their [Pacing].
	// A group's rate is several parties', so that no one party can use it up.
	partyRate, groupRate = 32 << 20, 96 << 20
	// A read of under smallRead, as of a query, never waits.
	smallRead = 1 << 10
	// firstBytes is how much of a new connection is read at once, which is ample for the headers of its first request.
	firstBytes = 64 << 10
)

// Listen returns a listener for NewServer's server. When it has too many connections, it closes the
// oldest of whoever has the most. A connection counts against its address until Own says whose it is.
func Listen(address string) (net.Listener, error) {
	// The kernel finds a caller that has gone in half a minute, and wakes no process to do so.
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 3}}
	inner, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{
		Listener:  inner,
		pool:      fair.NewPool(maxConnections),
		addresses: fair.NewRates(handshakesPerSecond, handshakeBurst),
		networks:  fair.NewRates(networkShare*handshakesPerSecond, networkShare*handshakeBurst),
		parties:   fair.NewRates(partyRate, partyRate),
		groups:    fair.NewRates(groupRate, groupRate),
		frames:    fair.NewRates(frameRate, frameBurst),
	}, nil
}

type listener struct {
	net.Listener
	pool                *fair.Pool
	addresses, networks *fair.Rates // of handshakes
	parties, groups     *fair.Rates // of bytes
	frames              *fair.Rates
}

type conn struct {
	net.Conn
	claim *fair.Claim
	from  *listener

	pacing         atomic.Pointer[Pacing]
	established    atomic.Bool
	closed         atomic.Bool
	handshakeBytes int // read so far; TLS lets one goroutine read at a time
	unnamedBytes   int // read since the handshake, and before Pace
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c, remote := &conn{Conn: inner, from: l}, inner.RemoteAddr().String()
		if l.addresses.Take(Origin(remote), 1) == 0 && l.networks.Take(network(remote), 1) == 0 {
			c.claim = l.pool.Claim(Stranger(remote), 1, func() { go inner.Close() })
		}
		if c.claim != nil {
			return c, nil
		}
		inner.Close()
	}
}

func (c *conn) Read(b []byte) (int, error) {
	if c.established.Load() {
		n, err := c.Conn.Read(b)
		if pacing := c.pacingAfter(n); pacing != nil && n >= smallRead {
			// The party's turn comes first, so that its many connections do not all queue for the group's.
			waitFor(c.from.parties, pacing.Party, n)
			waitFor(c.from.groups, pacing.Group, n)
		}
		return n, err
	}
	if c.handshakeBytes >= maxHandshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := c.Conn.Read(b)
	c.handshakeBytes += n
	return n, err
}

// unnamed is the pacing of the connections that have had no request yet.
var unnamed = Pacing{Party: "unnamed"}

// pacingAfter returns the pacing for a read of n bytes, or nil. HTTP/2 reads on while a request's handler waits
// for a core, so a new connection could take in a whole window before [Pace] is called. Beyond their first
// bytes, all such connections therefore share one rate.
func (c *conn) pacingAfter(n int) *Pacing {
	if pacing := c.pacing.Load(); pacing != nil {
		return pacing
	}
	c.unnamedBytes += n
	if c.unnamedBytes > firstBytes {
		return &unnamed
	}
	return nil
}

func waitFor(rates *fair.Rates, name string, bytes int) {
	if name != "" {
		time.Sleep(rates.Reserve(name, bytes))
	}
}

func (c *conn) Close() error {
	c.closed.Store(true)
	c.claim.Release()
	return c.Conn.Close()
}

// Origin returns the address to charge for a remote HOST:PORT. It takes an IPv6 site for one address,
// since anyone can have a whole one.
func Origin(remote string) string { return prefix(remote, 32, 56) }

// network returns the block of addresses that one provider would hand out.
func network(remote string) string { return prefix(remote, 16, 32) }

func prefix(remote string, bitsOfIPv4, bitsOfIPv6 int) string {
	address, _ := netip.ParseAddrPort(remote)
	ip, bits := address.Addr().Unmap(), bitsOfIPv6
	if ip.Is4() {
		bits = bitsOfIPv4
	}
	block, _ := ip.Prefix(bits) // it is the zero prefix for an address that is not IP
	return block.String()
}

// Strangers is the group of all callers whom the ledger does not know.
const Strangers = "strangers"

// Stranger returns whom to charge for an unknown caller at a remote HOST:PORT. Keys cost nothing to make,
// so that is its address, within its network.
func Stranger(remote string) fair.Owner {
	return fair.Owner{Strangers, network(remote), Origin(remote)}
}

type connKey struct{}

func ownConn(c net.Conn) *conn {
	if secure, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = secure.NetConn()
	}
	own, _ := c.(*conn)
	return own
}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, ownConn(c))
}

func connChanged(c net.Conn, state http.ConnState) {
	if own := ownConn(c); own != nil && state != http.StateNew {
		own.established.Store(true)
	}
}

// Own charges the connection of a request to its owner from now on.
func Own(ctx context.Context, owner fair.Owner) {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		c.claim.Transfer(owner)
	}
}

// Pacing names the connections with which one shares its rates of reading. An empty name sets no limit.
type Pacing struct{ Party, Group string }

// Pace limits how fast the connection of a request is read from now on. A connection takes in a body whether or
// not it is wanted, so a caller with many could otherwise fill the memory with refused ones.
func Pace(ctx context.Context, pacing Pacing) {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		c.pacing.Store(&pacing)
	}
}

// HangUp closes the connection of a request, and so ends every request on it.
func HangUp(ctx context.Context) {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		c.Close()
	}
}
