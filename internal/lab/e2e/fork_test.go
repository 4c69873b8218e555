package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// No ledger survives a quorum that is restored from backups. But everyone who saw the lost
// history must refuse the new one, both while it is shorter and once it has grown longer.
func TestAForkIsRefusedInPlainWords(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}, mayStop: true})
		backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
		each(c.Members, (*local.Node).Stop)
		for _, n := range c.Members {
			ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
		}
		c.restart(c.Members...)

		lost := c.submit(k.linear(0))
		c.scoreOver(5, lost)
		team := c.newClient()
		_, err := team.Status(c.ctx, lost.id)
		ok(t, err)
		commands := [][]string{{"leaderboard", "--challenge", "sepsis", "--trust", "trust.json"}, {"audit", "--trust", "trust.json"}}
		if out, code := c.run(commands[0]...); code != 0 {
			t.Fatal(out)
		}

		// One hospital is down through the disaster, and so has only its disk to go by.
		c.Hospitals[0].Stop()
		each(c.Members, (*local.Node).Kill)
		for _, n := range c.Members {
			ok(t, os.RemoveAll(n.Data()))
			ok(t, os.Rename(backupOf(n), n.Data()))
		}
		c.restart(c.Members...)
		c.recover()

		wantRefusals := func(when string) {
			_, readErr := team.Status(c.ctx, lost.id)
			_, waitErr := team.Wait(c.ctx, lost.id, nil)
			if wire.ReasonOf(readErr) != wire.Reason_REASON_FORK || wire.ReasonOf(waitErr) != wire.Reason_REASON_FORK {
				t.Errorf("%s, a read gave %v, and a wait %v", when, readErr, waitErr)
			}
			for _, command := range commands {
				if out, code := c.run(command...); code != 1 || !strings.Contains(out, "the ledger has forked") {
					t.Errorf("%s, %s gave status %d and:\n%s", when, command[0], code, out)
				}
			}
		}
		wantRefusals("while the new history is shorter")

		// A submission that no hospital answers keeps the ledger's timers, and so its blocks, running.
		newcomer := c.newClient()
		for seed := 1; newcomer.Height() <= team.Height()+20; seed++ {
			_, err := newcomer.Submit(c.ctx, c.Teams[seed%len(c.Teams)].Key, "sepsis", k.linear(seed).file, "")
			ok(t, err)
		}
		wantRefusals("once the new history is longer")

		ok(t, c.Hospitals[0].Start())
		for range c.Hospitals {
			select {
			case stop := <-c.Crashes():
				if !strings.Contains(stop.Error(), "the ledger has forked") {
					t.Fatalf("a node stopped for another reason: %v", stop)
				}
			case <-c.ctx.Done():
				t.Fatal("a hospital goes on with the new history")
			}
		}
	})
}
