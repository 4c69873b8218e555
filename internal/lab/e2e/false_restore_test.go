package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// Member 3 hears member 0 while both wait for a quorum. It is cut off while the others found the ledger, and then member 2 is.
func TestAFounderThatIsCutOffNotesNoRestore(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	away, slow := c.Members[2], c.Members[3]
	c.restart(c.Members[0], slow)
	c.await(func() error {
		log, _ := os.ReadFile(slow.Log())
		return atLeast(1, bytes.Count(log, []byte("answered=1")), "lines say that it has one answer")
	})
	slow.Pause()
	c.restart(c.Members[1], away)
	each(c.Members[:3], c.awaitReady)
	away.Pause()
	slow.Resume()
	each([]*local.Node{c.Members[0], c.Members[1], slow}, c.awaitReady)
	away.Resume()
	c.await(func() error { return c.Admit(c.ctx) })
	away.Stop()
	if sets, err := c.readyFor(c.Hospitals[0]); sets != "sepsis/test" {
		t.Errorf("a new hospital is ready for %q, with the error %v", sets, err)
	}
}
