package worker

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A step of a centred round is a proved report whose model reads each record's bins under all the finalists.
// A hospital keeps nothing of its reports on those. It runs each again, in the same tier and time slot, and so gets the same
// commitment with the same blinders. A restart, or an empty disk, then needs no path of its own.

// recalled has what those runs gave.
type recalled struct {
	bins        recordset.Bins
	commitments [][]byte
}

var errOtherBins = errors.New("a finalist does not give the bins that this hospital reported")

// step is an attempt at one.
func (t *task) step(ctx context.Context, modelMemory schedule.Room) error {
	if t.recalled == nil {
		modelMemory.Release() // the finalists need it
		if err := t.recallFinalists(ctx); err != nil {
			return err
		}
		modelMemory = t.queue()
	}
	return t.score(ctx, modelMemory)
}

// model returns the tally's file, or what a step has in its place.
func (t *task) model(ctx context.Context) ([]byte, error) {
	if t.recalled != nil {
		return t.recalled.bins, nil
	}
	return t.coordinator.Model(ctx)
}

func (t *task) recallFinalists(ctx context.Context) error {
	jobs, err := t.coordinator.(KeyHolder).Finalists(ctx)
	if err != nil {
		return err
	}
	t.coordinator.Reach(Running)
	r := &recalled{make(recordset.Bins, len(jobs)*t.set.Records.Len()), make([][]byte, len(jobs))}
	finalists := make([]*wire.Tally, len(jobs))
	var all errgroup.Group
	for i, job := range jobs {
		own := t.worker.newTask(job)
		all.Go(func() error {
			own.persist(ctx, own.queue(), func(ctx context.Context, modelMemory schedule.Room) error {
				results, commitment, err := own.recall(ctx, modelMemory)
				if err == nil {
					r.bins.Set(i, results)
					r.commitments[i], finalists[i] = slices.Clone(commitment), own.form.Tally
				}
				return err
			})
			if finalists[i] == nil {
				return errGivenUp
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	t.recalled, t.form.Finalists = r, finalists
	return nil
}

// recall is an attempt at a finalist's results. It leaves the task with the form of the report that was sealed, which was exact if it got no coin.
func (t *task) recall(ctx context.Context, modelMemory schedule.Room) (results *recordset.Results, commitment []byte, _ error) {
	t.room = modelMemory
	defer t.leaveRoom()
	m, err := t.fetch(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := t.reserve(ctx, t.toCompute(m)); err != nil {
		return nil, nil, err
	}
	work, err := t.proof.Work(ctx, &t.form)
	if err != nil {
		return nil, nil, err
	}
	cores, commit := proofCores{task: t, pauser: t.proof}, step{"commit_results", work.Commit, work.Evaluation, true}
	defer cores.release()
	for _, f := range []*form.Form{&t.form, t.form.Exact()} {
		if f == nil {
			break
		}
		if err := cores.run(ctx, commit, func(ctx context.Context, cores int) (err error) {
			results, commitment, err = t.proof.Run(ctx, f, cores, t.worker.proverSpeed.slotFor(commit, 1))
			return err
		}); err != nil {
			return nil, nil, err
		}
		if f.IsCarried(commitment) {
			t.form = *f
			return results, commitment, nil
		}
	}
	return nil, nil, errOtherBins
}
