package e2e

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// falseTurns passes on an honest member's certified snapshot, with other turns to propose.
type falseTurns struct {
	wireconnect.UnimplementedRecoveryServiceHandler
	honest wireconnect.RecoveryServiceClient
}

func (falseTurns) GetLastVotes(context.Context, *wire.Empty) (*wire.LastVotes, error) {
	return new(wire.LastVotes), nil
}

func (f falseTurns) GetCertifiedSnapshot(ctx context.Context, _ *wire.Empty, to *connect.ServerStream[wire.SnapshotPart]) error {
	from, err := f.honest.GetCertifiedSnapshot(ctx, new(wire.Empty))
	for err == nil && from.Receive() {
		err = to.Send(from.Msg())
	}
	return err
}

func (f falseTurns) GetBootstrapState(ctx context.Context, at *wire.Moment) (*wire.BootstrapState, error) {
	given, err := f.honest.GetBootstrapState(ctx, at)
	if err != nil {
		return nil, err
	}
	var s cmtstate.State
	if err := s.Unmarshal(given.State); err != nil {
		return nil, err
	}
	passTurn(&s)
	given.State, err = s.Marshal()
	return given, err
}

func TestALoneSourceThatGivesFalseTurnsIsPassedOver(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	c.grow(140)
	// From here on every block needs the honest source, so it is not behind.
	victim := c.Members[3]
	victim.Kill()
	c.grow(1)
	c.Members[2].Kill()
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewRecoveryServiceHandler(falseTurns{honest: c.recoveryOf(1)}))
	c.serveAs(0, mux)

	// The two sources are tried in a random order.
	for tries := 1; timesInLog(victim, "other turns to propose") == 0; tries++ {
		if tries > 25 {
			t.Fatal("it never refused the false turns")
		}
		before := timesInLog(victim, "the snapshot is restored")
		c.wipe(victim)
		c.await(func() error {
			return atLeast(before+1, timesInLog(victim, "the snapshot is restored"), "snapshots are restored")
		})
	}
}
