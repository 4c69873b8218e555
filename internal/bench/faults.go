package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/consensus"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/wire"
	"github.com/tallyboard/tallyboard/internal/wire/wireconnect"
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
			if f.At.Duration() <= d.plan.Calm() && sleepUntil(ctx, d.start.Add(f.At.Duration())) {
				asking, cancel := context.WithTimeout(ctx, leaderPatience)
				defer cancel()
				c.Consortium(asking) // only for its height
				d.troupe.NameLeaders(i, consensus.Proposers(d.trust, d.greatestHeight()+1))
			}
		})
	}
	sleepUntil(ctx, d.start.Add(d.plan.FaultsEnd()))
}

func (d *driver) greatestHeight() (height uint64) {
	for _, c := range d.clients {
		height = max(height, c.Height())
	}
	return height
}

// awaitMembers notes each member that does not, once the faults are over, give an answer as new as any so far.
// A client would never notice, since it asks another.
func (d *driver) awaitMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	request := &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}, MinHeight: d.greatestHeight()}
	for _, card := range d.trust.Genesis.Members {
		if err := awaitAnswer(ctx, card, request); err != nil {
			d.history.stuck = append(d.history.stuck, fmt.Errorf("%s has not come back: %w", card.Name, err))
		}
	}
}

func awaitAnswer(ctx context.Context, member *wire.Card, request *wire.ReadRequest) error {
	l, err := link.Dial(nil, member, link.Routes{})
	if err != nil {
		return err
	}
	defer l.CloseIdleConnections()
	for {
		// Each try has its own time, so that one stuck member does not use up that of the next.
		try, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		_, err := wireconnect.NewPublicServiceClient(l, l.URL).Read(try, request)
		cancel()
		if err == nil || !sleepUntil(ctx, time.Now().Add(200*time.Millisecond)) {
			return err
		}
	}
}

// readLies reads the ledger's record of misconduct.
func (d *driver) readLies(ctx context.Context, c *client.Client) error {
	view, err := c.Consortium(ctx)
	if err != nil {
		return err
	}
	directory, err := view.Directory()
	if err != nil {
		return err
	}
	d.history.lies = make([]*wire.Lie, directory.Lies)
	return forEach(ctx, len(d.history.lies), readBackAtOnce, func(i int) (err error) {
		d.history.lies[i], err = c.Lie(ctx, uint64(i+1))
		return err
	})
}

// noteLiars lists the nodes that some fault told to lie.
func (d *driver) noteLiars() error {
	victims, err := d.plan.Victims(d.troupe.Leaders())
	for i, hit := range victims {
		for _, node := range hit {
			switch f := d.plan.Faults[i]; {
			case f.Do.IsLie() && f.Who.IsHospital():
				d.history.liars = append(d.history.liars, d.history.hospitals[node])
			case f.Do.IsLie():
				d.history.liars = append(d.history.liars, d.trust.Genesis.Members[node].Name)
			}
		}
	}
	return err
}

func membersComeBack(_ *workload.Plan, h *history) (broken []string) {
	for _, err := range h.stuck {
		broken = append(broken, err.Error())
	}
	return broken
}

func onlyLiarsAreBlamed(_ *workload.Plan, h *history) (broken []string) {
	for _, lie := range h.lies {
		if name := lie.GetLiar().GetName(); lie != nil && !slices.Contains(h.liars, name) {
			broken = append(broken, fmt.Sprintf("%s told no lie, and the ledger records one on tally %d", name, lie.Tally))
		}
	}
	return broken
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
