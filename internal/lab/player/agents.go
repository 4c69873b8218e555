package player

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"
)

// Agents are the players of a run, as the driver sees them.
type Agents struct {
	layout   *Layout
	notice   *bulletin[Notice]
	statuses *bulletin[[]Status] // by machine
	stop     func()
}

// Gather begins to publish notices and to read every player's status.
func Gather(l *Layout) (*Agents, error) {
	t := &Agents{layout: l, notice: newBulletin(Notice{Stage: Starting}), statuses: newBulletin(make([]Status, len(l.Machines)))}
	stopServing, err := t.notice.serve(l.listenFor(l.Driver), l.Run)
	if err != nil {
		return nil, fmt.Errorf("serving the driver's notices: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.stop = func() { cancel(); stopServing() }
	for i, m := range l.Machines {
		go follow(ctx, m.Address, l.Run, func(s Status) {
			t.statuses.change(func(all *[]Status) {
				*all = slices.Clone(*all)
				(*all)[i] = s
			})
		})
	}
	return t, nil
}

// Dismiss tells the players that the run is over, and gives them a few seconds to hear it.
// One that did not would keep its nodes and ports for ever.
func (t *Agents) Dismiss() {
	t.notice.change(func(n *Notice) { *n = Notice{Stage: Over} })
	deadline := time.Now().Add(5 * time.Second)
	for _, m := range t.layout.Machines {
		for listens(m.Address, deadline) {
			time.Sleep(50 * time.Millisecond)
		}
	}
	t.stop()
}

func listens(address string, deadline time.Time) bool {
	conn, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// Publish moves the run to a stage. The notice need hold only what is new.
func (t *Agents) Publish(news Notice) {
	t.notice.change(func(n *Notice) {
		n.Stage, n.Questions, n.Sent, n.Submissions = news.Stage, news.Questions, news.Sent, news.Submissions
		if !news.Start.IsZero() {
			n.Start = news.Start
		}
	})
}

// Announce is Publish, and then waits until every player has done its part in that stage.
// Waiting is told now and then which hosts are awaited.
func (t *Agents) Announce(ctx context.Context, news Notice, waiting func(hosts []string)) ([]Status, error) {
	t.Publish(news)
	for {
		var awaited []string
		patience, cancel := context.WithTimeout(ctx, 15*time.Second)
		statuses, err := t.statuses.await(patience, func(all []Status) bool {
			awaited = nil
			for i, s := range all {
				if s.Stage < news.Stage {
					awaited = append(awaited, t.layout.Machines[i].Host)
				}
			}
			return awaited == nil
		})
		cancel()
		if err == nil || ctx.Err() != nil {
			return statuses, context.Cause(ctx)
		}
		waiting(awaited)
	}
}

// NameLeaders says who was due to lead the ledger when a fault on the proposer began.
func (t *Agents) NameLeaders(fault int, members []int) {
	t.notice.change(func(n *Notice) {
		leaders := map[int][]int{fault: members}
		maps.Copy(leaders, n.Leaders)
		n.Leaders = leaders
	})
}

// Trouble returns once a player has failed, a node has crashed during set-up, or ctx has ended.
func (t *Agents) Trouble(ctx context.Context) (trouble error) {
	_, err := t.statuses.await(ctx, func(all []Status) bool {
		for i, s := range all {
			if s.Failure == "" && s.Stage < SetUp && len(s.Crashes) > 0 {
				s.Failure = s.Crashes[0]
			}
			if s.Failure != "" {
				trouble = fmt.Errorf("on %s: %s", t.layout.Machines[i].Host, s.Failure)
			}
		}
		return trouble != nil
	})
	if err != nil {
		return err
	}
	return trouble
}
