package hospital

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// A foreman keeps one job going for each tally that is owed. It acts on the state of the ledger
// and not on its changes, so nothing depends on having seen every one. It is for one goroutine.
type foreman struct {
	*hospital
	jobs    map[uint64]*job // by tally
	running sync.WaitGroup
}

func (h *hospital) work(ctx context.Context) {
	f := &foreman{hospital: h, jobs: map[uint64]*job{}}
	defer f.running.Wait()
	for ctx.Err() == nil {
		d, newDuties := h.duties.get()
		seats, newSeats := h.seats.get()
		for _, j := range unwanted(f.jobs, d, seats, h.faulty()) {
			j.cancel()
			delete(f.jobs, j.form.Tally.Number)
		}
		f.start(ctx, d, seats)
		select {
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

func (f *foreman) start(ctx context.Context, d *duties, seats seats) {
	teamJobs := map[string]int{}
	for _, j := range f.jobs {
		if j.reached() < delivering {
			teamJobs[j.form.Tally.Team]++
		}
	}
	var fresh []*job
	for _, number := range slices.Sorted(maps.Keys(d.owed)) {
		t := d.owed[number]
		seat := seats.ready(t.Panel)
		if f.jobs[number] != nil || seat == nil {
			continue
		}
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
