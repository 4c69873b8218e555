package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

func TestEnrolOnAnOldCopySaysWhatItRetired(t *testing.T) {
	k, later := newTask("sepsis", 5).withNoise(3, 16), newTask("later", 5).withNoise(3, 16)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	each(c.Hospitals, (*local.Node).Stop)
	for _, n := range c.Hospitals[:2] {
		ok(t, os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data())))
	}
	c.moveAllMembers()
	c.admitFile(later.file)
	c.await(func() error { _, _, err := c.Client.Challenge(c.ctx, "later"); return err })
	for h, n := range c.Hospitals[:2] {
		c.list(h, later)
		if h == 1 {
			cfg, err := settings.ReadConfig(n.Config())
			ok(t, err)
			cfg.Challenges[0].Report = new(true)
			ok(t, cfg.Write(n.Config()))
		}
		sets, err := c.readyFor(n)
		t.Logf("%d on its own folder: %q, %v", h, sets, err)
		ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
		sets, err = c.readyFor(n)
		if sets != "sepsis/test later/test" && err == nil {
			t.Errorf("%d on an old copy is ready for %q alone, with no error", h, sets)
		} else {
			t.Logf("%d on an old copy: %q, %v", h, sets, err)
		}
	}
}
