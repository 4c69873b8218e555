package audit_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The migration drops a finalist, stops a job, and has the teams' bests scored again over fewer records.
func TestWhatFollowsAnExclusionPassesTheAudit(t *testing.T) {
	for _, scene := range []string{"two-large", "two-large-job", "two-large-final", "weak-cell"} {
		for version := 1; version <= 3; version++ {
			c := lt.Stored(version, scene)
			at, store := c.At, c.Store.Clone()
			record := lt.Must(audit.NewRecord().AtBase(0, at, store.Values(), nil))
			c.Migrate().StateMerits(func(t *wire.Tally) int64 { return -int64(t.Number) })
			c.Rest(1000)
			if scene == "weak-cell" {
				for _, again := range lt.Must(c.View().Agenda()).Collecting {
					c.Collect(again)
					c.Publish(again)
				}
			}
			for _, block := range c.Blocks {
				outcome := lt.Must(ledger.Apply(store, at, block))
				store.Apply(outcome.Writes)
				at = outcome.Checkpoint
				lt.Must(0, record.Observe(at, outcome.Writes))
			}
			if names, findings := failed(record.Check()); names != nil {
				t.Errorf("%s, from version %d: %s", scene, version, findings)
			}
		}
	}
}
