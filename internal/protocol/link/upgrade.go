package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	streamProtocol = "tallyboard-stream"
	// MaxAnswerBytes bounds each message that a member sends on a stream, unless the caller sets another limit.
	MaxAnswerBytes = 1 << 20
)

// Open starts a stream to the member, which lasts until it is closed or ctx ends.
// If the member turns the caller away, the error is like that of a call.
func (l *Link) Open(ctx context.Context, procedure string) (*Stream, error) {
	opening, cancel := context.WithTimeout(ctx, 3*dialTimeout)
	defer cancel()
	s, err := l.upgrade(opening, procedure)
	if err != nil {
		return nil, err
	}
	// The member's first message says whether it takes the stream.
	verdict, stop := new(wire.Failure), context.AfterFunc(opening, func() { s.Close() })
	err = s.Receive(verdict)
	stop()
	if err == nil {
		err = ErrorOf(verdict)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	go func() {
		stop := context.AfterFunc(ctx, func() { s.Close() })
		defer stop()
		s.watch(l.quiet)
	}()
	return s, nil
}

// upgrade takes the same route as the link's calls.
func (l *Link) upgrade(ctx context.Context, procedure string) (*Stream, error) {
	var (
		cork = new(corked)
		conn net.Conn
	)
	transport := &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			cork.Conn, err = l.dial(ctx, network, address)
			if err == nil {
				resetOnClose(cork.Conn)
			}
			return cork, err
		},
		Proxy:                  l.proxy,
		TLSClientConfig:        l.streamTLS,
		TLSHandshakeTimeout:    dialTimeout,
		MaxResponseHeaderBytes: maxErrorBytes,
	}
	defer transport.CloseIdleConnections()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.URL+procedure, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", streamProtocol)
	var sender http.RoundTripper = transport
	if l.seen != nil {
		sender = telling{transport, l.seen}
	}
	response, err := sender.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		response.Body.Close()
		return nil, fmt.Errorf("the member would not start a stream (HTTP status %d); try again", response.StatusCode)
	}
	s := newStream(procedure, conn, bufio.NewReader(response.Body), MaxAnswerBytes)
	s.cork = cork
	return s, nil
}

// asksForStream is false of a request with many headers, since a stream holds those for as long as it lasts.
func asksForStream(r *http.Request) bool {
	headers := 0
	for _, values := range r.Header {
		headers += len(values)
	}
	return r.Header.Get("Upgrade") == streamProtocol && r.ProtoMajor == 1 && headers <= maxStreamHeaders
}

// MayKeep reports whether a request's connection is a link or a stream. Any other can go on to hold the long headers of HTTP/1,
// and is for [Own] whoever made it.
func MayKeep(r *http.Request) bool {
	return r.ProtoMajor == 2 || (asksForStream(r) && (r.URL.Path == RequestsStream || r.URL.Path == GossipStream || r.URL.Path == FragmentsStream))
}

// Accept takes over the connection of a request from [Link.Open], for messages of up to limit bytes.
// If refusal is not nil, it sends the caller that instead, and returns it.
func Accept(w http.ResponseWriter, r *http.Request, limit int, refusal error) (*Stream, error) {
	if !asksForStream(r) {
		http.Error(w, "this path serves a stream; upgrade to "+streamProtocol+" over HTTP/1.1", http.StatusUpgradeRequired)
		return nil, errors.New("the request is not for a stream")
	}
	w.Header().Set("Connection", "Upgrade")
	w.Header().Set("Upgrade", streamProtocol)
	w.WriteHeader(http.StatusSwitchingProtocols)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	// A caller sends nothing before the verdict, so the server's own reader holds nothing of the stream.
	buffered.Reader.Reset(usingReader{conn, ownConn(conn)})
	s, verdict := newStream(r.URL.Path, conn, buffered.Reader, limit), new(wire.Failure)
	if refusal != nil {
		verdict = FailureOf(refusal)
	}
	if err := errors.Join(refusal, s.Send(verdict)); err != nil {
		s.Close()
		return nil, err
	}
	if own := ownConn(conn); own != nil && s.procedure == RequestsStream {
		s.reassure(own)
	}
	return s, nil
}

// resetOnClose has the kernel drop what it has not sent when a connection is closed.
func resetOnClose(conn net.Conn) {
	if tcp := tcpBeneath(conn); tcp != nil {
		_ = tcp.SetLinger(0) // it fails only if the connection has
	}
}

// tcpBeneath returns the socket of a connection, or nil. A wrapper must have a method NetConn.
func tcpBeneath(conn net.Conn) *net.TCPConn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return tcpBeneath(wrapper.NetConn())
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp
}

func beneathTLS(conn net.Conn) net.Conn {
	switch outer := conn.(type) {
	case *tls.Conn:
		return beneathTLS(outer.NetConn())
	case *corked:
		return beneathTLS(outer.Conn) // there is more TLS on the way to an https proxy
	}
	return conn
}

// corked is a connection that can hold writes back, and then pass them on as one.
type corked struct {
	net.Conn

	mu      sync.Mutex
	holders int
	held    *bytes.Buffer // nil unless there are holders
}

var corks = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *corked) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders == 0 {
		c.held = corks.Get().(*bytes.Buffer)
	}
	c.holders++
}

// release writes what was held back, if the caller is the last holder. It closes a connection
// that takes no bytes for as long as a ping may go unanswered.
func (c *corked) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders--
	if c.holders > 0 {
		return nil
	}
	defer func() {
		c.held.Reset()
		corks.Put(c.held)
		c.held = nil
	}()
	for c.held.Len() > 0 {
		_ = c.SetWriteDeadline(time.Now().Add(pingAfter + pingTimeout)) // it fails only if the write will
		piece := c.held.Bytes()
		if _, proxied := c.Conn.(*tls.Conn); proxied {
			piece = piece[:min(len(piece), 16<<10)] // TLS cannot go on after a deadline, however much it had written
		}
		n, err := c.Conn.Write(piece)
		c.held.Next(n)
		if err != nil && (n == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			c.Close()
			return err
		}
	}
	return nil
}

func (c *corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil {
		return c.held.Write(b)
	}
	return c.Conn.Write(b)
}
