package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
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

// P800. The new folder has seen the hospital's report on the ledger, and then a fork forgets the whole challenge.
func TestRecordsThatServedFromALostDiskAreNotEnrolledAgainAfterAFork(t *testing.T) {
	lost, next := newTask("lost", 5), newTask("next", 5)
	c := layOut(t, setup{tasks: []*task{lost}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.admitFile(next.file)
	backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	c.enrolUpTo(5)
	ok(t, errors.Join(c.Invite(c.ctx), c.Open(c.ctx)))
	c.scoreOver(5, c.submitAs(0, lost.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)

	n := c.Hospitals[0]
	listAs := func(name string, report *bool) {
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Challenges[0].Name, cfg.Challenges[0].Report = name, report
		ok(t, cfg.Write(n.Config()))
	}
	ok(t, os.RemoveAll(n.Data()))
	listAs("lost", new(false))
	c.restart(n)
	c.await(func() error {
		_, err := os.Stat(filepath.Join(n.Data(), "original"))
		return err
	})
	n.Stop()

	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(backupOf(n), n.Data())))
	}
	c.restart(c.Members...)
	c.recover()
	ok(t, os.Remove(filepath.Join(n.Data(), "seen")))
	listAs("next", nil)
	if sets, err := c.readyFor(n); sets != "" || !strings.Contains(fmt.Sprint(err), "cannot check") {
		t.Errorf("the spent records are ready for %q, with the error %v", sets, err)
	}
}
