package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Twenty costly proofs are owed, and then a cheap one. Each step would take its estimate, in simulated time.
func TestLongProofsGoOneAtATimeAndYieldToAShortOne(t *testing.T) {
	for _, costly := range []time.Duration{4 * time.Second, 15 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			h := &Worker{scheduler: schedule.New(4)}
			var busy atomic.Int64 // workers of long proofs
			prove := func(estimate time.Duration, block func()) (cores int) {
				tally := &wire.Tally{Proof: new(wire.ProofDue)}
				k := &task{coordinator: new(fakeCoordinator), worker: h, form: form.Form{Tally: tally, Spec: ht.Spec("first")}, turn: schedule.Turn{Due: time.Now()}}
				k.moveTo(k.tierForProof(estimate))
				room := k.queue()
				defer room.Release()
				if _, err := room.Wait(ctx); err == nil {
					gate := new(parallel.Gate)
					held := proofCores{task: k, pauser: gate}
					defer held.release()
					_ = held.run(ctx, step{"prove_inference", inferenceprover.Step{Parallel: estimate}, 0, true}, func(ctx context.Context, given int) error {
						cores = given
						return parallel.New(parallel.WithGate(ctx, gate), given).Each(int(estimate/(10*ms)), func(int) { block() })
					})
				}
				return cores
			}
			if cores := prove(time.Second, func() {}); cores != 4 {
				t.Errorf("a proof on an idle machine has %d cores", cores)
			}
			var attack sync.WaitGroup
			for range 20 {
				attack.Go(func() {
					prove(costly, func() {
						if busy.Add(1) > 4 {
							t.Error("long proofs have more workers than there are cores")
						}
						time.Sleep(10 * ms)
						busy.Add(-1)
					})
				})
			}
			time.Sleep(105 * ms)
			began := time.Now()
			prove(10*ms, func() { time.Sleep(10 * ms) })
			if waited := time.Since(began); waited > 2*schedule.YieldEvery {
				t.Errorf("beside proofs of %v, a short one took %v", costly, waited)
			}
			all := h.scheduler.Cores.Queue(time.Now(), 4, 4)
			lt.Must(all.Wait(ctx))
			time.Sleep(schedule.YieldEvery)
			if beside := busy.Load(); beside != 0 {
				t.Errorf("%d workers went on without cores", beside)
			}
			all.Release()
			cancel()
			attack.Wait()
		})
	}
}

func TestALargeCircuitIsLongEvenOnFewRecordsAndManyCores(t *testing.T) {
	for cost, want := range map[time.Duration]schedule.Tier{300 * time.Microsecond: schedule.Ordinary, 22 * ms: schedule.Long} {
		k := &task{coordinator: new(fakeCoordinator), worker: &Worker{scheduler: schedule.New(64)}, form: form.Form{Tally: &wire.Tally{Proof: &wire.ProofDue{Cost: uint32(cost)}}}}
		if got := k.tierForProof(20 * cost); got != want {
			t.Errorf("at %v for each record, it is in tier %d", cost, got)
		}
	}
}

func TestProvingIsTimedOnMadeUpRecords(t *testing.T) {
	var speed proverSpeed
	shared := NewProver(new(settings.Config))
	defer shared.Close()
	lt.Must(0, speed.measure(t.Context(), shared))
	if speed.perSecond.Load() <= 0 || speed.scale(time.Second) <= time.Duration(speed.perSecond.Load()) {
		t.Errorf("an estimate of a second took %d ns, and is given %v", speed.perSecond.Load(), speed.scale(time.Second))
	}
}

func TestAQuickProverGivesTheModelNoLessTime(t *testing.T) {
	step := step{Step: inferenceprover.Step{Parallel: 100 * time.Millisecond}, evaluation: 200 * time.Millisecond}
	for perSecond, want := range map[time.Duration]time.Duration{time.Second / 2: 150 * time.Millisecond, 2 * time.Second: 360 * time.Millisecond} {
		var speed proverSpeed
		speed.perSecond.Store(int64(perSecond))
		speed.evaluating.Store(int64(perSecond))
		if got := speed.slotFor(step, 2); (got - want).Abs() > time.Microsecond {
			t.Errorf("at %v for each second of proving, the slot is %v, want %v", perSecond, got, want)
		}
	}
}

const ms = time.Millisecond
