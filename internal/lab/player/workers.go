package player

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// addWorkers starts the further machines that the workload gives a hospital. One that is to favour a model gets none, since they would tell the truth.
func (p *player) addWorkers(ctx context.Context, n *node) error {
	if p.Plan.Workers == nil || n.index >= p.Plan.Workers.Hospitals || n.suffers[workload.Favour] {
		return nil
	}
	for i := range p.Plan.Workers.Each {
		const cores = 2
		w, err := n.StartWorker(ctx, fmt.Sprintf("%s-worker-%d", n.Name, i+1), cores)
		if err != nil {
			return err
		}
		p.workers = append(p.workers, w)
		if err := w.Join(ctx); err != nil {
			return err
		}
	}
	return nil
}

// failWorkers kills or pauses this machine's workers in turn, for as long as submissions arrive. Each is back before its next turn.
func (p *player) failWorkers(running context.Context, start time.Time) error {
	var work errgroup.Group
	for i, w := range p.workers {
		every, random := p.Plan.Workers.FailEvery.Duration(), draw.Stream(p.Plan.Seed, "failing workers", i)
		round := every * time.Duration(len(p.workers))
		work.Go(func() (err error) {
			for at := every * time.Duration(i+1); err == nil && every > 0 && at < p.Plan.PhasesEnd() && wait.Until(running, start.Add(at)); at += round {
				if random.IntN(2) == 0 {
					w.Kill()
				} else {
					w.Pause()
				}
				wait.For(running, time.Duration(random.Int64N(int64(round))))
				w.Resume()
				err = w.Start()
			}
			return err
		})
	}
	return work.Wait()
}

func (p *player) stopWorkers() {
	for _, w := range p.workers {
		w.Stop()
		log, _ := os.ReadFile(w.Log()) // only for the progress line
		p.Say("%s has computed %d jobs", w.Name, bytes.Count(log, []byte("computed a job")))
	}
	p.workers = nil
}
