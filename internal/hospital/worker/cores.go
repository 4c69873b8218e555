package worker

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
)

// A step is a part of a proof that asks for cores of its own.
type step struct {
	name string
	inferenceprover.Step
	evaluation time.Duration // of the model, beside that
	// needsSlot is set if it reads addresses that depend on the records.
	needsSlot bool
}

// proofCores holds the cores for some steps of a proof that follow each other at once.
type proofCores struct {
	*task
	pauser schedule.Pauser
	permit *schedule.Permit
}

// run waits for the cores that a step can use, and runs it on them. Where its time could depend on the records it has a time slot, so that
// neither the request for the coin nor the report shows how long those really took. After an error, only release may be called.
func (c *proofCores) run(ctx context.Context, s step, work func(ctx context.Context, cores int) error) error {
	if c.tier != schedule.Ordinary {
		return c.runYielded(ctx, s, work)
	}
	speed, scheduler := &c.worker.proverSpeed, c.worker.scheduler
	serial := speed.scale(s.Serial)
	least, most := scheduler.CoresFor(serial, speed.slotFor(s, 1)-serial)
	if s.Parts > 0 {
		least, most = min(least, s.Parts), min(most, s.Parts)
	}
	if c.permit == nil {
		c.permit = scheduler.QueueForCores(c.turn, least, most)
	} else {
		c.permit.Requeue(least, most)
	}
	queued := steps.Time("queue")
	cores, err := c.permit.Wait(ctx)
	queued()
	if err != nil {
		return err
	}
	c.coordinator.Reach(Running)
	defer steps.Time(s.name)()
	if !s.needsSlot {
		return work(ctx, cores)
	}
	length, delay := speed.slotFor(s, cores), time.Duration(0)
	if pace := c.worker.hooks.Pace; pace != nil {
		length, delay = pace(length)
	}
	return schedule.NewProofSlot(length).Run(ctx, func() error {
		time.Sleep(delay)
		return work(ctx, cores)
	}, schedule.Sleep)
}

func (c *proofCores) release() {
	if c.permit != nil {
		c.permit.Release()
		c.permit = nil
	}
}

// runYielded is run for a long proof, which takes all the cores and pauses whenever other work waits for them.
func (c *proofCores) runYielded(ctx context.Context, s step, work func(ctx context.Context, cores int) error) error {
	cores := c.worker.scheduler.Cores.Capacity
	y := c.worker.scheduler.NewYielder(c.pauser, c.tier, c.turn, c.nearlyStalled).In(c.room)
	defer y.Release()
	c.coordinator.Reach(Running)
	defer steps.Time(s.name)()
	return schedule.NewProofSlot(c.worker.proverSpeed.slotFor(s, cores)).Run(ctx, func() error { return work(ctx, cores) }, y.Advance)
}
