package client_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// scripted answers each read from the ledger that a test picks for it.
type scripted struct {
	wireconnect.UnimplementedPublicServiceHandler
	pick func(*wire.Query) (*lt.Consortium, error)
	turn chan struct{} // since a test's ledger is for one goroutine

	generation checkpoint.Generation
}

func (s scripted) Read(_ context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	c, err := s.pick(request.Query)
	if err != nil {
		return nil, link.Send(err)
	}
	proof := c.StateProof(func(v *ledger.View) { _ = v.Answer(request.Query) })
	if s.generation != nil {
		at := proto.CloneOf(c.At)
		at.Generation = s.generation.ID()
		proof.Certificate = c.Certify(at)
		proof.Certificate.Recoveries = s.generation
	}
	return proof, nil
}

func scriptedClient(t *testing.T, c *lt.Consortium, pick func(*wire.Query) (*lt.Consortium, error)) *client.Client {
	return answeredBy(t, c, nil, scripted{pick: pick, turn: make(chan struct{}, 1)})
}

// answeredBy returns a client for which one handler answers in every member's name.
func answeredBy(t *testing.T, c *lt.Consortium, key *identity.Key, members wireconnect.PublicServiceHandler) *client.Client {
	cl := must(client.New(c.Trust, key, routesTo(t, c, members)))
	t.Cleanup(cl.Close)
	return cl
}

type isWatch struct{}

// watchable answers a watch as it does a read.
type watchable struct {
	wireconnect.PublicServiceHandler
}

func (w watchable) Watch(ctx context.Context, request *wire.ReadRequest, stream *connect.ServerStream[wire.StateProof]) error {
	answer, err := w.Read(context.WithValue(ctx, isWatch{}, true), request)
	if err != nil {
		return err
	}
	return stream.Send(answer)
}

func routesTo(t *testing.T, c *lt.Consortium, members wireconnect.PublicServiceHandler) link.Routes {
	mux, routes := http.NewServeMux(), link.Routes{API: map[string]string{}}
	mux.Handle(wireconnect.NewPublicServiceHandler(watchable{members}))
	for _, id := range c.Everyone() {
		listener, server := must(net.Listen("tcp", "127.0.0.1:0")), link.NewServer(c.Member(id), mux, slog.New(slog.DiscardHandler))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		routes.API[lt.MemberName(id)] = listener.Addr().String()
	}
	return routes
}

// The members tell their height just before a change is ready. The read itself is then answered from the
// handover's own block, as a liar can, while the old members' votes are still needed for the next.
func TestNoLateAnswerShowsAHandoverEarly(t *testing.T) {
	before := lt.New(4)
	change := before.Replacement(3, 4)
	handover := before.Clone()
	handover.Accept(lt.Each(before.Quorum(), func(m uint32) []byte { return handover.Approve(m, lt.ChangeMotion(change)) })...)
	handover.Reshare()
	handover.Accept(lt.Each(before.Quorum(), func(m uint32) []byte { return handover.HandOver(m, change) })...)
	after := handover.Clone()
	after.Block()

	var shown, askedAgain bool
	cl := scriptedClient(t, before, func(query *wire.Query) (*lt.Consortium, error) {
		switch aboutHeight := query.GetConsortium() == nil; {
		case aboutHeight && !shown:
			return before, nil
		case aboutHeight || askedAgain:
			askedAgain = true
			return after, nil
		}
		shown = true
		return handover, nil
	})
	if at := must(cl.Consortium(t.Context())).At(); at.Height == handover.At.Height {
		t.Errorf("roster %d is shown at height %d, and the next block needs a quorum of the old one", at.Roster, at.Height)
	}
}

// Once the members' clocks have been ahead, the ledger's time stands still. Two checkpoints are then close by that
// time, though there was a restore between them. One liar passes on the later one, and the other members would refuse.
func TestTimeThatStandsStillHidesNoFork(t *testing.T) {
	var asked atomic.Bool
	cl := scriptedClient(t, lt.New(4), func(*wire.Query) (*lt.Consortium, error) {
		asked.Store(true)
		return nil, wire.Refuse(wire.Reason_REASON_FORK, "the ledger has forked")
	})
	ahead := time.Now().Add(24 * time.Hour).UnixMilli()
	cl.HaveSeen(&wire.Checkpoint{Height: 100, History: wire.Hash([]byte("lost")), TimeMs: ahead})
	err := cl.Follow(t.Context(), &wire.Checkpoint{Height: 900, History: wire.Hash([]byte("forked")), TimeMs: ahead + 800})
	if wire.ReasonOf(err) != wire.Reason_REASON_FORK || cl.Height() != 100 {
		t.Errorf("the client has moved to height %d with %v; did it ask the members? %t", cl.Height(), err, asked.Load())
	}
}

func TestAReadIsOneCall(t *testing.T) {
	s := newScene(t)
	var others atomic.Int32
	counting := front{before: func(_ context.Context, request proto.Message) error {
		if asked, ok := request.(interface{ GetReader() *wire.Reader }); !ok || asked.GetReader() == nil {
			others.Add(1)
		}
		return nil
	}}
	// Three of the four never answer, so no read that needs two of them could end.
	mute := front{distance: time.Hour}
	cl := through(t, s.Consortium, mute, mute, mute, counting)
	must(cl.Status(s.ctx, s.second.ID))
	must(cl.Leaderboard(s.ctx, challenge))
	if _, err := cl.Status(s.ctx, wire.Hash(nil)); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND || others.Load() > 0 {
		t.Errorf("what was never sent gave %v, and there were %d further calls", err, others.Load())
	}
}
