package worker

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// provedTask returns a task whose proof ends in whatever error fails gives, and a way to run it in simulated time.
// Each attempt first waits for so long, as behind other work, and the ledger's stall timer reads what idle says.
func provedTask(t *testing.T) func(ctx context.Context, queue time.Duration, idle func() time.Duration, fails func() error) *task {
	spec := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n0,well\n1,ill\n"), form.TestPanel(spec.Name), spec))
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	due := lt.Must(prepare.InBins(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets))).Due()

	return func(ctx context.Context, queue time.Duration, idle func() time.Duration, fails func() error) *task {
		failing := Hooks{Falsify: func(*wire.Tally, bool) (int, error) { return 0, fails() }}
		h := &Worker{hooks: failing, log: slog.New(slog.DiscardHandler), scheduler: schedule.New(1)}
		k := &task{coordinator: new(fakeCoordinator), worker: h, set: set, form: form.Form{Spec: spec, Tally: &wire.Tally{Proof: due, Sampling: &wire.Sampling{Stride: 1, RareStride: 1}}, Enrolment: new(wire.Enrolment)}}
		k.persist(ctx, k.queue(), func(ctx context.Context, modelMemory schedule.Room) error {
			defer modelMemory.Release()
			time.Sleep(queue)
			k.told().duty.Store(&wire.Duty{IdleMs: uint32(idle().Milliseconds())})
			_, err := k.compute(ctx, recordset.Subject{})
			return err
		})
		return k
	}
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// No model is known that fails so. The error stands for a bug in the evaluator or the prover. Time is simulated.
func TestAProvedModelThatKeepsFailingIsNotTriedForEver(t *testing.T) {
	run := provedTask(t)
	synctest.Test(t, func(t *testing.T) {
		tries := 0
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		began := time.Now()
		run(ctx, 0, always(0), func() error {
			tries++
			return errors.New("a bug")
		})
		if took := time.Since(began); ctx.Err() != nil || took < time.Hour || tries < 3 || tries > 200 {
			t.Errorf("it was tried %d times in %v", tries, took)
		}
	})
}

// The failures are far apart on a busy hospital, or come just as it is a little behind, or as it returns from a stall.
func TestBriefFailuresBlameNoModel(t *testing.T) {
	run := provedTask(t)
	for _, c := range []struct {
		failures    int
		queue, idle time.Duration
	}{{2, 20 * time.Second, 0}, {5, 20 * time.Second, 0}, {2, 0, 20 * time.Second}, {2, 0, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, succeed := context.WithCancel(t.Context())
			defer succeed()
			left := c.failures
			k := run(ctx, c.queue, always(c.idle), func() error {
				left--
				if left < 0 {
					succeed()
				}
				return errors.New("the machine is short of memory")
			})
			if !k.failingSince.IsZero() || k.coordinator.SuspectsTeam() {
				t.Errorf("%+v: the model is blamed", c)
			}
		})
	}
}

// The stall time is a minute, and the hospital delivers nothing else.
func TestAFailingModelIsClaimedBeforeTheStallHoweverLongItsAttemptsTake(t *testing.T) {
	run := provedTask(t)
	for takes := time.Duration(0); takes <= 55*time.Second; takes += time.Second {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 57*time.Second)
			defer cancel()
			k := run(ctx, takes, func() time.Duration { return time.Since(began) }, func() error { return errors.New("a bug") })
			if !k.coordinator.SuspectsTeam() || k.failingSince.Sub(began) > 57*time.Second {
				t.Errorf("with attempts of %v, no claim came in time", takes)
			}
		})
	}
}
