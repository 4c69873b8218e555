package e2e

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F303. A hospital can die as soon as a report has left, and its witness must then show any earlier snapshot for what it is.
func TestNoReportLeavesBeforeItsHospitalsWitnessKnowsOfTheTally(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[0].Stop()
	cfg := lt.Must(settings.ReadConfig(c.Hospitals[0].Config()))
	witness := original.WitnessPath(cfg.Witness, cfg.Key, lt.Must(identity.ReadKey(cfg.Key)).Public(), c.Client.Trust().ID)
	var (
		firstSeen sync.Map // the hashes of its reports
		witnessed atomic.Uint64
		running   sync.WaitGroup
	)
	watch := func(_ context.Context, _ int, request *wire.Request) (*wire.Request, error) {
		if report := request.GetReport(); report != nil {
			if _, again := firstSeen.LoadOrStore(string(wire.Hash(report)), true); !again {
				witnessed.Store(history.WitnessedHeight(witness))
			}
		}
		return request, nil
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer running.Wait()
	defer stop()
	cfg.WholeReports = new(true)
	running.Go(func() {
		if err := hospital.Run(ctx, cfg, slog.New(slog.DiscardHandler), func(hooks *hospital.Hooks) { hooks.Requests = watch }); err != nil {
			t.Error(err)
		}
	})
	for number := uint64(1); number <= 3; number++ {
		c.scoreOver(5, c.submit(k.linear(int(number))))
		view := lt.Must(c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}}))
		if saved := lt.Must(view.Tally(number)).Saved.Height; witnessed.Load() < saved {
			t.Errorf("a report on a tally of block %d left while the witness had block %d", saved, witnessed.Load())
		}
	}
}
