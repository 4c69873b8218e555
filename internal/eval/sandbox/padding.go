package sandbox

import (
	"runtime"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

const (
	// Blank records pay if a record costs this much. One goes before each so many real ones, and stands for those with a margin for the machine's own unevenness.
	leastMeasured = 100_000
	blankEvery    = 16
	blankMargin   = 1.1
)

// A padding says how much processor time a child's predicting must take. It is sent with the records.
type padding struct {
	Whole time.Duration
	// If IsMeasured, each record is instead given what a blank one takes, and Uneven more as far as Whole allows.
	IsMeasured bool
	Uneven     time.Duration
	// Reading is what it must take to read each patient, if sides vary and nothing else is uneven.
	Reading time.Duration
}

// PadTo makes Predict keep its cores busy until it has used so much processor time. Other work on
// the machine then slows it alike whatever the records hold, which would not be so if it rested.
//
// Most of a large network's work takes no longer on any record than on a blank one, and that is well under its cost.
// So the child times such a model on blank records, and pads only to that time and the cost of the other steps.
func (r *Run) PadTo(least time.Duration) {
	p := r.plan
	// Steps get their share of the whole, since their bare cost has no margin, and does not allow for a slow machine.
	shareOf := func(cost uint64) time.Duration {
		return time.Duration(float64(cost) / float64(max(p.Cost, 1)) * float64(least) / float64(max(r.request.Records, 1)))
	}
	switch {
	case p.Blanks(r.request.Records) > 0:
		r.request.padding = padding{Whole: least, IsMeasured: true, Uneven: shareOf(p.Cost - p.Model.Cost + p.Model.UnevenCost)}
	case r.request.Pads && !p.Model.Uneven:
		r.request.padding = padding{Reading: shareOf(p.Cost - p.Model.Cost)}
	default:
		r.request.padding = padding{Whole: least}
	}
}

// Blanks returns the most blank records that a padded run adds to so many real ones.
func (p Plan) Blanks(records int) int {
	if m := p.Model; m == nil || !m.Uneven || p.Batch > 1 || p.Cost < leastMeasured || m.UnevenCost >= m.Cost*3/4 || records <= 2 {
		return 0
	}
	return (records + blankEvery - 1) / blankEvery
}

// A padder carries out a padding in a child. Its blank records are spread through the run, and so meet
// what the real ones do: other threads, and a machine whose speed changes. It is safe for concurrent use.
type padder struct {
	padding
	records int
	began   time.Duration

	mu        sync.Mutex
	blanks    int
	took      time.Duration // by all of those
	hasFailed bool          // on one of them, whose time then says nothing
}

func newPadder(req *request) *padder {
	return &padder{padding: req.padding, records: req.Records, began: ownCPUTime()}
}

// before runs a blank record, if it is the turn of one.
func (p *padder) before(record int, s *session, space *workspace) error {
	if !p.IsMeasured || record%blankEvery != min(s.Threads, blankEvery-1, p.records-1) { // not the first, which touches fresh memory
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := cputime.Thread()
	ok, err := s.run(space, s.blank(space))
	took := cputime.Thread() - began
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blanks, p.took, p.hasFailed = p.blanks+1, p.took+took, p.hasFailed || !ok
	return err
}

// read makes a record ready, and keeps the thread busy for the rest of the time for that. Any excess comes off the next record's.
func (p *padder) read(space *workspace, read func() error) error {
	if p.Reading == 0 {
		return read()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	end := cputime.Thread() + p.Reading - space.overread
	err := read()
	for space.overread = -1; space.overread < 0; {
		space.overread = cputime.Thread() - end
	}
	return err
}

// end returns the processor time at which the padding is done, as far as is known yet.
func (p *padder) end() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blanks == 0 || p.hasFailed {
		return p.began + p.Whole
	}
	asBlanks, uneven := float64(p.took)/float64(p.blanks)*float64(p.records), float64(p.Uneven)*float64(p.records)
	return p.began + p.took + time.Duration(min(blankMargin*asBlanks+uneven, max(blankMargin*asBlanks, float64(p.Whole))))
}

// finish keeps a thread busy that has no more records.
func (p *padder) finish() {
	for ownCPUTime() < p.end() {
	}
}
