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
	started time.Time // when the latest task was started
}

func (h *hospital) work(ctx context.Context) {
	d := &dispatcher{hospital: h, tasks: map[uint64]*task{}}
	defer d.running.Wait()
	// The collector leaves a heap at its peak for as long as nothing is allocated.
	idle := time.AfterFunc(idleAfter, debug.FreeOSMemory)
	defer idle.Stop()
	for ctx.Err() == nil {
		if len(d.tasks) > 0 {
			idle.Reset(idleAfter)
		}
		asked, newDuties := h.duties.get()
		seats, newSeats := h.seats.get()
		window, newWindow := h.window.get()
		for _, t := range unwanted(d.tasks, asked, seats, h.faulty()) {
			t.cancel()
			delete(d.tasks, t.form.Tally.Number)
		}
		numbers, rest := d.due(asked, seats, window, time.Now())
		d.start(ctx, asked, seats, numbers)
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
// One whose tally's noise has been widened is dropped too, and so started again. So is a round under way that the policy
// no longer allows, whose report could otherwise wait for the members for any time.
//
// Nobody waits for a stalled hospital, so if it dropped each task at the seal it might never finish
// one. It keeps one on each such panel, since a late report is how it stops being absent.
func unwanted(tasks map[uint64]*task, asked *duties, seats seats, faulty int) (dropped []*task) {
	late := map[string]*task{} // by panel
	for _, number := range slices.Sorted(maps.Keys(tasks)) {
		t := tasks[number]
		panel := t.form.Tally.Panel
		switch kept := late[panel]; {
		case seats.ready(panel) == nil:
		case asked.owed[number] != nil:
			withdrawn := t.form.Job != nil && t.reached() != waiting &&
				ledger.Objects(seats[panel].policy, t.form.Job, ledger.DutyOn(asked.record, panel).GetSpent()) != ""
			if !withdrawn && asked.owed[number].NoiseWidth == t.form.Tally.NoiseWidth {
				continue
			}
		case t.reached() == finished || !ledger.WantsLate(ledger.DutyOn(asked.record, panel), t.form.Spec, faulty, number):
		case kept == nil:
			late[panel] = t
			continue
		// One that has not got going may be the cause of the stall, so a newer one takes its place.
		case t.reached() > kept.reached() || kept.reached() == waiting:
			late[panel], t = t, kept
		}
		dropped = append(dropped, t)
	}
	return dropped
}

// due returns the tallies to start on now, in order. The window is the last tally that the members advise starting on.
// The hospital owes later ones as well, so it starts one of those often enough never to look stalled,
// and rest is how long it is until the next, or 0 if none is waiting.
func (d *dispatcher) due(asked *duties, seats seats, window uint64, now time.Time) (numbers []uint64, rest time.Duration) {
	for _, number := range slices.Sorted(maps.Keys(asked.owed)) {
		if d.tasks[number] != nil || seats.ready(asked.owed[number].Panel) == nil {
			continue
		}
		rest = d.started.Add(seats.stall() / 4).Sub(now)
		if number > window && rest > 0 {
			return numbers, rest
		}
		numbers, d.started = append(numbers, number), now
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

func (d *dispatcher) start(ctx context.Context, asked *duties, seats seats, numbers []uint64) {
	teamTasks := map[string]int{}
	for _, t := range d.tasks {
		if t.reached() < delivering && t.form.Tally.Rescores == 0 {
			teamTasks[t.form.Tally.Team]++
		}
	}
	var fresh []*task
	for _, number := range numbers {
		owed := asked.owed[number]
		seat := seats.ready(owed.Panel)
		t := &task{hospital: d.hospital, form: seat.form, set: seat.set}
		t.form.SetTally(owed)
		t.form.Job, t.turn = asked.jobs[number], firstTurn(owed, t.form.Spec, teamTasks[owed.Team])
		teamTasks[owed.Team]++
		d.tasks[number], fresh = t, append(fresh, t)
	}
	// They queue here and in order, since goroutines start in any.
	slices.SortStableFunc(fresh, func(a, b *task) int { return a.turn.due.Compare(b.turn.due) })
	for _, t := range fresh {
		ctx, cancel := context.WithCancel(ctx)
		t.cancel = cancel
		modelMemory := d.scheduler.queueToFetch(t.turn, &t.form)
		d.running.Go(func() { t.run(ctx, modelMemory) })
	}
}
