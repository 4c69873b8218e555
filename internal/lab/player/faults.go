package player

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// playFaults plays every fault while the clock runs, and ends those that outlast it.
func (p *player) playFaults(life, running context.Context, start time.Time) error {
	work, running := errgroup.WithContext(running)
	status, _, _ := p.status.get()
	work.Go(func() error {
		p.hangProvers(running, start)
		return nil
	})
	work.Go(func() error { return p.failWorkers(running, start) })
	for i := range p.Plan.Withdrawals {
		work.Go(func() error { return p.withdraw(running, start, i) })
	}
	for i, f := range p.Plan.Faults {
		work.Go(func() error {
			// A player that is only late still plays every fault, however little of its time is left.
			past := status.Restarts > 0 && time.Since(start) > f.End()
			if past || !wait.Until(running, start.Add(f.At.Duration())) {
				return nil
			}
			victims, err := p.victims(running, i)
			for _, victim := range victims {
				work.Go(func() error { return p.playFault(life, running, start, f, p.nodesOf(f)[victim]) })
			}
			return err
		})
	}
	return work.Wait()
}

// hangProvers goes on for as long as submissions arrive.
func (p *player) hangProvers(running context.Context, start time.Time) {
	every, random := p.Plan.ProversHangEvery.Duration(), draw.Stream(p.Plan.Seed, "hung provers")
	hospitals := p.nodesOf(workload.Fault{Who: workload.Hospital})
	for at := every; every > 0 && at < p.Plan.PhasesEnd() && wait.Until(running, start.Add(at)); at += every {
		if n := hospitals[random.IntN(len(hospitals))]; n.own {
			n.SignalProvers(syscall.SIGSTOP)
		}
	}
}

// victims waits, for a fault on members, until the driver has said who led at each earlier one on the proposer.
func (p *player) victims(running context.Context, fault int) ([]int, error) {
	m, err := p.memory.await(running, func(m memory) bool { return p.Plan.Decided(fault, m.Notice.Leaders) })
	if err != nil {
		return nil, nil // the clock stopped first
	}
	victims, err := p.Plan.Victims(m.Notice.Leaders)
	if err != nil {
		return nil, err
	}
	return victims[fault], nil
}

func (p *player) playFault(life, running context.Context, start time.Time, f workload.Fault, n *node) error {
	if !n.own && f.Do != workload.Cut {
		return nil
	}
	n.turn.Lock()
	defer n.turn.Unlock()
	say := func(what string) {
		if n.own {
			p.Say("%4.0f s: %s %s on %s", time.Since(start).Seconds(), f.Do, what, n.Name)
		}
	}
	if f.Do.IsLie() || losesDisk(f) {
		n.endRebuild()
	}
	say("begins")
	played := checker.Fault{Node: n.Name, Do: f.Do, From: time.Now(), To: start.Add(min(f.End(), p.Plan.Deadline()))}
	undo, err := p.inflict(f, n)
	played.Took = time.Since(played.From)
	err = errors.Join(err, spoilDisk(f, n), p.notePlayed(n, played)) // in case this player does not live to see it end
	if err == nil {
		if losesDisk(f) && !f.Who.IsHospital() {
			p.followRebuild(life, n, played.From)
		}
		if f.For != nil {
			wait.Until(running, start.Add(f.End()))
		} else {
			<-running.Done()
		}
		if life.Err() != nil {
			return nil
		}
		played.To = time.Now()
		err = errors.Join(undo(), p.notePlayed(n, played))
	}
	if err != nil {
		return fmt.Errorf("playing %s on %s: %w", f.Do, n.Name, err)
	}
	say("ends")
	return nil
}

// notePlayed keeps a fault's real times, by which the checker judges.
func (p *player) notePlayed(n *node, f checker.Fault) error {
	if !n.own {
		return nil
	}
	return p.remember(func(m *memory) {
		others := slices.DeleteFunc(slices.Clone(m.Status.Faults), func(g checker.Fault) bool { return g.Node == f.Node && g.From.Equal(f.From) })
		m.Status.Faults = append(others, f)
	})
}

func (p *player) inflict(f workload.Fault, n *node) (undo func() error, err error) {
	switch f.Do {
	case workload.Pause:
		n.Pause()
		return func() error { n.Resume(); return nil }, nil
	case workload.Cut:
		n.network.SetCut(true)
		return func() error { n.network.SetCut(false); return nil }, nil
	case workload.Slow:
		n.network.SetDelay(time.Duration(f.DelayMS) * time.Millisecond)
		return func() error { n.network.SetDelay(0); return nil }, nil
	case workload.Kill, workload.Wipe, workload.Rollback:
		p.meter.Settle(n.Name)
		n.Kill()
		return func() error {
			if losesDisk(f) {
				n.lostDisk.Store(true)
			}
			err := n.Start()
			p.meter.Watch(n.Name, n.PID())
			return err
		}, nil
	default:
		return func() error { return rogue.Tell(n.Folder, "") }, rogue.Tell(n.Folder, f.Do)
	}
}

func losesDisk(f workload.Fault) bool { return f.Do == workload.Wipe || f.Do == workload.Rollback }

// spoilDisk empties a killed node's data folder, or puts its backup there, if the fault asks for that.
func spoilDisk(f workload.Fault, n *node) error {
	if losesDisk(f) {
		n.disk.Lock()
		defer n.disk.Unlock()
	}
	switch f.Do {
	case workload.Wipe:
		return os.RemoveAll(n.Data())
	case workload.Rollback:
		return errors.Join(os.RemoveAll(n.Data()), CopyTree(n.backup(), n.Data()))
	default:
		return nil
	}
}
