package local_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func quietly(string) {}

// O4: the first try made the hospitals' folders originals, so the second took the copy for a loss, and they retired the challenge.
func TestACopyCarriesOnThoughItsFirstStartWasInterrupted(t *testing.T) {
	plan, world := localtest.Small(t)
	c, ctx := localtest.LayOut(t, plan), localtest.Context(t)
	must(0, c.UpOnce(ctx, quietly))
	c.Hospitals[0].Stop()
	pending := must(c.Client.Submit(ctx, c.Teams[0].Key, localtest.Challenge, world.Model(0), ""))
	c.Stop()
	copied := filepath.Join(t.TempDir(), "copy")
	must(0, exec.Command("cp", "-a", c.Dir, copied).Run())

	must(local.Load(copied, "")).Close()
	again := must(local.Load(copied, c.Members[0].Binary))
	defer again.Close()
	must(0, again.UpOnce(ctx, quietly))
	if _, err := again.Client.Wait(ctx, pending.ID, nil); err != nil {
		t.Error(err)
	}
}

// F621. A copier comes to the last member's witness some blocks after its data.
func TestACopyOfARunningFolderCarriesOn(t *testing.T) {
	plan, world := localtest.Small(t)
	c, ctx := localtest.LayOut(t, plan), localtest.Context(t)
	score := func(c *local.Consortium) {
		must(0, c.UpOnce(ctx, quietly))
		sent := must(c.Client.Submit(ctx, c.Teams[0].Key, localtest.Challenge, world.Model(0), ""))
		must(c.Client.Wait(ctx, sent.ID, nil))
	}
	must(0, c.UpOnce(ctx, quietly))
	c.Close()
	copied := filepath.Join(t.TempDir(), "copy")
	must(0, exec.Command("cp", "-a", c.Dir, copied).Run())
	later := must(local.Load(c.Dir, c.Members[0].Binary))
	defer later.Close()
	score(later)
	later.Close()
	last := must(filepath.Rel(c.Dir, c.Members[len(c.Members)-1].Folder))
	must(0, exec.Command("cp", "-a", filepath.Join(c.Dir, last, "witness"), filepath.Join(copied, last)).Run())

	again := must(local.Load(copied, c.Members[0].Binary))
	defer again.Close()
	score(again)
}

// O5
func TestAFolderCarriesOnWithoutAMemberThatWasRemoved(t *testing.T) {
	plan, world := localtest.Small(t)
	plan.Members, plan.Threshold = 5, 0
	c, ctx := localtest.LayOut(t, plan), localtest.Context(t)
	c.Members[0].Leaves = true
	must(0, c.UpOnce(ctx, quietly))
	must(0, c.Change(ctx, &wire.Change{Remove: []string{c.Members[0].Name}, Threshold: 3}))
	for c.Members[0].PID() != 0 && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	c.Close()

	again := must(local.Load(c.Dir, c.Members[0].Binary))
	defer again.Close()
	must(0, again.UpOnce(ctx, quietly))
	sent := must(again.Client.Submit(ctx, again.Teams[0].Key, localtest.Challenge, world.Model(0), ""))
	must(again.Client.Wait(ctx, sent.ID, nil))
	if len(again.Members) != 4 || len(again.Crashes()) > 0 {
		t.Errorf("it lists %d members, and %d crashes", len(again.Members), len(again.Crashes()))
	}
}
