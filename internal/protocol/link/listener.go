package link

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

const (
	// maxConnections is several for each of a thousand hospitals, and as many for clients.
	maxConnections = 8192
	// A handshake costs about half a millisecond, so one address gets at most a tenth of a core.
	handshakesPerSecond = 200
	handshakeBurst      = 4000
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
	return &listener{Listener: inner, pool: fair.NewPool(maxConnections), handshakes: fair.NewRates(handshakesPerSecond, handshakeBurst)}, nil
}

type listener struct {
	net.Listener
	pool       *fair.Pool
	handshakes *fair.Rates
}

type conn struct {
	net.Conn
	origin string
	claim  *fair.Claim
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &conn{Conn: inner, origin: Origin(inner.RemoteAddr().String())}
		if l.handshakes.Take(c.origin, 1) == 0 {
			c.claim = l.pool.Claim(c.origin, 1, func() { go inner.Close() })
		}
		if c.claim != nil {
			return c, nil
		}
		inner.Close()
	}
}

func (c *conn) Close() error {
	c.claim.Release()
	return c.Conn.Close()
}

// Origin returns whom to charge for a remote HOST:PORT. It takes an IPv6 network for one address,
// since anyone can have a whole one.
func Origin(remote string) string {
	address, _ := netip.ParseAddrPort(remote)
	if ip := address.Addr().Unmap(); ip.Is4() {
		return ip.String()
	}
	network, _ := address.Addr().Prefix(56)
	return network.String()
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}

// Own returns whom to charge for a request: the caller's key if it is a known party's, and otherwise
// its address, since keys cost nothing to make. The connection is charged to the same from now on.
func Own(ctx context.Context, known bool) (owner string) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return string(Caller(ctx))
	}
	if owner = c.origin; known {
		owner = string(Caller(ctx))
	}
	c.claim.Transfer(owner)
	return owner
}
