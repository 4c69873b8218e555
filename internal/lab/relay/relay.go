// Package relay cuts and slows TCP connections in user space, so that a benchmark needs no root.
//
// Give each node an [End], open a relay with [Open] for each way that must be able to fail, and have
// callers dial the relay. A cut is silent, as a pulled cable is: nothing is refused or closed,
// and what was sent meanwhile arrives when it is over, if anyone still listens.
package relay

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// chunksInFlight bounds what one direction holds. Beyond it the sender blocks, as on a full window.
	chunksInFlight = 1024
)

// An End is the state of one node's network. The zero value, and nil, are sound.
type End struct {
	mu     sync.Mutex
	delay  time.Duration
	mended chan struct{} // nil unless it is cut
}

// SetCut stops or resumes all traffic through this end's relays.
func (e *End) SetCut(cut bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if cut && e.mended == nil {
		e.mended = make(chan struct{})
	} else if !cut && e.mended != nil {
		close(e.mended)
		e.mended = nil
	}
}

// SetDelay sets what is added to all that this end sends.
func (e *End) SetDelay(delay time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.delay = delay
}

func (e *End) state() (delay time.Duration, mended <-chan struct{}) {
	if e == nil {
		return 0, nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.delay, e.mended
}

// A Way says where a relay leads, and which ends affect it.
type Way struct {
	Target string
	// Nothing passes while any of Cuts is cut.
	Cuts []*End
	// The delay of Caller is added to what the caller sends, and that of Callee to the answers.
	Caller, Callee *End
}

// Open relays connections from an address until ctx ends. It returns the address that it listens on.
func Open(ctx context.Context, address string, way Way) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if caller, err := listener.Accept(); err == nil {
				go way.join(ctx, caller)
			} else {
				time.Sleep(10 * time.Millisecond) // out of files, which passes
			}
		}
	}()
	return listener.Addr().String(), nil
}

func (w Way) join(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	// A caller that gives up while the way is cut has reached nobody, and leaves nothing behind.
	dialling, giveUp := context.WithCancel(ctx)
	defer giveUp()
	sent := read(ctx, caller, w.Caller, giveUp)
	if !w.awaitClear(dialling) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", w.Target)
	if err != nil {
		return
	}
	defer callee.Close()
	go func() { w.carry(ctx, sent, callee); hangUp() }()
	go func() { w.carry(ctx, read(ctx, callee, w.Callee, func() {}), caller); hangUp() }()
	<-ctx.Done()
}

// A chunk without data is the end of the stream, which is delayed and held like the rest.
type chunk struct {
	data []byte
	due  time.Time
}

func (w Way) carry(ctx context.Context, chunks <-chan chunk, to net.Conn) {
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if !w.awaitClear(ctx) || c.data == nil {
			return
		}
		if _, err := to.Write(c.data); err != nil {
			return
		}
	}
}

// read stamps what comes from a connection with the time at which it is due, and calls ended after the last.
func read(ctx context.Context, from net.Conn, sender *End, ended func()) <-chan chunk {
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer ended()
		defer close(chunks)
		for buffer, more := make([]byte, chunkBytes), true; more; {
			n, _ := from.Read(buffer) // an error comes with no bytes
			delay, _ := sender.state()
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:n]...), time.Now().Add(delay)}:
				more = n > 0
			case <-ctx.Done():
				return
			}
		}
	}()
	return chunks
}

// awaitClear reports whether traffic could pass before ctx ended.
func (w Way) awaitClear(ctx context.Context) bool {
	for _, end := range w.Cuts {
		if _, mended := end.state(); mended != nil {
			select {
			case <-mended:
				return w.awaitClear(ctx)
			case <-ctx.Done():
				return false
			}
		}
	}
	return true
}
