package tallies

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// groupLinger is how long a checked report waits for the rest of its tally, at most, unless the queue is long.
	groupLinger = 700 * time.Millisecond
	// A group this large is worth a sync by itself. It is also a small part of the hospitals' credit.
	groupReports, groupBytes = 64, 4 << 20
	// mostGrouped reports hold half of all that credit. Groups would then soon wait for reports that nobody has the credit to send, so all are closed.
	mostGrouped = 1024
)

// A reportGroup is reports of one tally that share a sync and a vouch.
//
// No score is published any sooner for a vouch on some of its reports. So while the hospitals that are
// still to report are seen to be at work, a member waits for them. A tally then costs one or two syncs and
// changes its record on the ledger once or twice, where it would do so in every block.
// The last report ends the wait, and so does the first if no other is expected.
type reportGroup struct {
	arrivals []*arrival
	bytes    int
	closed   chan struct{}   // no more reports join
	crowded  <-chan struct{} // see mostGrouped

	stored chan struct{} // the fields below are set before this is closed
	vouch  *batchHandle
	err    error
}

// grouped counts the reports in all open groups. It is safe for concurrent use.
type grouped struct {
	reports atomic.Int64
	crowded wait.Latest[struct{}]
}

// storeAndVouch finishes a report's check, and stores it with its group. Unless its tally is sealed, it syncs it and then vouches for it.
func (w *Worker) storeAndVouch(d *tallyState, a *arrival) (*batchHandle, error) {
	g, first := w.joinGroup(d, a)
	if first {
		w.storeGroup(d, g)
	}
	<-g.stored
	if a.isInDoubt() {
		return nil, errInDoubt
	}
	return g.vouch, g.err
}

// storeGroup waits until a group is closed, stores it, and vouches for those of its reports that are not in doubt.
func (w *Worker) storeGroup(d *tallyState, g *reportGroup) {
	defer close(g.stored)
	select {
	case <-g.closed:
	case <-g.crowded:
	case <-time.After(w.load.linger(groupLinger, d.stall)):
	}
	d.mu.Lock()
	if d.group == g {
		d.closeGroup()
	}
	d.mu.Unlock()
	w.grouped.reports.Add(-int64(len(g.arrivals)))
	// In order of seat, every member names a tally's reports in the same bytes, which a block holds once.
	slices.SortFunc(g.arrivals, func(x, y *arrival) int { return cmp.Compare(x.seat(), y.seat()) })
	// The disk works while the checks are finished. A report that then proves false is its seat's first, and so is kept as evidence anyway.
	stored := make(chan error)
	go func() { stored <- w.storeReports(d, g.arrivals) }()
	closeWidest(g.arrivals)
	good := slices.DeleteFunc(slices.Clone(g.arrivals), (*arrival).isInDoubt)
	d.mu.Lock()
	for _, a := range g.arrivals {
		d.grouped[a.seat()] = !a.isInDoubt() // so that those in doubt gather again
	}
	d.mu.Unlock()
	g.err = <-stored
	if g.err != nil || len(good) == 0 {
		return
	}
	var vouch wire.Vouch
	for _, a := range good {
		if a.form.Tally.Seal == nil {
			vouch.Reports = append(vouch.Reports, a.ref()...)
		}
	}
	if len(vouch.Reports) > 0 {
		g.vouch = w.vouches.add(&vouch)
		monitor.Reached(w.Log, d.id, "vouched")
	}
	d.noteStored(good)
}

// storeReports waits for no sync if all the reports came after their seal, since those get no vouch.
func (w *Worker) storeReports(d *tallyState, arrivals []*arrival) error {
	reports, store := make([][]byte, len(arrivals)), w.Blobs.AppendEvidence
	for i, a := range arrivals {
		reports[i] = a.blob
		if a.form.Tally.Seal == nil {
			store = w.Blobs.PutEvidence
		}
	}
	return store(d.id, reports...)
}

// joinGroup adds a report to its tally's open group, and reports whether it is the first there.
func (w *Worker) joinGroup(d *tallyState, a *arrival) (_ *reportGroup, first bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.group == nil {
		d.group, first = &reportGroup{closed: make(chan struct{}), stored: make(chan struct{})}, true
		_, d.group.crowded = w.grouped.crowded.Get()
	}
	if w.grouped.reports.Add(1) >= mostGrouped {
		w.grouped.crowded.Set(struct{}{})
	}
	g := d.group
	g.arrivals, g.bytes = append(g.arrivals, a), g.bytes+len(a.blob)
	d.grouped[a.seat()] = true
	sealed := d.seal != nil || a.form.Tally.Seal != nil
	if sealed || len(g.arrivals) >= groupReports || g.bytes >= groupBytes || !w.expectsMore(d) {
		d.closeGroup()
	}
	return g, first
}

// closeGroup has the open group stored now, if there is one. The caller holds the lock.
func (d *tallyState) closeGroup() {
	if d.group != nil {
		close(d.group.closed)
		d.group = nil
	}
}
