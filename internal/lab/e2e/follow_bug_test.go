package e2e

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// noNews keeps a hospital's stream of duties open, and never says anything on it.
type noNews struct {
	wireconnect.UnimplementedHospitalServiceHandler
}

func (noNews) Duties(ctx context.Context, _ *wire.Empty, stream *connect.ServerStream[wire.Assignment]) error {
	for stream.Send(new(wire.Assignment)) == nil && wait.For(ctx, 3*time.Second) {
	}
	return nil
}

// Thirteen members tolerate four liars.
func TestFourLiarsOfThirteenCannotKeepAHospitalFromItsWork(t *testing.T) {
	if bugtest.StillOpen(t, "S13") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 13, tasks: []*task{k}})
	victim := c.Hospitals[0]
	victim.Stop()
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewHospitalServiceHandler(noNews{}))
	// A hospital's public key says which members it follows first.
	first := int(binary.BigEndian.Uint16(c.keyOf(victim).Public()))
	for i := range 4 {
		c.serveAs((first+i)%len(c.Members), mux)
	}
	c.restart(victim)
	s := c.submit(k.linear(0))
	ctx, cancel := context.WithTimeout(c.ctx, 90*time.Second)
	defer cancel()
	if _, err := c.Client.WaitPublished(ctx, s.id, nil); err != nil {
		status, err := c.Client.Status(c.ctx, s.id)
		ok(t, err)
		record, absent := c.presence(k, 0)
		t.Errorf("after 90 s the score waits for %s; %s owes %v, and absent is %t", status.WaitsFor, victim.Name, record.Duties[0].Owed, absent)
	}
}

// After a disaster, one member passes reads on without saying what their caller has seen.
func TestOneMemberCannotHideAFork(t *testing.T) {
	if bugtest.StillOpen(t, "W9") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 7, tasks: []*task{k}, mayStop: true})
	backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	lost := c.submit(k.linear(0))
	c.scoreOver(5, lost)
	seen := c.Client.Seen()

	each(c.nodes(), (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
		ok(t, os.Rename(backupOf(n), n.Data()))
	}
	c.restart(c.Members...)
	for seed, newcomer := 1, c.newClient(); newcomer.Height() <= seen.Height+5; seed++ {
		_, err := newcomer.Submit(c.ctx, c.Teams[seed%len(c.Teams)].Key, "sepsis", k.linear(seed).file, "")
		ok(t, err)
	}
	honest, err := link.Dial(nil, c.Trust.Genesis.Members[1], link.Routes{})
	ok(t, err)
	target, _ := url.Parse(honest.URL)
	c.serveAs(0, &httputil.ReverseProxy{Transport: honest.Transport, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Header.Del("Tallyboard-Seen")
	}})

	const tries = 40
	hidden, forGood := 0, 0
	for range tries {
		team := c.newClient()
		team.Remember(seen)
		if _, err := team.Leaderboard(c.ctx, "sepsis"); wire.ReasonOf(err) == wire.Reason_REASON_FORK {
			continue
		}
		hidden++
		later := c.newClient()
		later.Remember(team.Seen())
		if _, err := later.Status(c.ctx, lost.id); wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
			forGood++
		}
	}
	if hidden > 0 {
		t.Errorf("%d of %d clients that had seen the lost score took the forked board, and %d of those were then told by honest members only that it does not exist", hidden, tries, forGood)
	}
}
