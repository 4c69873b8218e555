// Package fleet shares a hospital's work among its machines: the node's own, and the workers that its operator has added.
//
// The node dials each worker, and each end knows the other's key. It sends the worker a copy of its test sets, and then whole jobs.
// A worker has its own order of work, time slots, sandboxes and provers, and asks the node for models, coins and seeds.
// It keeps nothing that the node lacks, so the jobs of one that dies or falls silent are just placed again.
//
//   - On the node, make a [Fleet], run it, tell it the sets with [Fleet.Share], and [Fleet.Queue] each job.
//   - On a worker, call [Serve].
//
// Where a job goes follows from public facts and from the ends of time slots, and never from what the records hold.
package fleet

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const (
	// A machine has places for so many jobs, which keep its cores busy while some wait for their coins. The others wait at the node,
	// for whichever machine is free first. It has one more for a large run.
	placesForEachCore, leastPlaces = 4, 8
	// A node that has no worker now takes more than its memory for models would admit, so that it never waits for a place.
	placesAlone = 64
	// A worker on which a job has failed gets no other for so long.
	restAfterFailure = 5 * time.Second
)

// A Fleet places jobs on machines. It is safe for concurrent use.
type Fleet struct {
	key  *identity.Key
	log  *slog.Logger
	here *worker.Worker
	sets wait.Latest[[]*recordset.Set]

	mu       sync.Mutex // guards these, and the fields of each machine and ticket that change
	machines []*machine // the node's own, and then the workers that answer
	waiting  []*ticket  // by due time
}

// A machine is the node's, or a worker for as long as one link to it lasts.
type machine struct {
	*session // nil for the node's
	cores    int

	holds      []*recordset.Set
	restsUntil time.Time
	places     map[bool]int  // taken, by whether their jobs are large
	load       time.Duration // the estimated work of its jobs
}

// A ticket is a job's wait for a machine, and then its [worker.Place] there.
type ticket struct {
	fleet    *Fleet
	job      worker.Job
	isLarge  bool
	work     time.Duration
	onlyHere bool
	placed   chan struct{}

	on                *machine
	runHere           func(context.Context)
	hasPlace, hasLoad bool
}

// New returns a fleet with only the node's own machine.
func New(key *identity.Key, here *worker.Worker, log *slog.Logger) *Fleet {
	return &Fleet{key: key, log: log, here: here, machines: []*machine{{cores: here.Cores(), places: map[bool]int{}}}}
}

// CoresHere returns how many cores the node's own machine has for jobs.
func (f *Fleet) CoresHere() int { return f.here.Cores() }

// Share says which sets the machines are to have. Workers drop any other.
func (f *Fleet) Share(sets []*recordset.Set) {
	f.sets.Set(sets)
	for _, set := range sets {
		f.here.Expect(set)
	}
}

// Queue gives a job its place in the order of work, at once. The caller must then call run, which keeps trying
// until the report is delivered, the model is given up or ctx ends.
func (f *Fleet) Queue(job worker.Job) (run func(ctx context.Context)) {
	// A round of training draws its noise as it goes, and runs no team's code. A step of a centred round needs every finalist's bins in one place.
	if job.Form.Job != nil || job.Form.Tally.Step != nil {
		return f.here.Queue(job)
	}
	t := f.queue(job, job.IsClaimed())
	return func(ctx context.Context) {
		for t != nil && t.await(ctx) {
			t = t.run(ctx)
		}
	}
}

func (f *Fleet) queue(job worker.Job, onlyHere bool) *ticket {
	t := &ticket{fleet: f, job: job, isLarge: job.IsLarge(), work: job.ExpectedWork(), onlyHere: onlyHere, placed: make(chan struct{})}
	t.job.Place = t
	f.change(func() {
		place := sort.Search(len(f.waiting), func(i int) bool { return f.waiting[i].job.Turn.Due.After(job.Turn.Due) })
		f.waiting = slices.Insert(f.waiting, place, t)
	})
	return t
}

// change applies something under the lock, and then places the jobs that it has made room for.
func (f *Fleet) change(apply func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	apply()
	f.waiting = slices.DeleteFunc(f.waiting, func(t *ticket) bool {
		t.on = f.bestFor(t)
		if t.on == nil {
			return false
		}
		t.hasPlace, t.hasLoad = true, true
		t.on.places[t.isLarge]++
		t.on.load += t.work
		if t.on.session == nil {
			t.runHere = f.here.Queue(t.job)
		}
		close(t.placed)
		return true
	})
}

// bestFor returns the machine with a free place that would finish a job first, or nil.
func (f *Fleet) bestFor(t *ticket) (best *machine) {
	finish := func(m *machine) time.Duration { return (m.load + t.work) / time.Duration(m.cores) }
	for _, m := range f.machines {
		isFree := m.places[false] < max(leastPlaces, placesForEachCore*m.cores) || (len(f.machines) == 1 && m.places[false] < placesAlone)
		if t.isLarge {
			isFree = m.places[true] == 0
		}
		if isFree && m.mayTake(t) && (best == nil || finish(m) < finish(best)) {
			best = m
		}
	}
	return best
}

// mayTake keeps an unproved model to processors like the node's, since an audit there must count the same.
func (m *machine) mayTake(t *ticket) bool {
	if m.session == nil {
		return true
	}
	return !t.onlyHere && slices.Contains(m.holds, t.job.Set) && time.Now().After(m.restsUntil) && (m.roundsAlike || t.job.Form.Tally.Proof != nil)
}

// await reports whether the job was placed before ctx ended.
func (t *ticket) await(ctx context.Context) (isPlaced bool) {
	if wait.On(ctx, t.placed) {
		return true
	}
	t.fleet.change(func() {
		t.fleet.waiting = slices.DeleteFunc(t.fleet.waiting, func(other *ticket) bool { return other == t })
		isPlaced = t.on != nil
	})
	return isPlaced
}

// run returns the job's next ticket, or nil if it needs none. Only the node's machine ever blames a model, so any trouble but a lost link leads there.
func (t *ticket) run(ctx context.Context) *ticket {
	defer t.Leave()
	if t.runHere != nil {
		t.runHere(ctx)
		return nil
	}
	f, loan := t.fleet, t.fleet.here.Lend(t.job)
	draft, err := t.on.lend(ctx, loan)
	if err != nil && ctx.Err() == nil {
		f.change(func() { t.on.restsUntil = time.Now().Add(restAfterFailure) })
	}
	if err == nil {
		err = loan.Deliver(ctx, draft)
	}
	t.Leave()
	job := loan.Job()
	if err == nil || ctx.Err() != nil {
		job.Coordinator.Reach(worker.Finished)
		return nil
	}
	f.log.Warn("a worker's job goes to another machine", "worker", t.on.address, "tally", job.Form.Tally.Number, "reason", err)
	job.Coordinator.Reach(worker.Waiting)
	return f.queue(job, !errors.Is(err, errLinkLost) && !errors.Is(err, worker.ErrLineDown))
}

func (t *ticket) SetAside() { t.fleet.change(t.freePlace) }

func (t *ticket) Leave() {
	t.fleet.change(func() {
		t.freePlace()
		if t.hasLoad {
			t.on.load, t.hasLoad = t.on.load-t.work, false
		}
	})
}

func (t *ticket) freePlace() {
	if t.hasPlace {
		t.on.places[t.isLarge]--
		t.hasPlace = false
	}
}
