package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member"
)

func withArchive(folder string) func(*local.Consortium, int, *member.Config) error {
	return func(c *local.Consortium, i int, cfg *member.Config) error {
		cfg.Archive = folder
		return cfg.MarkArchive(c.Trust.Genesis.Members[i].Key, true)
	}
}

func TestAClosedChallengeIsServedFromTheArchive(t *testing.T) {
	closed, open := newTask("sepsis", 5), newTask("stroke", 5)
	storage := t.TempDir() // one for all, in which each member must keep its own copy
	c := start(t, setup{tasks: []*task{closed, open}, configure: func(c *local.Consortium, i int, cfg *member.Config) error {
		return errors.Join(withArchive(storage)(c, i, cfg), withMonitor(c, i, cfg))
	}})
	saved, stays := c.submitAll(closed.linears(0, 3)...), c.submit(open.linear(0))
	c.scoreOver(5, append(saved, stays)...)
	for i, words := range []string{"1 of 2 approvals", "amended"} {
		c.succeed(words, "member", "amend", "sepsis", "--withdraw-challenge", "--config", c.Members[i].Config())
	}
	doors := c.doors(nil)
	serveAll := func(doors ...door) {
		for _, d := range doors {
			for _, s := range append(saved, stays) {
				c.receiptFrom(d, s)
			}
		}
	}
	// A member looks for evidence to move when it starts, and then only every few minutes.
	archiveAll := func() (volumes []string) {
		serveAll(doors...)
		each(c.Members, (*local.Node).Kill)
		c.restart(c.Members...)
		for _, n := range c.Members {
			c.await(func() error { return c.fullyReplicated(n) })
			c.await(func() error {
				packs, _ := filepath.Glob(filepath.Join(n.Data(), "evidence", "[0-9a-f]*"))
				return atLeast(len(packs), 1, "packs may stay in the data folder of "+n.Name)
			})
		}
		volumes, _ = filepath.Glob(filepath.Join(storage, "*", "*.volume"))
		if len(volumes) != len(c.Members) {
			t.Fatalf("the archives hold %q", volumes)
		}
		return volumes
	}
	volumes := archiveAll()
	serveAll(doors...)
	c.audit()
	if summary := c.backUp(c.Members[0], "backup"); summary.Tallies != 4 || summary.Archived != 3 {
		t.Errorf("a backup has %+v", summary)
	}
	// K4: a sound backup has the archived evidence itself.
	if packs, _ := filepath.Glob(filepath.Join(c.Dir, "backup", "evidence", strings.Repeat("?", 64))); len(packs) != 4 {
		t.Errorf("a sound backup has the evidence of %d tallies", len(packs))
	}
	c.fail("lacks the archived evidence of 3", "member", "backup", "without", "--without-archive", "--config", c.Members[0].Config())
	c.fail("lacks the archived evidence of 3", "member", "check-backup", "without")

	// One archive is gone, one is cut short, and one has rotted. The fourth is then the only whole copy.
	each(c.Members, (*local.Node).Kill)
	ok(t, os.RemoveAll(filepath.Dir(volumes[0])))
	ok(t, os.Truncate(volumes[1], 1000))
	rotten, err := os.ReadFile(volumes[2])
	ok(t, err)
	for i := 100; i < len(rotten)/2; i += 500 {
		rotten[i] ^= 1
	}
	ok(t, os.WriteFile(volumes[2], rotten, 0o600))
	c.restart(c.Members...)
	archiveAll()

	// A member that loses both disks gets everything back from the others' archives.
	each(c.Members, (*local.Node).Kill)
	ok(t, os.RemoveAll(c.Members[3].Data()))
	own, err := filepath.Glob(filepath.Join(storage, fmt.Sprintf("%.8x", []byte(c.keyOf(c.Members[3]).Public())), "*.volume"))
	ok(t, errors.Join(err, atLeast(1, len(own), "volumes are its own")))
	ok(t, os.Remove(own[0]))
	c.restart(c.Members...)
	c.await(func() error { return c.fullyReplicated(c.Members[3]) })
	serveAll(doors[3])
	c.scoreOver(5, c.submit(open.linear(1)))
	c.audit()
}
