package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// falseSource passes on what an honest member gives a starting one, with something wrong in each answer.
type falseSource struct {
	wireconnect.UnimplementedRecoveryServiceHandler
	honest    wireconnect.RecoveryServiceClient
	snapshots atomic.Int64
	// With otherHistory, a snapshot has all its records, under a false checkpoint.
	otherHistory bool
}

func (f *falseSource) GetLastVotes(context.Context, *wire.Empty) (*wire.LastVotes, error) {
	return &wire.LastVotes{Height: math.MaxUint64, Votes: [][]byte{[]byte("junk")}}, nil
}

func (f *falseSource) GetBootstrapState(ctx context.Context, at *wire.Moment) (*wire.BootstrapState, error) {
	bootstrapState, err := f.honest.GetBootstrapState(ctx, at)
	if err == nil {
		bootstrapState.Last.Block[len(bootstrapState.Last.Block)/2] ^= 1
	}
	return bootstrapState, err
}

func (f *falseSource) GetDecisions(ctx context.Context, after *wire.Moment) (*wire.Decisions, error) {
	page, err := f.honest.GetDecisions(ctx, after)
	for _, decision := range page.GetDecisions() {
		decision.Commit[len(decision.Commit)-1] ^= 1
	}
	return page, err
}

func (f *falseSource) GetSnapshot(ctx context.Context, _ *wire.Empty, to *connect.ServerStream[wire.SnapshotPart]) error {
	from, err := f.honest.GetSnapshot(ctx, new(wire.Empty))
	for err == nil && from.Receive() {
		part := from.Msg()
		if f.otherHistory && part.Checkpoint != nil {
			part.Checkpoint.History[0]++
			f.snapshots.Add(1)
		}
		if !f.otherHistory && len(part.Keys) > 0 {
			part.Keys = part.Keys[1:]
			f.snapshots.Add(1)
		}
		err = to.Send(part)
	}
	return err
}

// lieAsFirst puts a false source in the first member's place.
func (c *cluster) lieAsFirst(liar *falseSource) (stop func()) {
	honest, err := link.Dial(c.keyOf(c.Members[0]), c.Trust.Genesis.Members[1], link.Routes{})
	ok(c.t, err)
	c.t.Cleanup(honest.CloseIdleConnections)
	liar.honest = wireconnect.NewRecoveryServiceClient(honest, honest.URL)
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewRecoveryServiceHandler(liar))
	return c.serveAs(0, mux)
}

// The ledger needs the wiped member, since the liar casts no votes.
func TestALyingSourceOfBlocksIsPassedOver(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.grow(20)
	stopLying := c.lieAsFirst(new(falseSource))
	// Sources are tried in a random order.
	for victim := c.Members[3]; timesInLog(victim, "a block that is not the ledger's") == 0; c.awaitPlan(victim) {
		c.wipe(victim)
	}
	stopLying()
	c.helpToJoin(c.Members[3], c.Members[0])
	c.scoreOver(5, c.submit(k.linear(0)))
}

func TestALyingSnapshotSourceIsPassedOver(t *testing.T) { passOver(t, new(falseSource)) }

func TestASnapshotUnderAFalseCheckpointIsPassedOver(t *testing.T) {
	passOver(t, &falseSource{otherHistory: true})
}

func passOver(t *testing.T, liar *falseSource) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	early := c.submit(k.linear(0))
	c.scoreOver(5, early)
	c.grow(140)

	stopLying := c.lieAsFirst(liar)

	// Sources are tried in a random order.
	victim, d := c.Members[3], c.doors(nil)[3]
	for liar.snapshots.Load() == 0 {
		c.wipe(victim)
		c.awaitPlan(victim)
	}
	stopLying()
	c.helpToJoin(c.Members[3], c.Members[0])
	c.receiptFrom(d, early)
	c.expectInLog(victim, "gave no snapshot")
	c.scoreOver(5, c.submit(k.linear(1)))
}

// A member that cannot replay its log forgets the block that it was locked on, and its own votes.
func TestARestoredMemberCanReplayItsVotes(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	c.grow(140)
	victim := c.Members[3]
	c.wipe(victim)
	c.await(func() error { return atLeast(2, timesInLog(victim, "member is up"), "starts have ended") })
	// It joins consensus a moment after it serves. With another member down, this block shows that it has.
	c.Members[0].Kill()
	c.grow(1)
	if timesInLog(victim, "catchup replay") > 0 {
		t.Errorf("%s cannot be replayed", filepath.Join(victim.Data(), "ledger"))
	}
}

func timesInLog(n *local.Node, words string) int {
	log, _ := os.ReadFile(n.Log())
	return strings.Count(string(log), words)
}

// serveAs kills a member, and answers at its address with its key.
func (c *cluster) serveAs(member int, handler http.Handler) (stop func()) {
	c.t.Helper()
	c.Members[member].Kill()
	socket, err := net.Listen("tcp", c.Trust.Genesis.Members[member].ApiAddress)
	ok(c.t, err)
	server := link.NewServer(c.keyOf(c.Members[member]), handler, slog.New(slog.DiscardHandler))
	go server.ServeTLS(socket, "", "")
	stop = func() { server.Close() }
	c.t.Cleanup(stop)
	return stop
}

// As after an upgrade, one member at a time, of a ledger too long to fetch in between.
func TestAMemberKeepsItsBlocksThroughASnapshot(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	keeper, d := c.Members[3], c.doors(nil)[3]
	c.grow(10)
	c.await(func() error {
		page, _ := d.GetBlocks(c.ctx, &wire.BlocksRequest{From: 1, To: 10})
		return atLeast(10, len(page.GetBlocks()), "blocks are archived")
	})
	keeper.Kill()
	c.grow(140)

	// The others are left as a restore leaves them, except that none has anybody to fetch from.
	each(c.Members[:3], (*local.Node).Kill)
	for _, n := range c.Members[:3] {
		db, err := statedb.Open(filepath.Join(n.Data(), "ledger", "state"))
		ok(t, err)
		gap := new(wire.Checkpoint)
		ok(t, db.Blocks(1, 10, func(height uint64, block []byte) bool {
			gap.Height, gap.History = height, ledger.NextHistory(gap.History, block)
			return true
		}))
		gaps, err := json.Marshal([]any{map[string]any{"Last": gap}})
		ok(t, errors.Join(err, db.Archive(1, make([][]byte, 10)), db.Put("gaps", gaps), db.Close()))
	}
	c.restart(c.Members[:3]...)
	c.grow(1)
	c.restart(keeper)
	for _, d := range c.doors(nil) {
		c.await(func() error {
			page, _ := d.GetBlocks(c.ctx, &wire.BlocksRequest{From: 1, To: 100})
			return atLeast(100, len(page.GetBlocks()), "early blocks are back")
		})
	}
	c.expectInLog(keeper, "the snapshot is restored")
	c.audit()
}
