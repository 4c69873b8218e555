package e2e

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/relay"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

type weighedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c weighedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// behind returns the ways to the members over one line of so many Mbit/s.
func (c *cluster) behind(mbit float64) link.Routes {
	routes, line := link.Routes{API: map[string]string{}}, relay.Path{From: relay.NewDuplex(mbit)}
	for _, m := range c.Trust.Genesis.Members {
		address, err := relay.Open(c.ctx, "127.0.0.1:0", relay.Way{Target: m.ApiAddress, Path: line})
		ok(c.t, err)
		routes.API[m.Name] = address
	}
	return routes
}

func TestDoctorWarnsOfANarrowLine(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	routes := c.behind(5)
	finding := doctor.Line(c.ctx, doctor.Survey(c.ctx, c.Trust, routes), routes, nil, doctor.HospitalLine)
	t.Log(finding.Detail)
	if finding.Verdict != doctor.Warn || !strings.Contains(finding.Detail, "are advised") {
		t.Fail()
	}
	member := c.doors(nil)[0].link
	if member.Probe(c.ctx, link.MaxProbeBytes+1, 0) == nil || member.Probe(c.ctx, 0, link.MaxProbeBytes+1) == nil {
		t.Error("a member took a probe that is too long")
	}
}

// Its line takes as long over this receipt as 8 Mbit/s does over one of 40 hospitals.
func TestATeamOnANarrowLineGetsItsReceiptAboutOnce(t *testing.T) {
	const seconds = 2
	k := newTask("sepsis", 15).withDefaults()
	c := start(t, setup{tasks: []*task{k}})
	published := c.submit(k.linear(1))
	size := float64(len(c.score(published).Data))
	for name, submit := range map[string]func() submission{
		"a published score": func() submission { return published },
		"a new one":         func() submission { return c.submit(k.linear(2)) },
	} {
		var received atomic.Int64
		routes := c.behind(size * 8 / 1e6 / seconds)
		routes.Dial = func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			return weighedConn{conn, &received}, err
		}
		team, err := client.New(c.Trust, nil, routes)
		ok(t, err)
		_, err = team.Wait(c.ctx, submit().id, nil)
		ok(t, err)
		team.Close()
		copies := float64(received.Load()) / size
		t.Logf("%s took %.2f times its receipt of %.0f bytes", name, copies, size)
		if copies > 1.3 {
			t.Fail()
		}
	}
}
