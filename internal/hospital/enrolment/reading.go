package enrolment

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// bytesAtOnce bounds the files that are read side by side, since what a reading holds grows with its file. A larger one is read alone.
const bytesAtOnce = 512 << 20

// A reading is what a survey finds of one listed set.
type reading struct {
	st        *standing
	spec      *wire.ChallengeSpec
	committed []byte
	isDue     bool // the file must be read

	file recordsFile
	err  error
}

// plan completes a standing from the ledger, and finds whether its file must be read.
func (r *registrar) plan(st *standing, view *ledger.View, hurry bool) *reading {
	next := &reading{st: st}
	next.spec, next.committed, next.err = r.termsOf(st, view)
	switch {
	case next.err != nil:
	case !r.onCommand && st.enrolment == nil && !st.Retired:
		next.err = errAwaitsCommand
	case !r.files[st.Panel].isStale(st):
		next.file = r.files[st.Panel]
	case hurry && form.HasLargeRecords(next.spec):
		next.err = errStillReading
	default:
		next.isDue = true
		if r.onCommand && !st.open && !st.neverOpens {
			next.committed = nil // it can still be enrolled again, as it reads today
		}
	}
	return next
}

// read reads the files that are due.
func (r *registrar) read(ctx context.Context, readings []*reading) {
	crew, anyDue := r.newCrew(bytesAtOnce), false
	for _, next := range readings {
		if !next.isDue {
			continue
		}
		st, weight := next.st, int64(bytesAtOnce)
		if info, err := os.Stat(st.Path); err == nil && !info.IsDir() && !form.HasLargeRecords(next.spec) {
			weight = info.Size()
		}
		anyDue = true
		crew.start(weight, func() {
			next.file = recordsFile{stamp: stampOf(st.Path), idColumn: st.Limits.IDColumn}
			next.err = context.Cause(ctx)
			if next.err != nil {
				return
			}
			defer progress.Begin(ctx, "reading and committing to "+st.Path, 0).End()
			firstPixels := false
			if !r.onCommand && !st.Retired && r.site.MayHaveFirstPixels(next.spec) { // only a run depends on them
				firstPixels, next.err = r.site.KeepsFirstPixels(ctx, st.Panel, next.spec, st.Path)
				if next.err == nil {
					next.err = r.site.KeepPixels(st.Panel, firstPixels)
				}
			}
			if next.err != nil {
				return
			}
			loader := r.loader.WithIDColumn(st.Limits.IDColumn).WithFirstPixels(firstPixels)
			next.file.set, next.err = loader.LoadEnrolled(ctx, st.Path, st.Panel, next.spec, next.committed)
			if _, inRow := errors.AsType[*records.RowError](next.err); inRow && form.HasLargeRecords(next.spec) {
				next.file.fault = next.err
			}
		})
	}
	crew.Wait()
	if anyDue && !r.onCommand {
		debug.FreeOSMemory() // reading leaves several times a set's size in garbage, which an idle process would keep
	}
}

// fill completes a standing from its records file, and returns its problem.
func (r *registrar) fill(done *reading) error {
	st, err := done.st, cmp.Or(done.err, done.file.fault)
	st.set = done.file.set
	switch {
	case err != nil:
		return err
	case st.Retired:
		return errRetired
	case st.IsScored():
		return cmp.Or(st.Allow(done.spec), st.set.CheckSize(r.heavyBytes))
	}
	return st.Allow(done.spec)
}

// compareAhead makes, all together, the comparisons that [judge] is likely to ask for one by one. The sets remember the outcomes.
func (r *registrar) compareAhead(standings []*standing) {
	var forOverlap, forLikeness []recordset.Pair
	for i, st := range standings {
		for _, earlier := range standings[:i] {
			if st.problem != nil || earlier.problem != nil || st.neverOpens || earlier.neverOpens ||
				ledger.MayShareRecords(st.Panel, st.set.Spec, earlier.Panel, earlier.set.Spec) {
				continue
			}
			pair := recordset.Pair{Set: st.set, Other: earlier.set}
			forOverlap = append(forOverlap, pair, recordset.Pair{Set: earlier.set, Other: st.set})
			if r.onCommand || !(st.Limits.AllowLookAlikeRecords || earlier.Limits.AllowLookAlikeRecords) {
				forLikeness = append(forLikeness, pair)
			}
		}
	}
	recordset.FindOverlaps(forOverlap, r.runSideBySide)
	recordset.FindLookAlikes(forLikeness, r.runSideBySide)
}

func (r *registrar) runSideBySide(tasks []records.Task) {
	crew := r.newCrew(records.KeysAtOnce)
	defer crew.Wait()
	for _, task := range tasks {
		crew.start(int64(task.Records), task.Run)
	}
}

// A crew runs at most one task for each of the hospital's cores, and only so much weight at once. A heavier task runs alone.
type crew struct {
	sync.WaitGroup
	room        *semaphore.Weighted
	least, most int64
}

func (r *registrar) newCrew(weight int64) *crew {
	return &crew{room: semaphore.NewWeighted(weight), least: weight / int64(max(r.cores, 1)), most: weight}
}

// start waits until there is room.
func (c *crew) start(weight int64, task func()) {
	weight = min(max(weight, c.least), c.most)
	_ = c.room.Acquire(context.Background(), weight) // which fails only when its context ends
	c.Go(func() {
		defer c.room.Release(weight)
		task()
	})
}
