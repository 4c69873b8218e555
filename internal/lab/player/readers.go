package player

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/meter"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// PlayReaders makes the plan's reads from start on. The context sending ends when the teams are done.
type PlayReaders func(ctx, sending context.Context, start time.Time) *Reads

// Reads is what readers on a machine of their own were told.
type Reads struct {
	// Answered and Absent are by read, in the plan's order. The time is 0 if no answer came.
	Answered []time.Duration `json:"answered_ns"`
	Absent   []bool          `json:"absent"`
	// Scores has, by submission, a digest of each version of its score.
	Scores map[string][]string `json:"scores"`
	Seen   []link.Seen         `json:"seen"`
	CPU    time.Duration       `json:"cpu_ns"`
}

// HasReaders reports whether a player makes the reads, in the driver's place.
func (l *Layout) HasReaders() bool {
	return slices.ContainsFunc(l.Machines, func(m Machine) bool { return m.Readers })
}

// read is the whole part of the readers' machine until the clock stops. Like the driver, it must stay up.
func (p *player) read(ctx context.Context, setUp Notice) error {
	// This is at least how far this clock is ahead of the driver's, so no read is made before the history says that it was.
	ahead := time.Since(setUp.Sent)
	play, err := p.NewReaders(p.consortium.Trust, setUp.Submissions)
	if err := errors.Join(err, p.reach(SetUp, nil)); err != nil {
		return err
	}
	m, err := p.memory.await(ctx, func(m memory) bool { return m.Notice.Stage >= Running })
	if err != nil {
		return err
	}
	sending, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		_, _ = p.memory.await(sending, func(m memory) bool { return m.Notice.Stage >= Stopped })
	}()
	cpuBefore := meter.OwnCPU()
	reads := play(ctx, sending, m.Notice.Start.Add(ahead))
	reads.CPU = meter.OwnCPU() - cpuBefore
	return p.reach(Stopped, func(m *memory) { m.Status.Reads = reads })
}
