package worker

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
)

const (
	// mostRestarts is how often a large run loses its work to other models. After that it goes in parts, and gives way between those.
	mostRestarts = 1
	// partTime is how much of the run's slot such a part takes. The run has a third of a busy hospital, so a part lasts a quarter of the usual stall time at most.
	partTime = 5 * time.Second
	// exitTime is for freeing the memory of a run's child, each time that it gives way.
	exitTime = 500 * time.Millisecond
)

// parts is a large run that can give its memory up, and go on later. Held to its end, that memory would keep other challenges'
// heavy models waiting until the hospital was absent there.
//
// The run has one slot and one limit, as a whole one does. A part is a fixed stretch of that slot, and no set of records:
// the team can time each part with heavy models of its own, and would see which records had taken long.
// For the same reason a run that has finished goes on as if it had not, until its slot ends.
type parts struct {
	*schedule.Slot
	each   time.Duration // the length of a part
	redone time.Duration // the most that an interruption costs, which is the batches under way
	ending time.Duration // the most that it takes to end the work, since counting cannot be interrupted

	interruptions int
	done          sandbox.Progress
	counts        []uint64 // once the work has finished
	isOver        bool     // once the slot has too
}

func newParts(b budget, cores int) *parts {
	redone := b.scaled(b.perRecord() * time.Duration(b.Batch))
	return &parts{Slot: schedule.NewSlot(b.slot(cores)), each: max(partTime, redone*3/2), redone: redone, ending: b.counting()}
}

// attempt calls work, unless that has finished before, and returns when the slot ends.
// If the memory is wanted at the end of a part, it ends the work there and returns ErrChangedTier.
func (p *parts) attempt(ctx context.Context, work func(context.Context) ([]uint64, error), advance schedule.Clock, isWanted func() bool) error {
	working, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	left := p.each
	err := p.Run(working, func() (err error) {
		if p.counts == nil {
			p.counts, err = work(working)
		}
		return err
	}, func(inSlot context.Context, most time.Duration) time.Duration {
		if left == 0 && isWanted() {
			giveWay(schedule.ErrChangedTier)
			schedule.Sleep(ctx, p.ending)
			return 0
		}
		if left == 0 {
			left = p.each
		}
		passed := min(advance(inSlot, min(most, left)), left)
		left -= passed
		return passed
	})
	if err == nil {
		p.isOver = true
		return nil
	}
	p.interruptions++
	p.Rewind(p.redone)
	return cmp.Or(context.Cause(working), err) // the work's own word for being ended may have come first
}

// countInParts makes one attempt at a run in parts. Each attempt loads the model, even if nothing is left for it to do.
func (t *task) countInParts(ctx context.Context, m recordset.Subject, b budget) ([]uint64, error) {
	cores := t.worker.scheduler.Cores.Capacity
	if t.parts == nil {
		t.parts = newParts(b, cores)
	}
	p := t.parts
	if p.isOver {
		return p.counts, nil
	}
	b.records += p.interruptions * b.Batch * min(cores, b.MostCores) // the limit and the padding allow for what is done twice
	err := t.runYielding(ctx, b, &p.done, func(run *sandbox.Run, advance schedule.Clock) error {
		err := p.attempt(ctx, func(ctx context.Context) ([]uint64, error) { return t.predictAndCount(ctx, run, m, b) }, advance, t.worker.scheduler.Heavy.IsWanted)
		// The next model waits for the child's memory. That is freed far sooner if the work had finished before this attempt.
		run.Close()
		for left := b.scaled(exitTime); left > 0 && ctx.Err() == nil; {
			left -= advance(ctx, left)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	t.parts = &parts{counts: p.counts, isOver: true} // without the predictions, since many reports can wait to be delivered
	return p.counts, nil
}
