package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// This is the case that TestADamagedFolderGivesAnErrorThatNamesTheCure meets only now and then: the manifest's first record is whole,
// and the ledger has made a block since the last table.
// The database takes a damaged manifest for a torn one and opens without its tables, but with the last block from its log.
func TestADamagedManifestNamesTheCureAfterAnyBlock(t *testing.T) {
	if bugtest.StillOpen(t, "C2") {
		return
	}
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}, configure: withMonitor, mayStop: true})
	victim := c.Members[3]
	victim.Stop()
	c.restart(victim) // which makes a table
	c.grow(4)
	c.await(func() error { return c.fullyReplicated(victim) })
	victim.Stop()

	manifests, _ := filepath.Glob(filepath.Join(victim.Data(), "ledger/state/MANIFEST-*"))
	for _, path := range manifests {
		data, err := os.ReadFile(path)
		ok(t, err)
		data[len(data)-2] ^= 0x55 // in its last record, which names the table
		ok(t, os.WriteFile(path, data, 0o600))
	}
	earlier, err := os.ReadFile(victim.Log())
	ok(t, errors.Join(err, victim.Start()))
	c.await(func() error {
		if victim.PID() == 0 {
			return nil
		}
		return c.fullyReplicated(victim)
	})
	log, _ := os.ReadFile(victim.Log())
	if said := string(log[len(earlier):]); victim.PID() == 0 && !strings.Contains(said, "delete") {
		t.Errorf("it stops and names no cure:\n%.1000s", said)
	}
}
