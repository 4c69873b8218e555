package relay

import (
	"sync"
	"syscall"
	"time"
)

const (
	// turn is how long one connection has a line before the next gets it. Shorter turns share it more finely, and cost more CPU.
	turn = 10 * time.Millisecond
	// segmentBytes is Ethernet's, and windowBytes what a relay's socket holds of a sender that outruns its line.
	segmentBytes, windowBytes = 1460, 64 << 10
)

// A Line is one direction of a party's connection to the network. All the links on it share its rate, in turns. Nil has no limit.
type Line struct {
	bytesPerSecond float64

	mu   sync.Mutex
	free time.Time // when all that has been booked will have passed
}

// Duplex is both directions of a party's connection. The zero value has no limit.
type Duplex struct{ Up, Down *Line }

// NewDuplex returns a connection of so many Mbit/s each way, or with no limit for 0.
func NewDuplex(mbit float64) Duplex {
	if mbit == 0 {
		return Duplex{}
	}
	return Duplex{&Line{bytesPerSecond: mbit * 1e6 / 8}, &Line{bytesPerSecond: mbit * 1e6 / 8}}
}

// book returns when so many bytes, which are ready now, will have passed.
func (l *Line) book(now time.Time, bytes int) time.Time {
	if l == nil {
		return now
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, now).Add(time.Duration(float64(bytes) * float64(time.Second) / l.bytesPerSecond))
	return l.free
}

func (l *Line) bytesInATurn() int {
	if l == nil {
		return chunkBytes
	}
	return min(max(int(l.bytesPerSecond*turn.Seconds()), segmentBytes), windowBytes)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// A Path is what the network between a caller and a callee is like while nothing fails. The zero value is no obstacle.
type Path struct {
	RoundTrip time.Duration
	From, To  Duplex
}

// A direction is one half of a way.
type direction struct {
	sender   *End
	delay    time.Duration
	up, down *Line // the sender's and the receiver's
}

// book returns when so many bytes, which are ready now, will have passed both lines.
func (d direction) book(now time.Time, bytes int) time.Time {
	return later(d.up.book(now, bytes), d.down.book(now, bytes))
}

// control makes a sender feel a full line. With loopback's segments of 64 KiB the kernel would take megabytes from it at once,
// and a ping would wait behind those for many seconds longer than on a real line.
func (p Path) control(_, _ string, socket syscall.RawConn) error {
	if p.From == (Duplex{}) && p.To == (Duplex{}) {
		return nil
	}
	return socket.Control(func(fd uintptr) {
		// If either is refused, the rate still holds.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes)
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, windowBytes)
	})
}
