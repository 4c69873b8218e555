package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// awaitRest waits until the ledger has made no block for a while.
func (c *cluster) awaitRest() {
	for height := uint64(0); ; time.Sleep(watchFor) {
		view, err := c.Client.Consortium(c.ctx)
		ok(c.t, err)
		if view.At().Height == height {
			return
		}
		height = view.At().Height
	}
}

// Three members go back to backups from before two scores. Member 3 and a hospital go back to between the two, and member 3 starts last.
func TestARestoreReachesANewerBackupThatStartsLate(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		older, newer, hospital := c.Members[:3], c.Members[3], c.Hospitals[0]
		backUp := func(nodes ...*local.Node) {
			each(c.Members, c.awaitReady)
			c.awaitRest()
			each(nodes, (*local.Node).Stop)
			for _, n := range nodes {
				ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
			}
			c.restart(nodes...)
		}
		backUp(older...)
		c.scoreOver(5, c.submitAs(0, k.linear(0)))
		backUp(hospital)
		backUp(newer)
		c.scoreOver(5, c.submitAs(0, k.linear(1)))

		each(c.Hospitals, (*local.Node).Stop)
		each(c.Members, (*local.Node).Kill)
		for _, n := range append([]*local.Node{hospital}, c.Members...) {
			ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
		}
		c.restart(older...)
		each(older, c.awaitStopped)
		c.restart(newer)
		c.recover()
		if sets, _ := c.readyFor(hospital); sets != "" {
			t.Errorf("the hospital is ready for %s", sets)
		}
	})
}
