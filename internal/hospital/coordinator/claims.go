package coordinator

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// claims holds the overruns that tasks have found, for the ledger to hear of.
// Its zero value is ready, and it is safe for concurrent use.
type claims struct {
	tallies wait.Latest[[]claim]

	mu    sync.Mutex      // held to change either field
	teams map[string]bool // those that have had a model overrun since the hospital started
}

// A claim is on one tally. The ledger blames the model only for what it did in the sandbox.
type claim struct {
	*wire.Tally
	inSandbox bool
}

func (c *claims) add(t claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lists.Put(&c.teams, t.Team, true)
	known, _ := c.tallies.Get()
	c.tallies.Set(append(slices.Clip(known), t))
}

// suspects reports whether a team's runs should be ready to yield, however cheap they look.
func (c *claims) suspects(team string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.teams[team]
}

// unheard returns a sign of life with the claims that the ledger lacks, as many as fit, and a channel that is closed when there is a new one.
// It forgets the others.
func (c *claims) unheard(asked *duties.State) (working *wire.Working, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, _ := c.tallies.Get()
	left := slices.DeleteFunc(slices.Clone(known), func(t claim) bool {
		return asked.Owed[t.Number] == nil || ledger.Overruns(ledger.DutyOn(asked.Record, t.Panel), t.Number)
	})
	if len(left) < len(known) {
		c.tallies.Set(left)
	}
	working = &wire.Working{SeenHeight: asked.Height}
	for _, t := range left[:min(len(left), ledger.MaxClaims)] {
		if t.inSandbox {
			working.Overruns = append(working.Overruns, t.Number)
		} else {
			working.Failures = append(working.Failures, t.Number)
		}
	}
	_, changed = c.tallies.Get()
	return working, changed
}
