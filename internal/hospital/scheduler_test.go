package hospital

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const ms = time.Millisecond

// A simulatedRun is a run in simulated time, counted from the start.
type simulatedRun struct {
	saved, work time.Duration
	teamTasks   int

	began, ended time.Duration
	cores        int
}

func simulate(t *testing.T, cores int, tasks []*simulatedRun) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newScheduler(cores), time.Now()
		var runs sync.WaitGroup
		for _, k := range tasks {
			time.Sleep(time.Until(start.Add(k.saved)))
			tally := &wire.Tally{Saved: &wire.Moment{TimeMs: time.Now().UnixMilli()}}
			permit := s.queueToRun(firstTurn(tally, testSpec("first"), k.teamTasks), k.work)
			runs.Go(func() {
				defer permit.release()
				k.cores, k.began = must(permit.wait(t.Context())), time.Since(start)
				time.Sleep(k.work / time.Duration(k.cores))
				k.ended = time.Since(start)
			})
		}
		runs.Wait()
	})
}

func TestLightModelPassesHeavyOnes(t *testing.T) {
	light := &simulatedRun{saved: 10 * ms, work: 20 * ms}
	simulate(t, 1, []*simulatedRun{{work: 500 * ms}, {work: 500 * ms}, {work: 500 * ms}, light})
	if light.began != 500*ms {
		t.Errorf("it began at %v, and not when the first run ended", light.began)
	}
}

func TestLongRunIsSplitAndLeavesACore(t *testing.T) {
	long, next, light := &simulatedRun{work: 28 * time.Second}, &simulatedRun{work: 28 * time.Second}, &simulatedRun{saved: time.Second, work: 20 * ms}
	simulate(t, 8, []*simulatedRun{long, next, light})
	if long.cores != 7 || next.cores != 7 || light.began != light.saved {
		t.Errorf("the long runs had %d and %d cores, and the light one waited %v", long.cores, next.cores, light.began-light.saved)
	}
}

func TestSpareCoresAreTakenOnlyWhenNobodyWaits(t *testing.T) {
	tasks := []*simulatedRun{{work: 400 * ms}, {work: 400 * ms}, {work: 400 * ms}, {work: 400 * ms}}
	simulate(t, 4, tasks)
	for i, want := range []int{4, 1, 1, 2} {
		if tasks[i].cores != want {
			t.Errorf("run %d had %d cores, want %d", i, tasks[i].cores, want)
		}
	}
}

func TestBusyTeamBlocksNobody(t *testing.T) {
	var tasks []*simulatedRun
	for earlier := range 20 {
		tasks = append(tasks, &simulatedRun{work: 300 * ms, teamTasks: earlier})
	}
	other := &simulatedRun{saved: 100 * ms, work: 300 * ms}
	simulate(t, 1, append(tasks, other))
	if other.began != 300*ms {
		t.Errorf("the other team began at %v, and not after the busy team's first run", other.began)
	}
}

func TestOverloadKeepsTheBudgetAndPassesNothingOver(t *testing.T) {
	for seed, cores := range []int{1, 2, 3, 8, 30} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var tasks []*simulatedRun
		for i := range 600 {
			work := []time.Duration{10 * ms, 10 * ms, 300 * ms, 300 * ms, 300 * ms, 30 * time.Second}[random.IntN(6)]
			tasks = append(tasks, &simulatedRun{saved: time.Duration(i) * 200 * ms, work: work, teamTasks: random.IntN(40)})
		}
		simulate(t, cores, tasks)
		for _, a := range tasks {
			busy, runs := 0, 0
			for _, b := range tasks {
				if b.began <= a.began && a.began < b.ended {
					busy, runs = busy+b.cores, runs+1
				}
				if b.began < a.began && b.saved-a.saved > 20*time.Second {
					t.Fatalf("%d cores: work saved at %v passed over work saved at %v", cores, b.saved, a.saved)
				}
			}
			if busy > cores || runs > maxRuns {
				t.Fatalf("%d runs had %d of %d cores at %v", runs, busy, cores, a.began)
			}
		}
	}
}

func TestASemaphoreLosesNothing(t *testing.T) {
	g, now := &semaphore{capacity: 4}, time.Now()
	permits := []*permit{g.queue(now, 9, 9), g.queue(now, 3, 3), g.queue(now, 1, 1)}
	want := func(held ...int) {
		t.Helper()
		if got := []int{permits[0].held, permits[1].held, permits[2].held}; !slices.Equal(got, held) || g.taken != held[0]+held[1]+held[2] {
			t.Fatalf("the permits hold %v and the semaphore counts %d, want %v", got, g.taken, held)
		}
	}
	want(4, 0, 0)
	permits[0].shrink(2)
	want(2, 0, 0) // the last would fit, and waits its turn
	permits[1].release()
	want(2, 0, 1)
	permits[0].release()
	permits[0].release()
	want(0, 0, 1)
}

func TestProofsShareTheCoresByTheirWork(t *testing.T) {
	const light, heavy = 250 * ms, 1000 * ms
	s := newScheduler(8)
	coresFor := func(work time.Duration) int {
		permit := s.queueToProveInference(turn{}, work, work)
		defer permit.release()
		return must(permit.wait(t.Context()))
	}
	end := s.beginProof(heavy)
	if cores := coresFor(heavy); cores != 8 {
		t.Errorf("a proof that is alone has %d cores", cores)
	}
	for range 4 {
		s.beginProof(light)
	}
	if forLight, forHeavy := coresFor(light), coresFor(heavy); forLight != 1 || forHeavy != 4 {
		t.Errorf("four light proofs have %d cores each and a heavy one %d, want 1 and 4", forLight, forHeavy)
	}
	end()
	if cores := coresFor(light); cores != 2 {
		t.Errorf("four light proofs have %d cores each, want 2", cores)
	}
}

// Twenty costly proofs are owed, and then a cheap one. Each step would take its estimate, in simulated time.
func TestLongProofsGoOneAtATimeAndYieldToAShortOne(t *testing.T) {
	for _, costly := range []time.Duration{4 * time.Second, 15 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			h := &hospital{scheduler: newScheduler(4), duties: new(latest[*duties])}
			h.duties.set(&duties{record: new(wire.Hospital)})
			var busy atomic.Int64 // workers of long proofs
			prove := func(estimate time.Duration, block func()) (cores int) {
				tally := &wire.Tally{Proof: new(wire.ProofDue)}
				k := &task{hospital: h, form: ledger.Form{Tally: tally, Spec: testSpec("first")}, turn: turn{time.Now(), time.Now()}}
				k.moveTo(k.tierForProof(estimate))
				room := h.scheduler.queueForTier(k)
				defer room.release()
				if _, err := room.wait(ctx); err == nil {
					work := proving.Work{Prove: proving.Step{Parallel: estimate}}
					_ = k.onCores(ctx, "prove_inference", work, work.Prove, func(ctx context.Context, given int) error {
						cores = given
						return parallel.New(ctx, given).Each(int(estimate/(10*ms)), func(int) { block() })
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
			if waited := time.Since(began); waited > 2*yieldEvery {
				t.Errorf("beside proofs of %v, a short one took %v", costly, waited)
			}
			all := h.scheduler.cores.queue(time.Now(), 4, 4)
			must(all.wait(ctx))
			time.Sleep(yieldEvery)
			if beside := busy.Load(); beside != 0 {
				t.Errorf("%d workers went on without cores", beside)
			}
			all.release()
			cancel()
			attack.Wait()
		})
	}
}

func TestALargeCircuitIsLongEvenOnFewRecordsAndManyCores(t *testing.T) {
	for cost, want := range map[time.Duration]tier{300 * time.Microsecond: ordinary, 22 * ms: long} {
		k := &task{hospital: &hospital{scheduler: newScheduler(64)}, form: ledger.Form{Tally: &wire.Tally{Proof: &wire.ProofDue{Cost: uint32(cost)}}}}
		if got := k.tierForProof(20 * cost); got != want {
			t.Errorf("at %v for each record, it is in tier %d", cost, got)
		}
	}
}
