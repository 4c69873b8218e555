package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// steadyGap is less than the quiet after which a link is pinged, so the answers to pings are never steady traffic.
const steadyGap = 1500 * time.Millisecond

// longestPause is how long an upload may stand still before another member is asked.
const longestPause = 6 * time.Second

// traffic says when a member was last sending steadily. While it takes in an upload it sends a stream of HTTP/2's window
// updates. Those show progress from end to end, where the bytes that were written may be megabytes ahead, in buffers and proxies.
type traffic struct {
	mu           sync.Mutex
	last, steady time.Time
}

func (t *traffic) heard() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.last) < steadyGap {
		t.steady = now
	}
	t.last = now
}

func (t *traffic) lastSteady() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.steady
}

// watch returns routes whose connections report to t.
func (t *traffic) watch(routes link.Routes) link.Routes {
	own := routes.Dial
	routes.Dial = func(ctx context.Context, dialer *net.Dialer, address string) (conn net.Conn, err error) {
		if own != nil {
			conn, err = own(ctx, dialer, address)
		} else {
			conn, err = dialer.DialContext(ctx, "tcp", address)
		}
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, t}, nil
	}
	return routes
}

type watchedConn struct {
	net.Conn
	traffic *traffic
}

func (c watchedConn) NetConn() net.Conn { return c.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.traffic.heard()
	}
	return n, err
}

// LastProgress returns when a member was last seen to take in an upload, or to send an answer.
func (c *Client) LastProgress() (last time.Time) {
	for _, m := range c.present().members {
		if steady := m.traffic.lastSteady(); steady.After(last) {
			last = steady
		}
	}
	return last
}

// SlowestUpload is how long a model of this size takes on the narrowest link that is allowed for.
// A liar can feign progress, so that is also the longest that progress is waited for.
func SlowestUpload(size int) time.Duration {
	return time.Duration(size/slowestBytesPerMs) * time.Millisecond
}

// forUpload returns how much longer to wait for members that are being sent so many bytes, before another is asked.
// A second copy would only share the caller's link with the first.
func (q *inquiry) forUpload(size int, patience time.Duration) (rest time.Duration) {
	toPassItOn := max(patience, UploadTime(size))
	for m, asked := range q.silent {
		if steady := m.traffic.lastSteady(); steady.After(asked) {
			// On a line that takes long, one lost packet can hold everything up for the length of a router's queue, twice over.
			pause := max(toPassItOn, min(2*steady.Sub(asked), longestPause))
			rest = max(rest, pause+min(time.Until(steady), time.Until(asked)+SlowestUpload(size)))
		}
	}
	return rest
}
