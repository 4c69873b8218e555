package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

const (
	// Each connection can keep 100 kB of buffers, and a hostile one more. Those of members and hospitals have a pool
	// of their own, with three for each of a thousand hospitals, so that no flood from visitors closes one.
	maxVisitors, maxKept = 2048, 4096
	// A visitor's connection is charged for the most that it can hold. Most of that is the parsed headers of
	// HTTP/1, which it may speak until its handshake has chosen HTTP/2.
	connBytes, http2ConnBytes = 288 << 10, 160 << 10
	// visitorsBytes has room for all visitors on HTTP/2, and for a quarter of them in their handshakes. It stays well below the capacity, since
	// the collector takes an evicted connection for live until its next round, and a flood replaces them all within a few of those.
	visitorsBytes = maxVisitors * (3*http2ConnBytes + connBytes) / 4
	// maxKeptByOne is for one member or hospital. It needs a link and a stream, and nothing can evict those: see sparedConnBytes and [fair.MostSpared].
	// Its further connections are charged to the capacity, as a visitor's are.
	maxKeptByOne    = 128
	sparedConnBytes = 2 * http2ConnBytes
	// maxStreamHeaders is for the request that opens a stream, which is held for as long as that lasts.
	maxStreamHeaders = 32
	// A handshake costs about half a millisecond, so one address gets at most a tenth of a core,
	// and one network four times that.
	handshakesPerSecond = 200
	handshakeBurst      = 4000
	networkShare        = 4
	// maxUnusedBytes bounds what is read from a connection while nothing comes of it, which is ample for a handshake or a
	// record. TLS alone would hold 256 kB for each connection, even after its handshake.
	maxUnusedBytes = 32 << 10
	// maxHelloBytes is for the hellos of TLS, which can take twelve times their size once parsed. Ours has under 2 kB.
	// It holds until the server has written more than a request for another hello.
	maxHelloBytes, retryRequestBytes = 8 << 10, 128
	// maxIntroductionBytes is for the caller's certificate. TLS parses one before we see it, which can take a hundred times its size.
	maxIntroductionBytes = 2 * maxCertificateBytes
	// handshakeRecord is the first byte of TLS.
	handshakeRecord = 22
	// MaxHeaderBytes is for a request's headers, which can take twenty times their size. HTTP/1 allows 4 KiB more.
	MaxHeaderBytes = 2 << 10

	// These are the bytes that are read in a second from all the connections that share a name in their [Pacing].
	// A group's rate is several parties', so that no one party can use it up.
	partyRate, groupRate = 32 << 20, 96 << 20
	// groupsInAClass is how many groups' rates, of bytes and of frames, all the groups of a class have together.
	groupsInAClass = 2
	// A read of under smallRead, as of a query, never waits.
	smallRead = 1 << 10
	// firstBytes is how much of a new connection is read at once, which is ample for the headers of its first request.
	firstBytes = 64 << 10
)

// Listen returns a listener for NewServer's server. When it has too many connections, it closes the
// oldest of whoever has the most. A connection counts against its address until Own says whose it is.
func Listen(address string) (net.Listener, error) { return ListenFor(address, maxVisitors) }

// ListenFor is [Listen] with room for so many visitors. Its server needs [ConnChanged].
func ListenFor(address string, visitors int) (net.Listener, error) {
	// The kernel finds a caller that has gone in half a minute, and wakes no process to do so.
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 3}}
	inner, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{
		Listener:     inner,
		visitors:     fair.NewPool(visitors),
		memory:       fair.Memory.Pool(min(visitors*connBytes, visitorsBytes)),
		kept:         fair.NewPool(maxKept),
		keptMemory:   fair.Memory.CrowdedPool(maxKept*http2ConnBytes, sparedConnBytes, 0),
		memberMemory: fair.Memory.CrowdedPool(maxKept*http2ConnBytes, sparedConnBytes, 0),
		addresses:    fair.NewRates(handshakesPerSecond, handshakeBurst),
		networks:     fair.NewRates(networkShare*handshakesPerSecond, networkShare*handshakeBurst),
		parties:      fair.NewRates(partyRate, partyRate),
		groups:       fair.NewRates(groupRate, groupRate),
		classes:      fair.NewRates(groupsInAClass*groupRate, groupsInAClass*groupRate),

		frames:      fair.NewRates(frameRate, frameBurst),
		partyFrames: fair.NewRates(frameRate/partsOfFrames, frameBurst/partsOfFrames),
		classFrames: fair.NewRates(groupsInAClass*frameRate, groupsInAClass*frameBurst),
	}, nil
}

type listener struct {
	net.Listener
	visitors, kept      *fair.Pool
	memory, keptMemory  *fair.Pool  // of the same connections
	memberMemory        *fair.Pool  // apart from keptMemory, so that no number of hospitals leaves a member unspared
	addresses, networks *fair.Rates // of handshakes

	parties, groups, classes         *fair.Rates // of bytes
	partyFrames, frames, classFrames *fair.Rates
	lines                            fair.Lines[place]
}

type conn struct {
	net.Conn
	from   *listener
	origin string

	mu     sync.Mutex
	pool   *fair.Pool
	claim  *fair.Claim
	memory *fair.Claim
	bytes  int // that it is charged

	pacing      atomic.Pointer[Pacing]
	established atomic.Bool
	closed      atomic.Bool
	unused      atomic.Int64 // bytes read since something last came of them
	written     atomic.Int64
	accepted    time.Time
	lastRead    atomic.Int64           // a time.Duration since accepted
	reading     atomic.Bool            // it is waiting for bytes from the network
	onRead      atomic.Pointer[func()] // is called whenever some have come, unless it is nil

	// One goroutine reads at a time.
	begun, isTLS bool
	introducing  bool // from its hello until its certificate has been read
	helloBytes   int64
	unnamedBytes int // read since the handshake, and before Pace
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		limitUnsent(inner)
		remote := inner.RemoteAddr().String()
		c := &conn{Conn: inner, from: l, origin: Origin(remote), pool: l.visitors, bytes: connBytes, accepted: time.Now()}
		if l.addresses.Take(c.origin, 1) == 0 && l.networks.Take(network(remote), 1) == 0 {
			c.claim = c.pool.Claim(Stranger(remote), 1, c.evict)
		}
		if c.claim != nil {
			c.memory = l.memory.Claim(Stranger(remote), connBytes, c.evict)
			if c.memory != nil {
				return c, nil
			}
			c.claim.Release()
		}
		inner.Close()
	}
}

// shrink says that the connection will parse no more headers of HTTP/1. It does nothing for nil.
func (c *conn) shrink() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.memory.Grow(http2ConnBytes - c.bytes)
		c.bytes = http2ConnBytes
	}
}

func (c *conn) evict() {
	c.closed.Store(true)
	go c.Conn.Close()
}

func (c *conn) Read(b []byte) (int, error) {
	most := int64(maxUnusedBytes)
	if !c.begun || (c.isTLS && c.written.Load() <= retryRequestBytes) {
		most = maxHelloBytes
	}
	if c.introducing && most == maxUnusedBytes {
		most = c.helloBytes + maxIntroductionBytes
	}
	room := most - c.unused.Load()
	if room <= 0 {
		return 0, errors.New("the handshake, or a request's head, is too long")
	}
	c.reading.Store(true)
	n, err := c.Conn.Read(b[:min(int64(len(b)), room)])
	c.reading.Store(false)
	c.unused.Add(int64(n))
	if n > 0 {
		c.lastRead.Store(int64(time.Since(c.accepted)))
		if onRead := c.onRead.Load(); onRead != nil {
			(*onRead)()
		}
	}
	if c.written.Load() <= retryRequestBytes {
		c.helloBytes += int64(n)
	}
	if n > 0 && !c.begun {
		c.begun, c.isTLS = true, b[0] == handshakeRecord
	}
	if !c.established.Load() {
		return n, err
	}
	if pacing := c.pacingAfter(n); pacing != nil && n >= smallRead {
		c.awaitBytes(pacing, n)
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

// boundCertificates holds the connections of a server to maxIntroductionBytes.
func boundCertificates(config *tls.Config) {
	base := config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := ownConn(hello.Conn)
		if own == nil {
			return nil, nil
		}
		own.introducing = true
		its := base.Clone()
		its.VerifyConnection = func(tls.ConnectionState) error {
			own.introducing = false
			return nil
		}
		return its, nil
	}
}

// used says that what has been read so far has passed through TLS. It does nothing for nil.
func (c *conn) used() {
	if c != nil {
		c.unused.Store(0)
	}
}

// A usingReader is a body of HTTP/1, or a stream. It calls [conn.used] for each piece.
type usingReader struct {
	io.ReadCloser
	own *conn
}

func (r usingReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p[:min(len(p), maxUnusedBytes/4)]) // a body in chunks fills all of p before it returns
	if n > 0 {
		r.own.used()
	}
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

func (c *conn) Close() error {
	c.closed.Store(true)
	c.mu.Lock()
	c.claim.Release()
	c.memory.Release()
	c.mu.Unlock()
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

// ConnChanged is the ConnState of a server on one of our listeners.
func ConnChanged(c net.Conn, state http.ConnState) {
	if own := ownConn(c); own != nil && state != http.StateNew {
		own.established.Store(true)
		own.used()
	}
}

// Own charges the connection of a request to its owner from now on.
func Own(ctx context.Context, owner fair.Owner) {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		c.charge(c.from.visitors, owner)
	}
}

// MemberClass is the widest group of a member's [fair.Owner].
const MemberClass = "members"

// Keep is [Own] for a member or a hospital, on a request that [MayKeep] allows.
// It closes a connection that is one too many for its owner.
func Keep(ctx context.Context, owner fair.Owner) {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		c.charge(c.from.kept, owner)
	}
}

func (c *conn) charge(pool *fair.Pool, owner fair.Owner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	memoryPool, payer := c.from.memory, owner
	if pool == c.from.kept {
		memoryPool, payer = c.from.keptMemory, fair.Owner{strings.Join(owner, "/")} // it is spared as a party, and not as a class
		if owner[0] == MemberClass {
			memoryPool = c.from.memberMemory
		}
		c.bytes = http2ConnBytes
	}
	if pool == c.pool || c.closed.Load() {
		c.claim.Transfer(owner)
		c.memory.Transfer(payer)
		return
	}
	c.claim.Release()
	c.memory.Release()
	if pool != c.from.kept || pool.Held(owner) < maxKeptByOne {
		if memory := memoryPool.Claim(payer, c.bytes, c.evict); memory != nil {
			if claim := pool.Claim(owner, 1, c.evict); claim != nil {
				c.pool, c.claim, c.memory = pool, claim, memory
				return
			}
			memory.Release()
		}
	}
	c.evict()
}

// Pacing names the connections with which one shares its rates of reading. An empty name sets no limit.
type Pacing struct{ Party, Group, Class string }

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
