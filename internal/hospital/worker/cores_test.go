package worker

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// stepsOf takes milliseconds: of the evaluation, and then of each step's serial and parallel part.
func stepsOf(evaluation time.Duration, parts ...time.Duration) (steps []step) {
	for part := range slices.Chunk(parts, 2) {
		steps = append(steps, step{"prove_inference", inferenceprover.Step{Serial: part[0] * ms, Parallel: part[1] * ms}, 0, true})
	}
	steps[0].evaluation, steps[len(steps)-1].needsSlot = evaluation*ms, false
	return steps
}

// These are the steps for a linear model, a network and a forest. The heavier ones bring the queue nearer to a cliff.
var (
	usualProofs   = [3][]step{stepsOf(17, 4, 9, 3, 18, 13, 18, 2, 23), stepsOf(51, 4, 9, 3, 53, 22, 27, 3, 26), stepsOf(123, 4, 9, 4, 127, 45, 60, 7, 50)}
	heavierProofs = [3][]step{stepsOf(17, 6, 7, 2, 31, 13, 18, 2, 21), stepsOf(51, 6, 7, 3, 68, 22, 27, 3, 24), stepsOf(172, 6, 7, 4, 208, 53, 44, 7, 50)}
)

// rushOnEightCores returns the 99th percentile of a proof's time at the rush's largest hospital, at its peak, and how long a proof holds a core
// on average, in simulated time.
// The work takes so many times its estimate, and the rehearsal has found the machine to be slower by rehearsed.
func rushOnEightCores(t *testing.T, proofs [3][]step, slower, rehearsed float64) (p99, held time.Duration) {
	var coreTime atomic.Int64
	linear, network, forest := proofs[0], proofs[1], proofs[2]
	models := slices.Concat(slices.Repeat([][]step{linear}, 8), slices.Repeat([][]step{network}, 7), slices.Repeat([][]step{forest}, 3))
	synctest.Test(t, func(t *testing.T) {
		h, random, waits := &Worker{scheduler: schedule.New(8)}, rand.New(rand.NewPCG(1, 2)), make([]time.Duration, 3000)
		h.proverSpeed.perSecond.Store(int64(rehearsed * 1e9))
		h.proverSpeed.evaluating.Store(int64(rehearsed * 1e9))
		var all sync.WaitGroup
		for n := range waits {
			time.Sleep(time.Duration(random.ExpFloat64() / 11.7 * 1e9))
			steps, began := models[random.IntN(len(models))], time.Now()
			all.Go(func() {
				held := proofCores{task: &task{coordinator: new(fakeCoordinator), worker: h, turn: schedule.Turn{Due: began}}}
				defer held.release()
				for _, s := range steps {
					var start time.Time
					var given int64
					lt.Must(0, held.run(t.Context(), s, func(_ context.Context, cores int) error {
						start, given = time.Now(), int64(cores)
						time.Sleep(time.Duration(slower * float64(s.On(cores)+s.evaluation/time.Duration(cores))))
						return nil
					}))
					coreTime.Add(given * int64(time.Since(start)) / int64(len(waits)))
				}
				waits[n] = time.Since(began)
			})
		}
		all.Wait()
		slices.Sort(waits)
		p99 = waits[len(waits)*99/100]
	})
	return p99, time.Duration(coreTime.Load())
}

func TestASlowerOrBusyMachineMeetsNoCliff(t *testing.T) {
	meetsNoCliff(t, usualProofs)
	meetsNoCliff(t, heavierProofs)
}

func meetsNoCliff(t *testing.T, proofs [3][]step) {
	usualP99, usualHeld := rushOnEightCores(t, proofs, 1, 1)
	for name, rehearsed := range map[string]float64{"slower": 1.25, "busy": 1} {
		p99, held := rushOnEightCores(t, proofs, 1.25, rehearsed)
		t.Logf("%s: a proof holds cores for %v and not %v, and the p99 is %v and not %v", name, held, usualHeld, p99, usualP99)
		// Any queue that is half full makes the longest waits grow by about the square of that.
		if held > usualHeld*13/10 || p99 > usualP99*17/10 {
			t.Errorf("%s: a quarter more work costs too much", name)
		}
	}
}

// The machine is 1.6 times slower, and its host takes two fifths of its time, so that nine tenths of the cores are held.
func TestANearlyFullMachineGathersNoCoresForOneStep(t *testing.T) {
	usual, _ := rushOnEightCores(t, usualProofs, 1.6, 1.6)
	if p99, _ := rushOnEightCores(t, usualProofs, 2.7, 1.6); p99 > 4*usual {
		t.Errorf("the p99 is %v and not %v", p99, usual)
	}
}

// The next task gets the cores at the same time, whether a step takes none of its slot or nearly all.
func TestOnlyTheEndsOfAProofsSlotsCanBeSeen(t *testing.T) {
	var seen [][2]time.Duration
	for _, percent := range []time.Duration{0, 99} {
		synctest.Test(t, func(t *testing.T) {
			h, began := &Worker{scheduler: schedule.New(8)}, time.Now()
			held := proofCores{task: &task{coordinator: new(fakeCoordinator), worker: h, turn: schedule.Turn{Due: began}}}
			admitted := make(chan time.Duration, 1)
			time.AfterFunc(time.Microsecond, func() {
				next := h.scheduler.Cores.Queue(time.Now(), 4, 4)
				lt.Must(next.Wait(t.Context()))
				admitted <- time.Since(began)
			})
			for _, s := range stepsOf(0, 4, 208, 33, 64, 0, 0)[:2] {
				lt.Must(0, held.run(t.Context(), s, func(_ context.Context, cores int) error {
					time.Sleep(h.proverSpeed.slotFor(s, cores) * percent / 100)
					return nil
				}))
			}
			held.release()
			seen = append(seen, [2]time.Duration{<-admitted, time.Since(began)})
		})
	}
	if seen[0] != seen[1] || seen[0][0] >= seen[0][1] {
		t.Errorf("another task got cores, and the proof ended, after %v on quick records and %v on slow ones", seen[0], seen[1])
	}
}
