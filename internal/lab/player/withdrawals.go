package player

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// A Withdrawal is one of the workload's, at the times when it really happened.
type Withdrawal struct {
	workload.Withdrawal
	Index int       `json:"index"`
	Asked time.Time `json:"asked"`
	// Confirmed is zero if the clock stopped before the command had said that the withdrawal was in force, whether or not it was saved yet.
	Confirmed time.Time `json:"confirmed,omitzero"`
}

// withdraw does what the hospital's operator would, and repeats the command until the node has heeded it.
func (p *player) withdraw(running context.Context, start time.Time, index int) error {
	planned := p.Plan.Withdrawals[index]
	n := p.hospitals[planned.Hospital]
	if !n.own {
		return nil
	}
	id := p.World.TestSet(planned.Challenge, planned.Hospital).IDs[p.Plan.Withdrawn(index)]
	if !wait.Until(running, start.Add(planned.At.Duration())) {
		return nil
	}
	played := Withdrawal{Withdrawal: planned, Index: index, Asked: time.Now()}
	for played.Confirmed.IsZero() && running.Err() == nil {
		n.disk.RLock()
		said, err := exec.Command(p.Binary, "hospital", "withdraw", id, "--config", n.Config(), "--timeout", "3s").CombinedOutput()
		n.disk.RUnlock()
		if err == nil || strings.Contains(string(said), "that is not yet saved") {
			played.Confirmed = time.Now()
			p.Say("%4.0f s: a patient of %s has withdrawn", time.Since(start).Seconds(), n.Name)
		} else if !strings.Contains(string(said), "the patients are withdrawn, but") {
			return fmt.Errorf("withdrawing a patient of %s: %w: %s", n.Name, err, said)
		}
	}
	return p.remember(func(m *memory) { m.Status.Withdrawals = append(slices.Clip(m.Status.Withdrawals), played) })
}

// without returns a set that lacks some records.
func without(set *records.Set, withdrawn []int) *records.Set {
	if len(withdrawn) == 0 {
		return set
	}
	rest := &records.Set{Schema: set.Schema}
	for i, label := range set.Labels {
		if !slices.Contains(withdrawn, i) {
			rest.Features, rest.Labels = append(rest.Features, set.Row(i)...), append(rest.Labels, label)
		}
	}
	return rest
}
