package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// loseShares has the decryption shares that one member sends another get lost, from its next start.
// The result mends that, from its start after that.
func (c *cluster) loseShares(from, to int) (mend func()) {
	card := c.Trust.Genesis.Members[to]
	onward, err := link.Dial(c.keyOf(c.Members[from]), card, link.Routes{})
	ok(c.t, err)
	mux := http.NewServeMux()
	mux.HandleFunc(link.GossipStream, func(w http.ResponseWriter, r *http.Request) {
		out, err := onward.Open(c.ctx, link.GossipStream)
		if err != nil {
			return
		}
		defer out.Close()
		go func() { _, _ = out.Next() }()
		in, err := link.Accept(w, r, link.MaxRequest, nil)
		if err != nil {
			return
		}
		defer in.Close()
		for batch := new(wire.GossipMessages); err == nil && in.Receive(batch) == nil; {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.GossipMessage) bool { return m.GetShare() != nil })
			err = out.Send(batch)
		}
	})
	address, err := c.ClaimAddress()
	ok(c.t, err)
	socket, err := net.Listen("tcp", address)
	ok(c.t, err)
	server := link.NewServer(c.keyOf(c.Members[to]), mux, slog.New(slog.DiscardHandler))
	go server.ServeTLS(socket, "", "")
	c.t.Cleanup(func() { server.Close() })
	route := func(routes map[string]string) {
		cfg, err := member.ReadConfig(c.Members[from].Config())
		ok(c.t, err)
		cfg.Routes.API = routes
		ok(c.t, cfg.Write(c.Members[from].Config()))
	}
	route(map[string]string{card.Name: address})
	return func() { route(nil) }
}

// One member of four is down, so each of the others is needed. The first one's share is lost on its way to the third.
// The first vouches for the counts, and restarts. From then on nothing is lost.
func TestAScorePublishesThoughAMemberRestartsAfterItHasDecrypted(t *testing.T) {
	if bugtest.StillOpen(t, "S6") {
		return
	}
	for name, k := range map[string]*task{"exact": newTask("sepsis", 5), "with noise": newTask("sepsis", 5).withNoise(3, 20)} {
		t.Run(name, func(t *testing.T) {
			c := start(t, setup{tasks: []*task{k}})
			first, mend := c.Members[0], c.loseShares(0, 2)
			first.Stop()
			c.restart(first)
			c.scoreOver(5, c.submit(k.linear(0)))
			c.Members[3].Kill()

			s := c.submit(k.linear(1))
			c.await(func() error {
				view, err := c.Client.Read(c.ctx, about(s))
				ok(t, err)
				if progress, _ := view.Progress(s.tally); !ledger.HasClaimed(progress, 0) {
					return fmt.Errorf("%s has not decrypted", first.Name)
				}
				return nil
			})
			first.Stop()
			mend()
			c.restart(first)
			c.scoreOver(5, c.submit(k.linear(2))) // so t members are up, and reach each other

			ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
			defer cancel()
			var last *client.Status
			if _, err := c.Client.Wait(ctx, s.id, func(status *client.Status) { last = status }); err != nil {
				t.Errorf("a minute after the next score was published, tally %d is still %s, with %s", s.tally, last.Stage, last.WaitsFor)
			}
		})
	}
}
