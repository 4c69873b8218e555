package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// replaceTheLastHolder has a member replaced while it is down, and holds the only copy of a saved model.
// It returns once the newcomer has said that the handover waits for that.
func replaceTheLastHolder(t *testing.T) (c *cluster, k *task, leaver, newcomer *local.Node) {
	k = newTask("sepsis", 5)
	c = start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submit(k.linear(0)))
	leaver = c.Members[3]
	c.await(func() error { return atLeast(1, modelBytes(t, leaver), "bytes of models are with the leaver") })
	each(c.Members, (*local.Node).Kill)
	for _, m := range c.Members[:3] {
		ok(t, os.RemoveAll(filepath.Join(m.Data(), "models")))
	}
	newcomer, card, err := c.Newcomer("newcomer")
	ok(t, err)
	c.restart(c.Members[:3]...)
	c.restart(newcomer)
	change := &wire.Change{Threshold: 3, Retire: leaver.Name, Admit: card}
	ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}))
	c.await(func() error {
		if c.roster().Epoch > 0 {
			t.Fatal("the member that holds the only copy of a saved model has been replaced, and is told to destroy its key")
		}
		return atLeast(1, timesInLog(newcomer, "the handover waits"), "warnings are in the newcomer's log")
	})
	return c, k, leaver, newcomer
}

func modelBytes(t *testing.T, n *local.Node) (size int) {
	ok(t, filepath.WalkDir(filepath.Join(n.Data(), "models"), func(_ string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if info, err := entry.Info(); err == nil { // a file may be renamed meanwhile
			size += int(info.Size())
		}
		return nil
	}))
	return size
}

func TestAHandoverWaitsUntilTheNewcomerHoldsEveryBlob(t *testing.T) {
	c, k, leaver, newcomer := replaceTheLastHolder(t)
	c.scoreOver(5, c.submit(k.linear(1))) // the old roster goes on meanwhile
	c.restart(leaver)
	leaver.Dismiss()
	c.awaitRoster(1)
	if got, want := modelBytes(t, newcomer), len(k.linear(0).file)+len(k.linear(1).file); got < want {
		t.Errorf("the newcomer took office with %d bytes of models, and those that are saved have %d", got, want)
	}
}

func TestABlobThatIsLostForGoodNeedNotStopAHandover(t *testing.T) {
	c, k, _, newcomer := replaceTheLastHolder(t)
	newcomer.Kill()
	config, err := member.ReadConfig(newcomer.Config())
	ok(t, err)
	config.JoinWithGaps = true
	ok(t, config.Write(newcomer.Config()))
	c.restart(newcomer)
	c.awaitRoster(1)
	c.scoreOver(5, c.submit(k.linear(1)))
}
