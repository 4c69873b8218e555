package e2e

import (
	"context"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// mostParts is nearly as many messages and strings as an answer may hold.
const mostParts = 1<<20 - 64

// A starting member asks its peers for its last votes, and how they stand. It keeps every answer
// until enough have come. Three honest members answer slowly, so that the liars' answers are among those.
func TestThreeLiarsAnswersAtAStartExhaustNobodysMemory(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 10, tasks: []*task{k}})
	handover := &wire.Handover{Change: &wire.Change{Admit: new(wire.Card)}}
	votes := &wire.LastVotes{Handovers: slices.Repeat([]*wire.Handover{handover}, mostParts/3), Votes: [][]byte{make([]byte, 30<<20)}}
	standing := &wire.Standing{Head: new(wire.Checkpoint), Ticket: make([]byte, 16), Recoveries: slices.Repeat([]*wire.Recovery{{Plan: new(wire.RecoveryPlan)}}, mostParts/2), Signature: votes.Votes[0]}
	var sent atomic.Int64
	liar := http.NewServeMux()
	answers := map[string][]byte{
		wireconnect.RecoveryServiceGetLastVotesProcedure: wire.Encode(votes), wireconnect.RecoveryServiceGetStandingProcedure: wire.Encode(standing),
	}
	for procedure, answer := range answers {
		liar.HandleFunc(procedure, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			if _, err := w.Write(answer); err == nil {
				sent.Add(1)
			}
		})
	}
	slow := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if call := request.Spec(); !call.IsClient && answers[call.Procedure] != nil {
				wait.For(ctx, watchFor*2)
			}
			return next(ctx, request)
		}
	})
	for i := range 3 {
		c.runAs(3+i, slow)
	}
	c.scoreOver(5, c.submit(k.linear(0)))
	for i := range 3 {
		c.serveAs(i, liar)
	}
	for _, victim := range []*local.Node{c.Hospitals[0], c.Members[9]} {
		victim.Kill()
		if victim == c.Hospitals[0] {
			ok(t, os.RemoveAll(victim.Data()))
		}
		sent.Store(0)
		c.restart(victim)
		c.scoreOver(5, c.submit(k.linear(1+slices.Index(c.nodes(), victim))))
		peak := c.peakMiBOf(victim)
		t.Logf("%s reached %d MiB, after %d answers", victim.Name, peak, sent.Load())
		if peak >= memberLimit>>20 {
			t.Fail()
		}
	}
}
