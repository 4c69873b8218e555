package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// takeSnapshots returns a function that puts the data folders of stopped members back, as a snapshot of their disks would.
func (c *cluster) takeSnapshots(members ...*local.Node) (goBack func()) {
	each(members, (*local.Node).Stop)
	for _, n := range members {
		ok(c.t, os.CopyFS(n.Data()+"-snapshot", os.DirFS(n.Data())))
	}
	c.restart(members...)
	return func() {
		for _, n := range members {
			ok(c.t, errors.Join(os.RemoveAll(n.Data()), os.CopyFS(n.Data(), os.DirFS(n.Data()+"-snapshot")), original.Stamp(n.Data())))
		}
	}
}

// loseWitness makes a restored snapshot one of the whole machine.
func loseWitness(t testing.TB, nodes ...*local.Node) {
	for _, n := range nodes {
		ok(t, os.RemoveAll(filepath.Join(filepath.Dir(n.Key()), "witness")))
	}
}

// P80. Every member goes back, so only their witnesses or the hospitals know of the score.
func TestWitnessesOrHospitalsStopALedgerThatHasGoneBackToSnapshots(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, mayStop: true})
	goBack := c.takeSnapshots(c.Members...)
	c.scoreOver(5, c.submit(k.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)

	each(c.Members, (*local.Node).Kill)
	goBack()
	c.restart(c.Members...)
	each(c.Members, c.awaitStopped)

	each(c.Members, (*local.Node).Kill)
	goBack()
	loseWitness(t, c.Members...)
	c.restart(c.Members...)
	c.forgetHistory()
	c.grow(1)
	c.wipe(c.Hospitals[0]) // which leaves its own witness
	each(c.Members, c.awaitStopped)
	if c.inviteWithin(watchFor) == nil {
		t.Fatal("the ledger goes on, though a hospital has proof of blocks that it lacks")
	}
	c.recover()
	c.grow(1)
}
