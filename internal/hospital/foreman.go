package hospital

import (
	"context"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// idleAfter is how long a hospital with no work keeps its sandboxes and its spare memory.
const idleAfter = time.Minute

// A foreman keeps one job going for each tally that is owed. It acts on the state of the ledger
// and not on its changes, so nothing depends on having seen every one. It is for one goroutine.
type foreman struct {
	*hospital
	jobs    map[uint64]*job // by tally
	running sync.WaitGroup
	started time.Time // the latest job
}

func (h *hospital) work(ctx context.Context) {
	f := &foreman{hospital: h, jobs: map[uint64]*job{}}
	defer f.running.Wait()
	// The collector leaves a heap at its peak for as long as nothing is allocated.
	idle := time.AfterFunc(idleAfter, debug.FreeOSMemory)
	defer idle.Stop()
	for ctx.Err() == nil {
		if len(f.jobs) > 0 {
			idle.Reset(idleAfter)
		}
		d, newDuties := h.duties.get()
		seats, newSeats := h.seats.get()
		horizon, newHorizon := h.horizon.get()
		for _, j := range unwanted(f.jobs, d, seats, h.faulty()) {
			j.cancel()
			delete(f.jobs, j.form.Tally.Number)
		}
		numbers, rest := f.due(d, seats, horizon, time.Now())
		f.start(ctx, d, seats, numbers)
		var rested <-chan time.Time
		if rest > 0 {
			rested = time.After(rest)
		}
		select {
		case <-rested:
		case <-newHorizon:
		case <-newDuties:
		case <-newSeats:
		case <-ctx.Done():
		}
	}
}

// unwanted returns the jobs to drop: those whose tally is no longer owed, or whose records have gone.
//
// Nobody waits for a stalled hospital, so if it dropped each job at the seal it might never finish
// one. It keeps one on each such panel, since a late report is how it returns (rule 5).
func unwanted(jobs map[uint64]*job, d *duties, seats seats, faulty int) (dropped []*job) {
	late := map[string]*job{} // by panel
	for _, number := range slices.Sorted(maps.Keys(jobs)) {
		j := jobs[number]
		panel := j.form.Tally.Panel
		switch kept := late[panel]; {
		case seats.ready(panel) == nil:
		case d.owed[number] != nil:
			continue
		case j.reached() == finished || !ledger.WantsLate(ledger.DutyOn(d.record, panel), j.form.Spec, faulty, number):
		case kept == nil:
			late[panel] = j
			continue
		// One that has not got going may be the cause of the stall, so a newer one takes its place.
		case j.reached() > kept.reached() || kept.reached() == waiting:
			late[panel], j = j, kept
		}
		dropped = append(dropped, j)
	}
	return dropped
}

// due returns the tallies to start on, in order, and how long until one past the horizon is due too, or 0.
// The hospital owes those as well, so it starts one often enough never to look stalled (rule 5).
func (f *foreman) due(d *duties, seats seats, horizon uint64, now time.Time) (numbers []uint64, rest time.Duration) {
	for _, number := range slices.Sorted(maps.Keys(d.owed)) {
		if f.jobs[number] != nil || seats.ready(d.owed[number].Panel) == nil {
			continue
		}
		if rest = f.started.Add(seats.stall() / 4).Sub(now); number > horizon && rest > 0 {
			return numbers, rest
		}
		numbers, f.started = append(numbers, number), now
	}
	return numbers, 0
}

// stall returns the shortest time without a delivery that makes this hospital absent anywhere.
func (s seats) stall() time.Duration {
	shortest := time.Hour
	for _, seat := range s {
		shortest = min(shortest, time.Duration(seat.form.Spec.StallMs)*time.Millisecond)
	}
	return shortest
}

func (f *foreman) start(ctx context.Context, d *duties, seats seats, numbers []uint64) {
	teamJobs := map[string]int{}
	for _, j := range f.jobs {
		if j.reached() < delivering {
			teamJobs[j.form.Tally.Team]++
		}
	}
	var fresh []*job
	for _, number := range numbers {
		t := d.owed[number]
		seat := seats.ready(t.Panel)
		j := &job{hospital: f.hospital, form: seat.form, set: seat.set}
		j.form.Tally, j.form.Job, j.turn = t, d.jobs[number], firstTurn(t, j.form.Spec, teamJobs[t.Team])
		teamJobs[t.Team]++
		f.jobs[number], fresh = j, append(fresh, j)
	}
	// They queue here and in order, since goroutines start in any.
	slices.SortStableFunc(fresh, func(a, b *job) int { return a.turn.due.Compare(b.turn.due) })
	for _, j := range fresh {
		ctx, cancel := context.WithCancel(ctx)
		j.cancel = cancel
		shelf := f.scheduler.queueToFetch(j.turn, &j.form)
		f.running.Go(func() { j.run(ctx, shelf) })
	}
}
