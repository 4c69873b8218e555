package hospital

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// claims holds the overruns that tasks have found, for the ledger to hear of.
// Its zero value is ready, and it is safe for concurrent use.
type claims struct {
	tallies latest[[]*wire.Tally]

	mu    sync.Mutex      // held to change either field
	teams map[string]bool // those that have had a model overrun since the hospital started
}

func (c *claims) add(t *wire.Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.teams == nil {
		c.teams = map[string]bool{}
	}
	c.teams[t.Team] = true
	known, _ := c.tallies.get()
	c.tallies.set(append(slices.Clip(known), t))
}

// suspects reports whether a team's runs should be ready to yield, however cheap they look.
func (c *claims) suspects(team string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.teams[team]
}

// unheard returns the claims that the ledger lacks, and a channel that is closed when there is a new one.
// It forgets the others.
func (c *claims) unheard(asked *duties) (numbers []uint64, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, _ := c.tallies.get()
	left := slices.DeleteFunc(slices.Clone(known), func(t *wire.Tally) bool {
		return asked.owed[t.Number] == nil || ledger.Overruns(ledger.DutyOn(asked.record, t.Panel), t.Number)
	})
	if len(left) < len(known) {
		c.tallies.set(left)
	}
	for _, t := range left {
		numbers = append(numbers, t.Number)
	}
	_, changed = c.tallies.get()
	return numbers, changed
}
