package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const hangProvers workload.Action = "hang the provers of"

func drawFrom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawnSpan(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(drawFrom(random, time.Second, 4*time.Second, 14*time.Second))))
}

// hit does something to some nodes, and ends that after a while.
func (r *drawnRun) hit(do workload.Action, length time.Duration, nodes ...*local.Node) error {
	var all errgroup.Group
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
		all.Go(func() (err error) {
			switch do {
			case workload.Kill, workload.Wipe:
				n.Kill()
				if do == workload.Wipe {
					err = r.removeData(n)
				}
				time.Sleep(length)
				return errors.Join(err, n.Start())
			case workload.Pause:
				n.Pause()
				defer n.Resume()
			case hangProvers:
				n.SignalProvers(syscall.SIGSTOP)
			default:
				err = rogue.Tell(n.Folder, do)
			}
			time.Sleep(length)
			return errors.Join(err, rogue.Tell(n.Folder, ""))
		})
	}
	r.note("%s %v for %v", do, names, length.Round(100*time.Millisecond))
	return all.Wait()
}

func (r *drawnRun) removeData(n *local.Node) error {
	if n == r.Hospitals[0] {
		r.firstDisk.Lock()
		defer r.firstDisk.Unlock()
	}
	return os.RemoveAll(n.Data())
}

// stumble kills and pauses a few nodes at a time, until ctx ends.
func (r *drawnRun) stumble(ctx context.Context) (err error) {
	random, nodes := r.stream("faults of the upgrade"), slices.Concat(r.Members[:4], r.Hospitals[:3], []*local.Node{r.worker.Node})
	for round := 1; err == nil && wait.For(ctx, time.Duration(random.IntN(100*round*round))*time.Millisecond); round++ {
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		err = r.hit(drawFrom(random, workload.Kill, workload.Kill, workload.Pause), time.Duration(random.IntN(500))*time.Millisecond, nodes[:drawFrom(random, 1, 2, 4)]...)
	}
	return err
}

// startFaults hits one member at a time or all at once, up to two hospitals, and the worker, while three members join.
// Some seeds first lose two members' disks. Those spare the hospitals', since such a hospital would rightly retire its records (promise 291).
func (r *drawnRun) startFaults(ctx context.Context, work *errgroup.Group) {
	end, recovers := time.Now().Add(drawnLength), r.stream("recovery").IntN(3) == 0
	repeat := func(name string, fault func(*rand.Rand) error) (err error) {
		for random := r.stream(name); err == nil && wait.For(ctx, drawnSpan(random)/2) && time.Now().Before(end); {
			err = fault(random)
		}
		return err
	}
	work.Go(func() error {
		if recovers {
			if err := r.loseTwoDisks(ctx); err != nil {
				return err
			}
		}
		work.Go(func() error {
			wait.For(ctx, 2*drawnSpan(r.stream("growth")))
			r.note("three members are to join")
			return r.Change(ctx, r.growth)
		})
		return repeat("members", func(random *rand.Rand) error { return r.hitMembers(ctx, random) })
	})
	honest := []workload.Action{workload.Kill, workload.Pause, hangProvers, workload.Wipe}
	if recovers {
		honest = honest[:3]
	}
	for name, lane := range map[string]struct {
		nodes   []*local.Node
		actions []workload.Action
	}{
		"the worker":         {[]*local.Node{r.worker.Node}, honest[:3]},
		"the first hospital": {r.Hospitals[:2], append(slices.Clone(honest), rogue.Misfit)},
		"other hospitals":    {r.Hospitals[2:], append(slices.Clone(honest), workload.Stall, workload.Cheat, workload.Split, workload.Favour, workload.Recommit, rogue.Misfit)},
	} {
		work.Go(func() error {
			return repeat(name, func(random *rand.Rand) error {
				return r.hit(drawFrom(random, lane.actions...), drawnSpan(random), drawFrom(random, lane.nodes...))
			})
		})
	}
}

func (r *drawnRun) loseTwoDisks(ctx context.Context) error {
	random := r.stream("lost disks")
	wait.For(ctx, 4*time.Second+drawnSpan(random))
	if err := r.hit(workload.Wipe, time.Second, r.Members[random.IntN(3):][:2]...); err != nil {
		return err
	}
	defer r.note("the recovery is over")
	for { // until the members have found that the ledger has stopped
		if err := r.Recover(ctx, &wire.RecoverRequest{NothingLost: true}); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED || !wait.For(ctx, time.Second) {
			return err
		}
	}
}

func (r *drawnRun) hitMembers(ctx context.Context, random *rand.Rand) error {
	if random.IntN(6) == 0 {
		return r.hit(drawFrom(random, workload.Kill, workload.Pause), drawnSpan(random)/2, r.Members...)
	}
	const joined = "has joined the ledger"
	n := drawFrom(random, r.Members[:4]...)
	do, before := drawFrom(random, workload.Kill, workload.Pause, workload.Wipe, workload.Cheat, workload.Censor, workload.Mislead), timesInLog(n, joined)
	err := r.hit(do, drawnSpan(random), n)
	for err == nil && do == workload.Wipe && timesInLog(n, joined) == before { // it counts as faulty until then
		if !wait.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s has not joined again: %w", n.Name, context.Cause(ctx))
		}
	}
	return err
}
