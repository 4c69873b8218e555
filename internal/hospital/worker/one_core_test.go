package worker

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// The task has no records, so it would panic if it went on to the prover.
func TestAProverWithOneThreadCompilesNothingDuringAnothersSlot(t *testing.T) {
	w := &Worker{prover: NewProver(&settings.Config{Cores: 1}), scheduler: schedule.New(1)}
	defer w.prover.Close()
	lt.Must(w.scheduler.Cores.Queue(time.Time{}, 1, 1).Wait(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := (&task{worker: w}).compile(ctx, nil, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it did not wait for the core: %v", err)
	}
}

func TestWorkInASlotNeverHasTheOnlyThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	work := func() {
		if runtime.GOMAXPROCS(1) == 1 {
			t.Error("it could hold up the slot's own timer")
		}
	}
	lt.Must(0, schedule.Padded(t.Context(), 0, work))
	lt.Must(0, schedule.InSlot(t.Context(), 0, func() error { work(); return nil }))
}
