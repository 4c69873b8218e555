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

// A dispatcher keeps one task going for each tally that is owed. It acts on the state of the ledger
// and not on its changes, so nothing depends on having seen every one. It is for one goroutine.
type dispatcher struct {
	*hospital
	tasks   map[uint64]*task // by tally
	running sync.WaitGroup
	started time.Time // the latest task
}

func (h *hospital) work(ctx context.Context) {
	f := &dispatcher{hospital: h, tasks: map[uint64]*task{}}
	defer f.running.Wait()
	// The collector leaves a heap at its peak for as long as nothing is allocated.
	idle := time.AfterFunc(idleAfter, debug.FreeOSMemory)
	defer idle.Stop()
	for ctx.Err() == nil {
		if len(f.tasks) > 0 {
			idle.Reset(idleAfter)
		}
		d, newDuties := h.duties.get()
		seats, newSeats := h.seats.get()
		window, newWindow := h.window.get()
		for _, j := range unwanted(f.tasks, d, seats, h.faulty()) {
			j.cancel()
			delete(f.tasks, j.form.Tally.Number)
		}
		numbers, rest := f.due(d, seats, window, time.Now())
		f.start(ctx, d, seats, numbers)
		var rested <-chan time.Time
		if rest > 0 {
			rested = time.After(rest)
		}
		select {
		case <-rested:
		case <-newWindow:
		case <-newDuties:
		case <-newSeats:
		case <-ctx.Done():
		}
	}
}

// unwanted returns the tasks to drop: those whose tally is no longer owed, or whose records have gone.
//
// Nobody waits for a stalled hospital, so if it dropped each task at the seal it might never finish
// one. It keeps one on each such panel, since a late report is how it returns (rule 5).
func unwanted(tasks map[uint64]*task, d *duties, seats seats, faulty int) (dropped []*task) {
	late := map[string]*task{} // by panel
	for _, number := range slices.Sorted(maps.Keys(tasks)) {
		j := tasks[number]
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

// due returns the tallies to start on, in order, and how long until one past the window is due too, or 0.
// The hospital owes those as well, so it starts one often enough never to look stalled (rule 5).
func (f *dispatcher) due(d *duties, seats seats, window uint64, now time.Time) (numbers []uint64, rest time.Duration) {
	for _, number := range slices.Sorted(maps.Keys(d.owed)) {
		if f.tasks[number] != nil || seats.ready(d.owed[number].Panel) == nil {
			continue
		}
		if rest = f.started.Add(seats.stall() / 4).Sub(now); number > window && rest > 0 {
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

func (f *dispatcher) start(ctx context.Context, d *duties, seats seats, numbers []uint64) {
	teamTasks := map[string]int{}
	for _, j := range f.tasks {
		if j.reached() < delivering {
			teamTasks[j.form.Tally.Team]++
		}
	}
	var fresh []*task
	for _, number := range numbers {
		t := d.owed[number]
		seat := seats.ready(t.Panel)
		j := &task{hospital: f.hospital, form: seat.form, set: seat.set}
		j.form.Tally, j.form.Job, j.turn = t, d.jobs[number], firstTurn(t, j.form.Spec, teamTasks[t.Team])
		teamTasks[t.Team]++
		f.tasks[number], fresh = j, append(fresh, j)
	}
	// They queue here and in order, since goroutines start in any.
	slices.SortStableFunc(fresh, func(a, b *task) int { return a.turn.due.Compare(b.turn.due) })
	for _, j := range fresh {
		ctx, cancel := context.WithCancel(ctx)
		j.cancel = cancel
		modelMemory := f.scheduler.queueToFetch(j.turn, &j.form)
		f.running.Go(func() { j.run(ctx, modelMemory) })
	}
}
