package worker

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// heavyHospital has room for one model of heavyBytes at a time.
type heavyHospital struct{ *Worker }

const heavyBytes = 100 << 20

func newHeavyHospital() heavyHospital {
	h := &Worker{scheduler: schedule.New(1), log: slog.New(slog.DiscardHandler)}
	h.scheduler.Heavy.Size = heavyBytes * 3 / 2
	return heavyHospital{h}
}

func (h heavyHospital) task(in schedule.Tier) *task {
	return &task{coordinator: new(fakeCoordinator), worker: h.Worker, form: ledger.Form{Tally: new(wire.Tally)}, tier: in}
}

// work holds a model for so long without a break, and begins again if it must give way. It returns how long all that took.
func (h heavyHospital) work(ctx context.Context, in schedule.Tier, bytes int, takes time.Duration) time.Duration {
	k, began := h.task(in), time.Now()
	for errors.Is(k.withHold(ctx, func(ctx context.Context, held *schedule.Hold) error {
		if err := held.Wait(ctx, bytes); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(takes):
		}
		return ctx.Err()
	}), schedule.ErrChangedTier) {
	}
	return time.Since(began)
}

func TestARunThatHasOverrunKeepsNoMemoryFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeavyHospital()
		go h.work(t.Context(), schedule.Overrun, heavyBytes, 24*time.Hour)
		for _, in := range []schedule.Tier{schedule.Long, schedule.Large, schedule.Long, schedule.Large, schedule.Long} {
			synctest.Wait()
			if took := h.work(t.Context(), in, heavyBytes, time.Minute); took != time.Minute {
				t.Errorf("a minute's work took %v", took)
			}
		}
	})
}

func TestALargeRunGivesWayAndStillFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, took := newHeavyHospital(), make(chan time.Duration, 1)
		go func() { took <- h.work(t.Context(), schedule.Large, heavyBytes, 10*time.Minute) }()
		for i := 0; len(took) == 0; i++ {
			time.Sleep(time.Minute)
			if took := h.work(t.Context(), schedule.Long, schedule.LightBytes, time.Second); took != time.Second {
				t.Errorf("a light model took %v", took)
			}
			if took := h.work(t.Context(), schedule.Long, heavyBytes, time.Second); (took == time.Second) != (i != mostRestarts) || i > 10 {
				t.Fatalf("long run %d took %v", i, took)
			}
		}
	})
}

func TestAnOrdinaryModelThatFindsNoMemoryWaitsInTheLongTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeavyHospital()
		go h.work(t.Context(), schedule.Long, heavyBytes, time.Hour)
		synctest.Wait()
		for bytes, want := range map[int]schedule.Tier{schedule.LightBytes: schedule.Ordinary, heavyBytes / 2: schedule.Ordinary, heavyBytes: schedule.Long} {
			k := h.task(schedule.Ordinary)
			err := k.withHold(t.Context(), func(_ context.Context, held *schedule.Hold) error { return k.need(held, bytes) })
			if k.tier != want || (err == nil) != (want == schedule.Ordinary) {
				t.Errorf("a model of %d bytes is in tier %d: %v", bytes, k.tier, err)
			}
		}
	})
}
