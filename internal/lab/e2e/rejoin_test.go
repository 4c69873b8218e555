package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// rejoin waits until a node has run on its folder, as the command asks.
func (c *cluster) rejoin(n *local.Node, challenge string) {
	c.t.Helper()
	c.await(func() error {
		if !original.Is(n.Data()) {
			return errors.New("the node has yet to check its folder")
		}
		return nil
	})
	c.succeed("has rejoined", "hospital", "rejoin", challenge, "--config", n.Config())
}

// F683.
func TestOnlyTheCommandRejoinsAndNoCopyRepeatsIt(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20).withWithdrawals()
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[0]
	say := func(reports bool) {
		c.editSettings(n, func(cfg *hospital.Config) { cfg.Challenges[0].Report = &reports })
	}
	leave := func() {
		say(false)
		c.succeed("", "hospital", "enrol", "--config", n.Config())
	}
	c.succeed("is not retired", "hospital", "rejoin", "sepsis", "--config", n.Config())
	leave()
	c.fail("take that line out", "hospital", "rejoin", "sepsis", "--config", n.Config())
	c.fail("list no challenge", "hospital", "rejoin", "sepsys", "--config", n.Config())
	say(true)
	c.fail("tallyboard hospital rejoin", "hospital", "enrol", "--config", n.Config())
	waiting := c.submit(k.linear(0))
	c.held(waiting, "4 of 5 hospitals")
	c.rejoin(n, "sepsis")
	c.scoreOver(5, waiting)

	// The settings and the folder both go back to when it had rejoined.
	n.Stop()
	ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	leave()
	say(true)
	ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
	c.fail("start it, and run this again", "hospital", "rejoin", "sepsis", "--config", n.Config())
	ok(t, n.Start())
	waiting = c.submit(k.linear(1))
	c.fail("these records were retired", "hospital", "enrol", "--config", n.Config())
	c.held(waiting, "4 of 5 hospitals")
	c.rejoin(n, "sepsis")
	c.scoreOver(5, waiting)
}
