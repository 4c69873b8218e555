package link

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

// In HTTP/2 a frame of 14 bytes starts a call, with a goroutine of its own, and one of 17 queues an answer to a ping. Both
// happen before any handler can charge for them, and faster than handlers run. No rate of bytes that lets a model through
// can bound that, so frames have a rate of their own.
const (
	// frameRate is for all the connections that share a name in their [Pacing]. It allows 10,000 calls a second.
	frameRate, frameBurst = 50_000, 10_000
	// One team among a challenge's, or one address among the strangers', gets one of so many parts of that.
	partsOfFrames = 2
	// A frame of data, or one that makes room for some, counts as one, and any other as costlyFrame.
	costlyFrame = 5
	// A new connection's first call does not wait for that rate, if no more than so many frames come before it.
	firstFrames = 6

	frameHeaderBytes = 9
)

// paceFrames has a server read its HTTP/2 connections at that rate.
func paceFrames(server *http.Server) {
	h2 := new(http2.Server) // it takes its settings from server
	if err := http2.ConfigureServer(server, h2); err != nil {
		panic(err) // it refuses only ciphers that we do not set
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(server *http.Server, secure *tls.Conn, handler http.Handler) {
		options := &http2.ServeConnOpts{BaseConfig: server, Handler: handler}
		// This is how net/http hands over a connection's context.
		if base, ok := handler.(interface{ BaseContext() context.Context }); ok {
			options.Context = base.BaseContext()
		}
		own := ownConn(secure)
		own.shrink()
		h2.ServeConn(&framedConn{Conn: secure, own: own, left: len(http2.ClientPreface), free: firstFrames}, options)
	}
}

// A framedConn follows the frames that are read from it, and waits for the turn of each. One goroutine reads.
type framedConn struct {
	*tls.Conn
	own *conn // nil if the listener is not ours

	header []byte // as much of the next one as has been read
	left   int    // bytes before that header
	free   int    // frames that need no turn
}

// Read never goes past the end of a header, so no frame is acted on before its turn.
func (c *framedConn) Read(p []byte) (int, error) {
	if c.own != nil && c.own.closed.Load() {
		return 0, net.ErrClosed // TLS may still hold a thousand calls, and none would end before the last was read
	}
	if c.left > 0 {
		n, err := c.read(p[:min(len(p), c.left)])
		c.left -= n
		return n, err
	}
	n, err := c.read(p[:min(len(p), frameHeaderBytes-len(c.header))])
	c.header = append(c.header, p[:n]...)
	if h := c.header; len(h) == frameHeaderBytes {
		c.header, c.left = h[:0], int(h[0])<<16|int(h[1])<<8|int(h[2])
		c.await(http2.FrameType(h[3]))
	}
	return n, err
}

func (c *framedConn) read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.own.used()
	}
	return n, err
}

func (c *framedConn) await(kind http2.FrameType) {
	if c.own == nil {
		return
	}
	if c.free > 0 {
		c.free--
		if kind == http2.FrameHeaders {
			c.free = 0
		}
		return
	}
	cost := costlyFrame
	if kind == http2.FrameData || kind == http2.FrameWindowUpdate {
		cost = 1
	}
	for wait := range c.own.turnsOfFrame(cost) {
		time.Sleep(wait)
	}
}
