package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Version 3's own code makes the ledger, and its own nodes run it. All are then stopped at once, and started on today's programs.
func TestHowLongAnUpgradePausesAnOldLedger(t *testing.T) {
	if *agedScores == 0 {
		t.Skip("run make bench-age")
	}
	old, dir := buildReleased(t, version3), t.TempDir()
	source := filepath.Dir(filepath.Dir(old))
	ok(t, os.WriteFile(filepath.Join(source, "internal/lab/e2e/aged_test.go"), lt.Must(os.ReadFile("testdata/released/aged_test.go.txt")), 0o600))
	making := exec.Command("go", "test", "-timeout", "0", "./internal/lab/e2e", "-run", "LeaveAnAged", "-aged-scores", fmt.Sprint(*agedScores))
	making.Dir, making.Env = source, append(os.Environ(), "AGED="+dir)
	if said, err := making.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	c := clusterOf(t, lt.Must(local.Load(filepath.Join(dir, "consortium"), old)), setup{patience: time.Hour})
	score := func(model int) {
		c.succeed("score", "submit", fmt.Sprint("model-", model, ".onnx"), "--force", "--wait", "--challenge", "live", "--key", "teams/team-1.key", "--trust", "trust.json")
	}
	restartOn := func(program string, model int) {
		var stopping, starting errgroup.Group
		began := time.Now()
		for _, n := range c.nodes() {
			stopping.Go(func() error { n.Stop(); return nil })
		}
		ok(t, stopping.Wait())
		for _, n := range c.nodes() {
			n.Binary = program
			starting.Go(n.Start)
		}
		ok(t, starting.Wait())
		c.program = program
		c.succeed("rules", "consortium", "show", "--trust", "trust.json")
		answers := time.Since(began)
		score(model)
		t.Logf("the ledger answers after %.1f s, and has a new score after %.1f s", answers.Seconds(), time.Since(began).Seconds())
	}
	c.restart(c.nodes()...)
	c.program = old
	score(1)
	ledgerMiB := func() int64 { return folderBytes(filepath.Join(c.Members[0].Data(), "ledger")) >> 20 }
	t.Logf("a restart of version 3, whose database takes %d MiB:", ledgerMiB())
	restartOn(old, 2)
	t.Log("the upgrade:")
	restartOn(lt.Must(plainBinary()), 3)
	t.Logf("the database takes %d MiB, and a member's peak memory was %s", ledgerMiB(), peakMemoryOf(c.Members[0]))

	wiped := c.Members[len(c.Members)-1]
	wiped.Kill()
	ok(t, os.RemoveAll(wiped.Data()))
	t.Log("a lost disk:", c.timeStart(wiped, "the ledger is at the base", "member is up"))
}
