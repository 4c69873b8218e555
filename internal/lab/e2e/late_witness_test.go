package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// After a restore, member 0 loses its disk while member 3 is away. Member 1 denies the restore.
func TestAMemberLearnsOfARestoreFromAPeerThatComesLate(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	c.moveAllMembers()
	wiped, denier, late := c.Members[0], c.Members[1], c.Members[3]
	each([]*local.Node{wiped, denier, late}, (*local.Node).Stop)
	ok(t, os.RemoveAll(wiped.Data()))
	c.hideRestore(1, 0)
	c.restart(wiped)
	c.awaitStopped(wiped)
	wiped.Stop()
	c.restart(wiped)

	c.restart(late)
	c.awaitReady(wiped)
	late.Stop()
	c.scoreOver(5, c.submitAs(0, k.linear(1))) // which needs both
	c.Hospitals[0].Stop()
	ok(t, os.RemoveAll(c.Hospitals[0].Data()))
	if sets, err := c.readyFor(c.Hospitals[0]); sets != "" || err == nil || !strings.Contains(err.Error(), "were retired") {
		t.Errorf("a hospital with no folder is ready for %q, with the error %v", sets, err)
	}
}
