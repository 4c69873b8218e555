package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

func restoreOf(n *local.Node) string { return filepath.Join(n.Data(), "restore") }

func (c *cluster) requireRetired(n *local.Node) {
	c.t.Helper()
	if sets, err := c.readyFor(n); sets != "" || err == nil || !strings.Contains(err.Error(), "were retired") {
		c.t.Errorf("the hospital is ready for %q, with the error %v", sets, err)
	}
}

// Member 3 is cut off while the others give a score and go back to their backups, and it never starts again.
// Later member 0 loses its disk, and member 1 denies the restore to it, as a liar would.
func TestAMemberThatRunsOnLearnsOfAFork(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	wiped, denier, others, away := c.Members[0], c.Members[1], c.Members[:3], c.Members[3]
	each(c.Members, c.awaitReady)
	away.Pause()
	each(others, (*local.Node).Stop)
	for _, n := range others {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.restart(others...)
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)
	each(others, (*local.Node).Kill)
	for _, n := range others {
		ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
	}
	c.restart(others...)
	each(others, c.awaitReady)
	away.Resume()
	c.await(func() error { _, err := os.Stat(restoreOf(away)); return err })

	each([]*local.Node{wiped, denier}, (*local.Node).Stop)
	ok(t, errors.Join(os.RemoveAll(wiped.Data()), os.Remove(restoreOf(denier)), os.RemoveAll(c.Hospitals[0].Data())))
	c.restart(wiped, denier)
	each(c.Members, c.awaitReady)
	c.requireRetired(c.Hospitals[0])
}

// A second restore names no new challenge. While member 3 is away, member 1 tells only of the first, as a liar would,
// and the other two lose their disks one after the other. The hospital is on a copy from between the two restores.
func TestASecondRestoreOfTheSameChallengesIsNotHidden(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	denier, away, n := c.Members[1], c.Members[3], c.Hospitals[0]
	c.moveAllMembers()
	first, err := os.ReadFile(restoreOf(denier))
	ok(t, err)
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)
	c.replaceByCopy(n)
	c.moveAllMembers()

	each([]*local.Node{c.Members[0], denier, away}, (*local.Node).Stop)
	ok(t, errors.Join(os.RemoveAll(c.Members[0].Data()), os.WriteFile(restoreOf(denier), first, 0o600)))
	c.restart(c.Members[0], denier)
	each(c.Members[:3], c.awaitReady)
	c.Members[2].Stop()
	ok(t, os.RemoveAll(c.Members[2].Data()))
	c.restart(c.Members[2])
	c.awaitReady(c.Members[2])
	c.restart(away)
	c.awaitReady(away)
	c.requireRetired(n)
}
