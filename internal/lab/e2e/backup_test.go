package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member/backup"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

func (c *cluster) backUp(n *local.Node, name string) (summary backup.Summary) {
	out, code := c.run("member", "backup", name, "--config", n.Config(), "--json")
	if err := json.Unmarshal([]byte(out), &summary); err != nil || code != 0 {
		c.t.Errorf("a backup gave status %d and:\n%s", code, out)
	}
	return summary
}

func TestOneBackupOfARunningMemberBringsEveryScoreBack(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults()
	c := start(t, setup{tasks: []*task{k}})
	first := c.Members[0]
	var load sync.WaitGroup
	for i := range 2 { // which must take turns
		load.Go(func() {
			for j := range 3 {
				c.backUp(first, fmt.Sprint("busy-", i, j))
			}
		})
	}
	saved := c.submitAll(k.linears(0, 9)...)
	c.scoreOver(5, saved...)
	load.Wait()

	c.Hospitals[4].Kill()
	pending := c.submit(k.linear(9))
	c.awaitReports(c.Members, pending, 4)
	each(c.Hospitals[:4], (*local.Node).Stop) // or they might see a later block, and rightly stop at the fork
	if summary := c.backUp(first, "last"); summary.Tallies != 10 {
		t.Fatalf("the backup has %+v", summary)
	}
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
	}
	loseWitness(t, c.Members...) // which would rightly tell of any block after the backup
	c.succeed("is sound", "member", "check-backup", "last")
	ok(t, os.Rename(filepath.Join(c.Dir, "last"), first.Data()))
	c.restart(c.Members...)
	c.awaitProblem(first, strings.Join(local.Names("member", 4), ", ")+" may not vote")
	c.recoverAll()
	c.restart(c.Hospitals...)
	c.scoreOver(5, append(saved, pending)...)
	c.audit()
}

// The ledger has gone on since the backup, and each member's witness knows that.
func TestABackupBringsItsScoresBackBesideWitnessesOfLaterBlocks(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, mayStop: true})
	saved := c.submitAll(k.linears(0, 2)...)
	c.scoreOver(5, saved...)
	each(c.Hospitals, (*local.Node).Stop)
	n := c.Members[0]
	c.awaitReady(n)
	c.backUp(n, "last")
	c.grow(5)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
	}
	ok(t, os.Rename(filepath.Join(c.Dir, "last"), n.Data()))
	c.restart(c.Members...)
	each(c.Members, c.awaitStopped)
	c.recover()
	c.forgetHistory() // as the guide has a team do, since it saw the blocks that were given up
	c.scoreOver(5, saved...)
	c.grow(1)
	c.audit()
}

func TestABackupSaysWhatIsWrongWithIt(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submit(k.linear(0)))
	n := c.Members[0]
	c.awaitReady(n)
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		ok(t, err)
		data[len(data)/4] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	c.backUp(n, "running")
	l := c.doors(c.keyOf(c.Members[1]))[0].link
	_, err := wireconnect.NewRecoveryServiceClient(l, l.URL).PrepareBackup(c.ctx, new(wire.Empty))
	if link.Refusal(err).GetReason() != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("another member's call gave %v", err)
	}

	// O7: what a backup finds at a running member is mended.
	models, _ := filepath.Glob(filepath.Join(n.Data(), "models", strings.Repeat("?", 64)))
	ok(t, flip(models[0]))
	c.fail("lacks some blobs", "member", "backup", "damaged", "--config", n.Config())
	c.backUp(n, "mended")

	each(c.Members, (*local.Node).Kill)
	c.backUp(n, "stopped")
	c.fail("replaces nothing", "member", "backup", "stopped", "--config", n.Config())
	c.fail("has no backup.json", "member", "check-backup", n.Data())

	packs, _ := filepath.Glob(filepath.Join(n.Data(), "evidence", strings.Repeat("?", 64)))
	pack := filepath.Join("evidence", filepath.Base(packs[0]))
	for words, spoil := range map[string]func(folder string) error{
		"has changed": func(folder string) error { return flip(filepath.Join(folder, pack)) },
		"is missing":  func(folder string) error { return os.RemoveAll(filepath.Join(folder, "ledger")) },
		"does not belong": func(folder string) error {
			return os.WriteFile(filepath.Join(folder, "ledger/state/999999.log"), nil, 0o600)
		},
		"is damaged": func(folder string) error { return os.Truncate(filepath.Join(folder, "backup.json"), 50) },
	} {
		folder := t.TempDir()
		ok(t, os.CopyFS(folder, os.DirFS(filepath.Join(c.Dir, "stopped"))))
		c.succeed("is sound", "member", "check-backup", folder)
		ok(t, spoil(folder))
		c.fail(words, "member", "check-backup", folder)
	}

	// Damage that the member has not noticed must not pass into a backup in silence.
	ok(t, flip(packs[0]))
	c.fail("lacks some blobs of 1 of its 1 tallies", "member", "backup", "lacking", "--config", n.Config())
	c.fail("lacks some blobs", "member", "check-backup", "lacking")

	// F42: a member that has yet to fetch the ledger lacks nothing that its own names.
	c.wipe(n)
	c.awaitLog(n, "old or empty")
	c.fail("a rebuild had yet to fetch", "member", "backup", "empty", "--config", n.Config())
}

// O1. It has no votes for the early blocks, and no block comes between its start and the backup.
func TestTheBackupOfAMemberThatHasJustCaughtUpRestores(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	saved := c.submit(k.linear(0))
	c.scoreOver(5, saved)
	each(c.Hospitals, (*local.Node).Stop)
	n := c.Members[0]
	n.Stop()
	c.grow(140)
	c.awaitRest()
	c.restart(n)
	c.awaitLog(n, "the snapshot is restored")
	c.await(func() error {
		ok(t, os.RemoveAll(filepath.Join(c.Dir, "last")))
		if out, code := c.run("member", "backup", "last", "--config", n.Config()); code != 0 {
			return errors.New(out)
		}
		return nil
	})
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
	}
	loseWitness(t, c.Members...) // which would rightly tell of any block after the backup
	ok(t, os.Rename(filepath.Join(c.Dir, "last"), n.Data()))
	c.restart(c.Members...)
	c.recoverAll()
	c.scoreOver(5, saved)
	c.audit()
}
