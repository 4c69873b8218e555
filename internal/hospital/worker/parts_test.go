package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Another model waits throughout, so each attempt does one part. The noise follows from the counts.
func TestARunThatGivesWayAfterEveryPartCountsEachSubgroupAsAWholeOneDoes(t *testing.T) {
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	spec := ht.Spec("sepsis")
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "x", Values: []string{"low", "high"}, Cuts: []float32{0.7}}}, 5
	b := onnx.NewBuilder()
	b.Output(b.Op("Abs", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m := recordset.Subject{Sandboxed: lt.Must(model.Admit(b.Model().Bytes(), model.TaskOf(spec))), Layout: lt.Must(ledger.LayoutWith(spec, binningtest.Fixed(spec.Targets)))}
	records, file := 2*m.Sandboxed.Batch+9, new(strings.Builder)
	for i := range records {
		fmt.Fprintf(file, "%f,%s\n", float64(i*i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n"+file.String()), ledger.TestPanel("sepsis"), spec))
	h := &Worker{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: schedule.New(1)}
	k := &task{coordinator: new(fakeCoordinator), worker: h, set: set, form: ledger.Form{Spec: spec, Tally: new(wire.Tally)}, tier: schedule.Large}
	whole := lt.Must(k.count(t.Context(), m))

	k.restarts = mostRestarts
	wantMemory(h.scheduler)
	m.Sandboxed.Cost = uint64(partTime) * 35 / 100 / uint64(m.Sandboxed.Batch) // with its margin, one batch takes over half of a part's time
	for range 2 {
		if _, err := k.count(t.Context(), m); !errors.Is(err, schedule.ErrChangedTier) {
			t.Fatalf("it did not give way: %v", err)
		}
	}
	for range 2 { // the second is as after a report that the members refuse
		if counts, err := k.count(t.Context(), m); !slices.Equal(counts, whole) {
			t.Fatalf("it counts %v and not %v: %v", counts, whole, err)
		}
	}
}

// A model keeps to its cost, but for 3 s more on each record of its choice. A whole run's slot hides up to 200 of those.
// The work is simulated. Its team sees when the run gives way to each heavy model, and when it reports.
func TestARunInPartsHidesWhatAWholeOneDoes(t *testing.T) {
	m := &model.Model{Outputs: model.Outputs{Heads: model.Classifier(2)}}
	b := budget{Plan: sandbox.Plan{Model: m, Cost: uint64(10 * time.Millisecond), Batch: 1, MostCores: 1}, records: 120_000, slowness: 1}
	synctest.Test(t, func(t *testing.T) {
		seen := func(wantedEvery, chosen int) (times []time.Duration) {
			p, began, next, asked := newParts(b, 1), time.Now(), 0, 0
			work := func(ctx context.Context) ([]uint64, error) {
				for ; next < b.records; next++ {
					takes := time.Duration(b.Cost)
					if next%1000 == 0 && next/1000 < chosen {
						takes += 3 * time.Second
					}
					if !wait.For(ctx, takes) {
						return nil, ctx.Err()
					}
				}
				time.Sleep(b.counting() / 2)
				return []uint64{1}, nil
			}
			isWanted := func() bool {
				asked++
				return asked%wantedEvery == 0
			}
			for err := schedule.ErrChangedTier; errors.Is(err, schedule.ErrChangedTier); times = append(times, time.Since(began)) {
				err = p.attempt(t.Context(), work, schedule.Sleep, isWanted)
			}
			return times
		}
		for _, wantedEvery := range []int{math.MaxInt, 7, 1} {
			none := seen(wantedEvery, 0)
			for _, chosen := range []int{1, 10, 100} {
				if got := seen(wantedEvery, chosen); !slices.Equal(got, none) {
					t.Errorf("giving way %d times, a run takes %v with no chosen record and %v with %d", len(none)-1, none[len(none)-1], got[len(got)-1], chosen)
				}
			}
			if wantedEvery == 1 && none[0] > partTime+b.counting() {
				t.Errorf("a heavy model waits %v", none[0])
			}
		}
	})
}

// Other programs take nine tenths of the machine, and heavy models never stop coming.
func TestARunInPartsThatMissesItsSlotStillGivesWayAndFinishes(t *testing.T) {
	m := &model.Model{Outputs: model.Outputs{Heads: model.Classifier(2)}}
	b := budget{Plan: sandbox.Plan{Model: m, Cost: uint64(90 * time.Millisecond), Batch: 1, MostCores: 1}, records: 1000, slowness: 1}
	synctest.Test(t, func(t *testing.T) {
		p, next := newParts(b, 1), 0
		work := func(ctx context.Context) ([]uint64, error) {
			for ; next < b.records; next++ {
				if !wait.For(ctx, 10*time.Duration(b.Cost)) {
					return nil, ctx.Err()
				}
			}
			return []uint64{1}, nil
		}
		for attempts := 0; !p.isOver; attempts++ {
			began := time.Now()
			_ = p.attempt(t.Context(), work, schedule.Sleep, func() bool { return true })
			if took := time.Since(began); took > partTime+b.counting() || attempts > 500 {
				t.Fatalf("attempt %d took %v, and reached record %d", attempts, took, next)
			}
		}
		if next != b.records {
			t.Errorf("it ended at record %d", next)
		}
	})
}

// taskInParts returns a task for which another model waits throughout, with parts of a millisecond and so many left in its slot.
func taskInParts(t *testing.T, left time.Duration) (*task, recordset.Subject) {
	pool, spec, b := lt.Must(sandbox.NewPool(sandbox.Options{})), ht.Spec("sepsis"), onnx.NewBuilder()
	t.Cleanup(func() { pool.Close() })
	b.Output(b.Op("Abs", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m := recordset.Subject{Sandboxed: lt.Must(model.Admit(b.Model().Bytes(), model.TaskOf(spec))), Layout: lt.Must(ledger.LayoutWith(spec, binningtest.Fixed(spec.Targets)))}
	h := &Worker{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: schedule.New(1)}
	wantMemory(h.scheduler)
	k := &task{coordinator: new(fakeCoordinator), worker: h, set: recordsettest.Of(t, "sepsis", "0,well", "1,ill"), form: ledger.Form{Spec: spec, Tally: new(wire.Tally)}, tier: schedule.Large, restarts: mostRestarts}
	k.parts = &parts{Slot: schedule.NewSlot(left * time.Millisecond), each: time.Millisecond}
	return k, m
}

// A child that has only loaded its model ends far sooner than one that has run it, and the waiting model's team would see that.
func TestARunThatHasFinishedGivesWayNoSoonerThanAWorkingChildCouldEnd(t *testing.T) {
	k, m := taskInParts(t, 1000)
	k.parts.counts = []uint64{1}
	began := time.Now()
	_, err := k.count(t.Context(), m)
	if errors.Is(err, sandbox.ErrStarved) { // a task then starts again, in a child of the usual priority
		began = time.Now()
		_, err = k.count(t.Context(), m)
	}
	if !errors.Is(err, schedule.ErrChangedTier) || time.Since(began) < 500*time.Millisecond {
		t.Errorf("it gave way after %v: %v", time.Since(began), err)
	}
}

// The team whose model waits for the memory would otherwise see whether the work was done.
func TestAWholeRunGivesWayNoSoonerThanAWorkingChildCouldEnd(t *testing.T) {
	for _, in := range []schedule.Tier{schedule.Large, schedule.Overrun} {
		k, m := taskInParts(t, 0)
		k.tier, k.restarts, k.parts, k.worker.scheduler = in, 0, nil, schedule.New(1)
		m.Sandboxed.Cost = uint64(time.Minute)
		ended := make(chan error, 1)
		go func() {
			ended <- k.withHold(t.Context(), func(ctx context.Context, held *schedule.Hold) error {
				held.Grow(k.worker.scheduler.Heavy.Size)
				_, err := k.count(ctx, m)
				return err
			})
		}()
		for k.reached() != Running && len(ended) == 0 {
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		lt.Must(0, k.worker.scheduler.Heavy.NewHold(schedule.Firm, nil).Wait(t.Context(), heavyBytes))
		if took, err := time.Since(began), <-ended; !errors.Is(err, schedule.ErrChangedTier) || took < 500*time.Millisecond {
			t.Errorf("in tier %d it gave way after %v: %v", in, took, err)
		}
	}
}

// On a busy machine a child's end can outlast any slot, so one that has finished must have as much to free as one at work.
func TestTheChildOfARunThatCanGiveWayStaysUntilItsSlotEnds(t *testing.T) {
	for _, in := range []schedule.Tier{schedule.Large, schedule.Overrun} {
		k, m := taskInParts(t, 0)
		k.tier = in
		b := budget{Plan: k.worker.pool.Plan(m.Sandboxed), records: k.set.Records.Len(), slowness: 1}
		lt.Must(0, k.runYielding(t.Context(), b, nil, func(run *sandbox.Run, _ schedule.Clock) error {
			_, err := k.predict(t.Context(), run, b)
			select {
			case <-run.Ended():
				t.Errorf("in tier %d it ended with its work", in)
			case <-time.After(250 * time.Millisecond):
			}
			return err
		}))
	}
}

// Any number of tasks can wait to deliver, or for the tier of those that have overrun.
func TestATaskThatHasLeftItsPartsKeepsNoPredictions(t *testing.T) {
	k, m := taskInParts(t, 1)
	k.worker.scheduler = schedule.New(1)
	progress := weak.Make(&k.parts.done)
	counts := lt.Must(k.count(t.Context(), m))
	runtime.GC()
	if progress.Value() != nil || !slices.Equal(lt.Must(k.count(t.Context(), m)), counts) {
		t.Error("it keeps them when it has its counts, or has lost those")
	}
	k.goLast()
	if k.parts != nil {
		t.Error("it keeps them when it has overrun")
	}
}

// wantMemory leaves another model waiting for the heavy memory, for good.
func wantMemory(s *schedule.Scheduler) {
	ended, end := context.WithCancel(context.Background())
	end()
	for range 2 { // the first takes it all
		_ = s.Heavy.NewHold(schedule.Firm, nil).Wait(ended, s.Heavy.Size)
	}
}
