package bench

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
)

// leaderPatience is how long the driver asks how far the ledger has come, before it takes it to have stopped.
const leaderPatience = 500 * time.Millisecond

// followFaults names the leaders for each fault on the proposer, and returns once every fault that ends has ended.
func (d *driver) followFaults(ctx context.Context, c *client.Client) {
	var naming sync.WaitGroup
	defer naming.Wait()
	for i, f := range d.plan.Faults {
		if f.Who != workload.Proposer {
			continue
		}
		naming.Go(func() {
			if f.At.Duration() <= d.plan.Calm() && wait.Until(ctx, d.start.Add(f.At.Duration())) {
				asking, cancel := context.WithTimeout(ctx, leaderPatience)
				defer cancel()
				c.Consortium(asking)                                          // only for its height
				leaders := consensus.Proposers(d.trust, d.greatestHeight()+1) // the founders' turns, which a resize makes a guess
				for newcomer := len(leaders); newcomer < d.plan.AllMembers(); newcomer++ {
					leaders = append(leaders, newcomer)
				}
				d.agents.NameLeaders(i, leaders)
			}
		})
	}
	wait.Until(ctx, d.start.Add(d.plan.FaultsEnd()))
}

func (d *driver) greatestHeight() (height uint64) {
	for _, c := range d.clients {
		height = max(height, c.Height())
	}
	return height
}

// drainedAfter returns how long after a time it first was that no arrival was waiting for its answer.
func (h *history) drainedAfter(from time.Duration) Figure {
	var w waits
	until := from
	for _, a := range h.attempts { // in the order in which they were due
		answered := max(a.checked, a.refused)
		if a.Due > until {
			break
		}
		if answered == 0 {
			until = 0
			break
		}
		until = max(until, answered)
	}
	w.add(from, until)
	return w[0]
}
