package schedule

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const ms = time.Millisecond

// A simulatedRun is a run in simulated time, counted from the start.
type simulatedRun struct {
	saved, work time.Duration
	teamTasks   float64

	began, ended time.Duration
	cores        int
}

func simulate(t *testing.T, cores int, tasks []*simulatedRun) {
	synctest.Test(t, func(t *testing.T) {
		s, start := New(cores), time.Now()
		var runs sync.WaitGroup
		for _, k := range tasks {
			time.Sleep(time.Until(start.Add(k.saved)))
			tally := &wire.Tally{Saved: &wire.Moment{TimeMs: time.Now().UnixMilli()}}
			permit := s.QueueToRun(FirstTurn(tally, ht.Spec("first"), k.teamTasks), k.work)
			runs.Go(func() {
				defer permit.Release()
				k.cores, k.began = lt.Must(permit.Wait(t.Context())), time.Since(start)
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
		tasks = append(tasks, &simulatedRun{work: 300 * ms, teamTasks: float64(earlier)})
	}
	other := &simulatedRun{saved: 100 * ms, work: 300 * ms}
	simulate(t, 1, append(tasks, other))
	if other.began != 300*ms {
		t.Errorf("the other team began at %v, and not after the busy team's first run", other.began)
	}
}

// Others keep one core nearly full, behind a backlog of a second, when a team sends several proofs at once.
func TestATeamWaitsForItsOwnProofsAndLittleMore(t *testing.T) {
	const backlog, others, own = time.Second, 50 * ms, 5
	for _, work := range []time.Duration{20 * ms, 100 * ms, 400 * ms} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			var all sync.WaitGroup
			prove := func(teamWeight float64, work, limit time.Duration) {
				began := time.Now()
				turn := FirstTurn(&wire.Tally{Saved: &wire.Moment{TimeMs: began.UnixMilli()}}, ht.Spec("first"), teamWeight)
				permit := s.Cores.Queue(turn.Due, 1, 1)
				all.Go(func() {
					defer permit.Release()
					lt.Must(permit.Wait(t.Context()))
					if waited := time.Since(began); waited > limit {
						t.Errorf("a proof of %v behind a weight of %.2f waited %v, and not %v at most", work, teamWeight, waited, limit)
					}
					time.Sleep(work)
				})
			}
			prove(0, backlog, 0)
			for earlier := range own {
				prove(float64(earlier)*Weight(work, 1), work, backlog+3*own*work)
			}
			prove(0, others, backlog+work) // it passes all but the team's first
			for range 200 {
				time.Sleep(others + ms)
				prove(0, others, backlog+own*work)
			}
			all.Wait()
		})
	}
}

func TestOverloadKeepsTheBudgetAndPassesNothingOver(t *testing.T) {
	for seed, cores := range []int{1, 2, 3, 8, 30} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var tasks []*simulatedRun
		for i := range 600 {
			work := []time.Duration{10 * ms, 10 * ms, 300 * ms, 300 * ms, 300 * ms, 30 * time.Second}[random.IntN(6)]
			tasks = append(tasks, &simulatedRun{saved: time.Duration(i) * 200 * ms, work: work, teamTasks: float64(random.IntN(40))})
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
	g, now := &Semaphore{Capacity: 4}, time.Now()
	permits := []*Permit{g.Queue(now, 9, 9), g.Queue(now, 3, 3), g.Queue(now, 1, 1)}
	want := func(held ...int) {
		t.Helper()
		if got := []int{permits[0].held, permits[1].held, permits[2].held}; !slices.Equal(got, held) || g.taken != held[0]+held[1]+held[2] {
			t.Fatalf("the permits hold %v and the semaphore counts %d, want %v", got, g.taken, held)
		}
	}
	want(4, 0, 0)
	permits[0].Shrink(2)
	want(2, 0, 0) // the last would fit, and waits its turn
	permits[1].Release()
	want(2, 0, 1)
	permits[0].Release()
	permits[0].Release()
	want(0, 0, 1)
}

func TestAStepOfAProofTakesTheCoresThatItCanUse(t *testing.T) {
	for _, c := range []struct {
		serial, parallel time.Duration
		least, most      int
	}{{0, 1000 * ms, 4, 8}, {5 * ms, 250 * ms, 3, 8}, {40 * ms, 50 * ms, 1, 4}, {40 * ms, 15 * ms, 1, 2}, {100 * ms, 300 * ms, 1, 4}, {ms, 5 * ms, 1, 1}} {
		if least, most := New(8).CoresFor(c.serial, c.parallel); least != c.least || most != c.most {
			t.Errorf("%+v: it waits for %d cores, and takes %d", c, least, most)
		}
	}
}

func TestAProofKeepsItsTurnAndLendsItsCoresBetweenStages(t *testing.T) {
	s, now := &Semaphore{Capacity: 4}, time.Now()
	first, second := s.Queue(now, 4, 4), s.Queue(now, 1, 4)
	first.Requeue(4, 4)
	if first.held != 4 || second.held != 0 {
		t.Errorf("they hold %d and %d cores, want 4 and 0", first.held, second.held)
	}
	first.Requeue(1, 2)
	if first.held != 1 || second.held != 3 {
		t.Errorf("they hold %d and %d cores, want 1 and 3", first.held, second.held)
	}
}

func TestScoringGoesBeforeAnOlderRound(t *testing.T) {
	spec := ht.Spec("first")
	round := FirstTurn(&wire.Tally{Job: wire.Hash(nil), Saved: new(wire.Moment)}, spec, 0)
	if score := FirstTurn(&wire.Tally{Saved: &wire.Moment{TimeMs: int64(spec.StallMs / 4)}}, spec, 0); !score.Due.Before(round.Due) {
		t.Error("the round goes first")
	}
}

// On a narrow line, each of those keeps its room for many seconds.
func TestASmallModelWaitsForNoBulkyOnesRoom(t *testing.T) {
	s, spec := New(1), ht.Spec("first")
	spec.MaxModelBytes = 16 << 20
	hasRoom := func(size uint32) bool {
		tally := &wire.Tally{Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{ModelBytes: size})}}
		return s.queueToFetch(Turn{}, &form.Form{Spec: spec, Tally: tally}).IsAdmitted()
	}
	for i := range 6 {
		if hasRoom(9<<20) != (i < 3) {
			t.Errorf("bulky model %d: just three must have room", i)
		}
	}
	if !hasRoom(wire.BulkyModelBytes) {
		t.Error("the small one waits")
	}
}

func TestTheTalliesOfOneBlockGoByTheirNumbers(t *testing.T) {
	s, saved := New(1), &wire.Moment{TimeMs: time.Now().UnixMilli()}
	queue := func(number uint64) *Permit {
		return s.QueueForCores(FirstTurn(&wire.Tally{Number: number, Saved: saved}, ht.Spec("first"), 0), 1, 1)
	}
	running, third, second := queue(4), queue(3), queue(2)
	running.Release()
	if !second.IsAdmitted() || third.IsAdmitted() {
		t.Error("a later tally went first, because it had asked first")
	}
}
