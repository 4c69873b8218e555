package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

func TestAHospitalThatHasServedNothingRetiresNothingWhenItFollowsAFork(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx), c.StartHospitals(c.ctx)))
	n := c.Hospitals[0]
	c.awaitLog(n, "enrolled")
	each(c.Hospitals, (*local.Node).Stop)
	c.moveAllMembers()
	ok(t, os.Remove(filepath.Join(n.Data(), "seen")))
	if _, err := c.readyFor(n); err != nil {
		t.Error(err)
	}
}
