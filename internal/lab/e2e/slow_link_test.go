package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// narrowed returns an address that leads to another. What goes there, and what comes back, passes some limiters, as on sites' links.
func (c *cluster) narrowed(address string, there, back []*rate.Limiter, carried *atomic.Int64) string {
	own, err := c.ClaimAddress()
	ok(c.t, err)
	listener, err := net.Listen("tcp", own)
	ok(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn, limiters []*rate.Limiter) {
		defer to.Close()
		_ = from.(*net.TCPConn).SetReadBuffer(64 << 10)
		for piece := make([]byte, 16<<10); ; {
			n, err := from.Read(piece)
			for _, limiter := range limiters {
				err = errors.Join(err, limiter.WaitN(c.ctx, n))
			}
			carried.Add(int64(n))
			if _, writeErr := to.Write(piece[:n]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			go carry(far, near, there)
			go carry(near, far, back)
		}
	}()
	return own
}

// The model is within the default limit, and would cross the link in 2.5 s.
func TestAWipedMemberOnAnOrdinaryLinkGetsALargeModelBack(t *testing.T) {
	if bugtest.StillOpen(t, "L13") {
		return
	}
	const megabits, size, allowed = 50, 15 << 20, 90 * time.Second
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 12, tasks: []*task{k}})
	large := padded(k.linear(0), size)
	c.scoreOver(5, c.submit(large))
	name := filepath.Join("models", fmt.Sprintf("%x", wire.Hash(large.file)))
	for _, n := range c.Members {
		c.await(func() error { _, err := os.Stat(filepath.Join(n.Data(), name)); return err })
	}

	victim, downlink, carried := c.Members[11], rate.NewLimiter(megabits*1e6/8, 64<<10), new(atomic.Int64)
	cfg, err := member.ReadConfig(victim.Config())
	ok(t, err)
	cfg.Routes.API = map[string]string{}
	for _, card := range c.Trust.Genesis.Members[:11] {
		cfg.Routes.API[card.Name] = c.narrowed(card.ApiAddress, nil, []*rate.Limiter{downlink}, carried)
	}
	ok(t, cfg.Write(victim.Config()))
	c.wipe(victim)
	for began := time.Now(); time.Since(began) < allowed; time.Sleep(time.Second) {
		if _, err := os.Stat(filepath.Join(victim.Data(), name)); err == nil {
			t.Logf("it had the model after %v and %d MiB", time.Since(began).Round(time.Second), carried.Load()>>20)
			return
		}
	}
	t.Errorf("after %v at %d Mbit/s the member has taken in %d MiB, and still lacks a model of %d MiB that 11 peers hold; it votes without it: %t",
		allowed, megabits, carried.Load()>>20, size>>20, timesInLog(victim, "going on without them") > 0)
}
