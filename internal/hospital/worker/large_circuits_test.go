package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A provingHospital does long proofs in simulated time, beside a stall timer that runs as the ledger's does.
// It fails its test if that runs out, or if three circuits are ever in memory.
type provingHospital struct {
	*Worker
	ledger       fakeCoordinator
	t            *testing.T
	cores        time.Duration
	spec         *wire.ChallengeSpec
	busy         time.Duration // other programs make each proof take so many times its estimate
	circuitBytes int           // unless 0, each proof reserves so much memory

	mu         sync.Mutex
	owed       []*wire.Tally
	progressed time.Time
	grace      time.Duration
	proving    int
}

func simulateProofs(t *testing.T, cores int, play func(h *provingHospital)) {
	synctest.Test(t, func(t *testing.T) {
		h := &provingHospital{Worker: &Worker{scheduler: schedule.New(cores)}, t: t, cores: time.Duration(cores), busy: 1, spec: &wire.ChallengeSpec{StallMs: 60_000}}
		go func() {
			for wait.For(t.Context(), time.Second) {
				h.change(func() {})
			}
		}()
		play(h)
	})
}

// change is a block of the ledger.
func (h *provingHospital) change(apply func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.owed) == 0 {
		h.progressed, h.grace = time.Now(), 0
	}
	if idle := time.Since(h.progressed); idle >= time.Minute+h.grace {
		h.t.Errorf("the hospital is stalled after %v", idle)
	}
	apply()
	duty := &wire.Duty{IdleMs: uint32(time.Since(h.progressed).Milliseconds()), GraceMs: uint32(h.grace.Milliseconds())}
	h.ledger.duty.Store(duty)
}

// prove returns how long it was until a proof, which takes all the cores so long, was done.
func (h *provingHospital) prove(team string, teamTasks int, takes time.Duration) time.Duration {
	began := time.Now()
	tally := &wire.Tally{Team: team, Proof: new(wire.ProofDue), Saved: &wire.Moment{TimeMs: began.UnixMilli()}}
	k := &task{worker: h.Worker, coordinator: &h.ledger, form: form.Form{Tally: tally, Spec: h.spec}, turn: schedule.FirstTurn(tally, h.spec, float64(teamTasks)), tier: schedule.Long, proofWork: takes * h.cores}
	h.change(func() { h.owed, h.grace = append(h.owed, tally), max(h.grace, 2*k.proofWork) })
	room := k.queue()
	defer room.Release()
	lt.Must(room.Wait(h.t.Context()))
	if h.circuitBytes > 0 {
		lt.Must(0, k.reserve(h.t.Context(), h.circuitBytes))
		defer k.releaseMemory()
	}
	h.change(func() {
		h.proving++
		if h.proving > 2 {
			h.t.Error("three large circuits are in memory")
		}
	})
	y := h.scheduler.NewYielder(new(parallel.Gate), k.tier, k.turn, k.nearlyStalled).In(room)
	for left := takes * h.busy; left > 0; {
		left -= y.Advance(h.t.Context(), left)
	}
	y.Release()
	h.change(func() {
		h.proving--
		if tally.Saved.TimeMs-h.owed[0].Saved.TimeMs <= int64(h.spec.StallMs) {
			h.progressed = time.Now()
		}
		h.owed = slices.DeleteFunc(h.owed, func(other *wire.Tally) bool { return other == tally })
	})
	return time.Since(began)
}

// spendQuota returns once a team's proofs of 20 s are all done.
func (h *provingHospital) spendQuota() {
	var attack sync.WaitGroup
	for i := range ledger.DailyQuota {
		attack.Go(func() { h.prove("eve", i, 20*time.Second) })
	}
	attack.Wait()
}

// One team spends its quota on proofs of 20 s. Half a minute later, or after longer than the stall time, another sends a large forest, whose proof takes 5 s.
func TestOneTeamsLargeCircuitsAtMostDoubleAnothersWait(t *testing.T) {
	const honest = 5 * time.Second
	for _, after := range []time.Duration{30 * time.Second, 201 * time.Second} {
		simulateProofs(t, 4, func(h *provingHospital) {
			var attack sync.WaitGroup
			attack.Go(h.spendQuota)
			time.Sleep(after)
			if waited := h.prove("ada", 0, honest); waited > 2*honest {
				t.Errorf("a proof of %v was done after %v", honest, waited)
			}
			attack.Wait()
		})
	}
}

// With the least memory_mib, a hospital has room for one large circuit.
func TestOneTeamsLargeCircuitsAtMostDoubleAWaitWithTheLeastMemory(t *testing.T) {
	if bugtest.StillOpen(t, "S16") {
		return
	}
	const honest = 5 * time.Second
	waitWithRoomFor := func(circuits int) (waited time.Duration) {
		simulateProofs(t, 4, func(h *provingHospital) {
			h.circuitBytes, h.scheduler.Heavy.Capacity = largeCircuitBytes, circuits*largeCircuitBytes
			var attack sync.WaitGroup
			attack.Go(h.spendQuota)
			time.Sleep(25 * time.Second)
			waited = h.prove("ada", 0, honest)
			attack.Wait()
		})
		return waited
	}
	if waited := waitWithRoomFor(2); waited > 2*honest {
		bugtest.SetUpFailed(t, fmt.Sprint("with room for two, it took ", waited))
	}
	if waited := waitWithRoomFor(1); waited > 2*honest {
		t.Errorf("a proof of %v was done after %v", honest, waited)
	}
}

// Here honest proofs come every 15 s. The ledger takes none of them for progress while the hostile ones are owed.
func TestOneTeamsLargeCircuitsAtMostDoubleEveryWaitOfASteadyStream(t *testing.T) {
	const honest = 5 * time.Second
	simulateProofs(t, 4, func(h *provingHospital) {
		var all sync.WaitGroup
		all.Go(h.spendQuota)
		for i := range 30 {
			time.Sleep(15 * time.Second)
			all.Go(func() {
				if waited := h.prove(fmt.Sprint("team ", i), 0, honest); waited > 2*honest {
					t.Errorf("a proof of %v was done after %v", honest, waited)
				}
			})
		}
		all.Wait()
	})
}

// A team sends its short proofs one at a time, so that each would pass an honest long one.
func TestShortProofsThatGoFirstAtMostDoubleALongOnesWait(t *testing.T) {
	const honest = 30 * time.Second
	for _, every := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, 28 * time.Second} {
		simulateProofs(t, 4, func(h *provingHospital) {
			var attack sync.WaitGroup
			attack.Go(func() {
				for range ledger.DailyQuota {
					time.Sleep(every)
					h.prove("eve", 0, 2*time.Second)
				}
			})
			if waited := h.prove("ada", 0, honest); waited > 2*honest {
				t.Errorf("with a short proof every %v, one of %v was done after %v", every, honest, waited)
			}
			attack.Wait()
		})
	}
}

func TestNoOrderOfLongProofsStallsAHospital(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		simulateProofs(t, 1<<random.IntN(4), func(h *provingHospital) {
			var all sync.WaitGroup
			for range 60 {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(seed) * float64(time.Second)))
				team, takes := fmt.Sprint(random.IntN(1+random.IntN(10))), time.Second<<random.IntN(8)
				all.Go(func() { h.prove(team, 0, takes) })
			}
			all.Wait()
		})
	}
}

// The ledger allows a proof twice what one core should need, so a hospital that gets half of its one core keeps up if it takes them in order.
func TestProofsThatGoFirstStallNoHospitalOnABusyCore(t *testing.T) {
	for _, cores := range []int{1, 2} {
		for _, short := range []time.Duration{2 * time.Second, 10 * time.Second, 30 * time.Second} {
			simulateProofs(t, cores, func(h *provingHospital) {
				h.busy = 2
				var long sync.WaitGroup
				long.Go(func() { h.prove("ada", 0, 100*time.Second) })
				time.Sleep(61 * time.Second)
				h.prove("eve", 0, short)
				long.Wait()
			})
		}
	}
}

func TestNoOrderOfLongProofsStallsAHospitalOnBusyCores(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		simulateProofs(t, 1+random.IntN(2), func(h *provingHospital) {
			h.busy = 2
			var all sync.WaitGroup
			for range 40 {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(5*seed) * float64(time.Second)))
				team, takes := fmt.Sprint(random.IntN(1+random.IntN(10))), time.Second<<random.IntN(8)
				all.Go(func() { h.prove(team, 0, takes) })
			}
			all.Wait()
		})
	}
}

// The failing proofs are older than the one that works, and one of them is always ready to try again.
func TestProofsThatKeepFailingHoldUpNoOtherForLong(t *testing.T) {
	const takes = 20 * time.Second
	for _, restarted := range []bool{false, true} {
		simulateProofs(t, 4, func(h *provingHospital) {
			h.log = slog.New(slog.DiscardHandler)
			ctx, stop := context.WithCancel(h.t.Context())
			var failing sync.WaitGroup
			for range 3 {
				tally := &wire.Tally{Team: "ada", Proof: new(wire.ProofDue), Saved: &wire.Moment{TimeMs: time.Now().UnixMilli()}}
				k := &task{worker: h.Worker, coordinator: &h.ledger, form: form.Form{Tally: tally, Spec: h.spec}, turn: schedule.FirstTurn(tally, h.spec, 0), tier: schedule.Long, proofWork: takes * h.cores}
				if restarted {
					h.ledger.duty.Store(&wire.Duty{Overruns: []uint64{tally.Number}})
					k.resumeClaim()
				}
				failing.Go(func() {
					k.persist(ctx, k.queue(), func(ctx context.Context, r schedule.Room) error {
						defer r.Release()
						if _, err := r.Wait(ctx); err != nil {
							return err
						}
						wait.For(ctx, takes)
						if restarted {
							return errors.New("a bug")
						}
						return k.claimFailure(time.Now())
					})
				})
			}
			time.Sleep(5 * takes)
			time.AfterFunc(3*takes, stop)
			if waited := h.prove("ada", 0, takes); waited > 2*takes {
				t.Errorf("a proof of %v was done after %v", takes, waited)
			}
			stop()
			failing.Wait()
		})
	}
}
