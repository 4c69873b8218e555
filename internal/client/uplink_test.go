package client_test

import (
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type countingConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// The file is no model, and it takes two members to say so. Neither may be sent it twice, nor the other two at all.
func (s *scene) testNarrowUplink(t *testing.T) {
	var sent atomic.Int64
	routes := link.Routes{API: map[string]string{}, Dial: func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		return countingConn{conn, &sent}, err
	}}
	line := relay.Path{From: relay.NewDuplex(16)}
	for _, m := range s.Trust.Genesis.Members {
		routes.API[m.Name] = must(relay.Open(s.ctx, "127.0.0.1:0", relay.Way{Target: m.ApiAddress, Path: line}))
	}
	cl := must(client.New(s.Trust, nil, routes))
	defer cl.Close()
	file := make([]byte, wire.LargeModelBytes)
	rand.Read(file) // so that none of it shrinks
	_, err := cl.Send(s.ctx, s.team, challenge, file, binning.Waived(), "")
	if copies := float64(sent.Load()) / wire.LargeModelBytes; wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL || copies > 2.5 {
		t.Errorf("got %v, after sending %.1f copies", err, copies)
	}
}
