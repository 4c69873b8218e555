package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func (c *cluster) replaceByCopy(n *local.Node) {
	ok(c.t, errors.Join(os.CopyFS(n.Data()+"-copy", os.DirFS(n.Data())), os.RemoveAll(n.Data()), os.Rename(n.Data()+"-copy", n.Data())))
}

// moveAllMembers is a restore that loses nothing.
func (c *cluster) moveAllMembers() {
	each(c.Members, c.awaitReady)
	each(c.Members, (*local.Node).Stop)
	each(c.Members, c.replaceByCopy)
	c.restart(c.Members...)
	c.recover()
	each(c.Members, c.awaitReady)
}

// readyFor returns the sets that a stopped hospital would report on, as "challenge/use", and what it says of the others.
func (c *cluster) readyFor(n *local.Node) (sets string, _ error) {
	cfg, err := settings.ReadConfig(n.Config())
	ok(c.t, err)
	enrolments, err := enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) {})
	for _, e := range enrolments {
		sets += fmt.Sprintf("%s/%s ", e.Challenge, e.Use)
	}
	return strings.TrimSpace(sets), err
}

// list adds a task to the settings of one hospital.
func (c *cluster) list(h int, k *task) {
	n := c.Hospitals[h]
	cfg, err := settings.ReadConfig(n.Config())
	ok(c.t, err)
	path := filepath.Join(n.Folder, k.file.Name+".csv")
	cfg.AllowUnprovedModels, cfg.Challenges = true, append(cfg.Challenges, hospital.Challenge{Name: k.file.Name, Records: path})
	ok(c.t, errors.Join(k.sets[h].Save(path), cfg.Write(n.Config())))
}

func TestWhatAHospitalRetiresAfterARestoreThatLostNothing(t *testing.T) {
	k, later := newTask("sepsis", 5).withNoise(3, 16), newTask("later", 5).withNoise(3, 16)
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	each(c.Hospitals, (*local.Node).Kill)
	expect := func(why string, h int, want string) error {
		t.Helper()
		sets, err := c.readyFor(c.Hospitals[h])
		if sets != want {
			t.Errorf("%s, a hospital is ready for %q, with the error %v", why, sets, err)
		}
		return err
	}
	each(c.Members, c.awaitReady)
	for _, n := range c.Members {
		n.Stop()
		c.replaceByCopy(n)
		c.restart(n)
		c.awaitReady(n)
	}
	lose := func(h int) { ok(t, os.RemoveAll(c.Hospitals[h].Data())) }
	lose(4)
	expect("with no folder, after the members have moved one by one", 4, "sepsis/test")

	// The kill came before it next kept what it had seen, however long the score took.
	ok(t, os.Chtimes(filepath.Join(c.Hospitals[0].Data(), "seen"), time.Time{}, time.Now().Add(-time.Hour)))
	c.moveAllMembers()
	expect("on its own folder, after a kill", 0, "sepsis/test")

	c.admitFile(later.file)
	c.await(func() error { _, _, err := c.Client.Challenge(c.ctx, "later"); return err })
	c.list(1, later)
	c.list(2, later)
	expect("with its folder, in a later challenge", 1, "sepsis/test later/test")
	lose(1)
	if err := expect("with no folder, in a later challenge that it had joined", 1, "later/test"); err == nil || !strings.Contains(err.Error(), "hospital rejoin") {
		t.Errorf("of the challenge that it retired, it says %v", err)
	}
	lose(2)
	expect("with no folder, in a challenge that may have been forgotten and admitted again", 2, "")
}

// The challenge has exact counts, but its training sets have budgets, which a restore may have forgotten.
func TestATrainingSetThatIsListedOnlyLaterIsRetiredToo(t *testing.T) {
	c := startTrial(t, "cancer", hospital.Training{Teams: []string{settings.AnyTeam}, Epsilon: 8, Delta: 1e-6})
	each(c.Hospitals, (*local.Node).Stop)
	c.moveAllMembers()
	n := c.Hospitals[0]
	whole, err := settings.ReadConfig(n.Config())
	ok(t, err)
	short, err := settings.ReadConfig(n.Config())
	ok(t, err)
	short.Challenges[0].Training = hospital.Training{}
	ok(t, errors.Join(os.RemoveAll(n.Data()), short.Write(n.Config())))
	c.restart(n)
	c.await(func() error { _, err := os.Stat(filepath.Join(n.Data(), "original")); return err }) // it has asked the members
	n.Stop()
	ok(t, whole.Write(n.Config()))
	if sets, _ := c.readyFor(n); strings.Contains(sets, "training") {
		t.Errorf("it is ready for %s", sets)
	}
}

// Six hospitals give a score. After the fork, five of them give it again, and the difference is the sixth's result.
func TestHospitalsThatLoseTheirFoldersInAForkAllowNoSubtractionOfExactCounts(t *testing.T) {
	k := newTask("sepsis", 6)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, errors.Join(c.StartMembers(c.ctx), c.Admit(c.ctx)))
	c.enrolUpTo(5)
	ok(t, c.Invite(c.ctx))
	backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	c.enrolUpTo(6)
	ok(t, c.Open(c.ctx))
	c.scoreOver(6, c.submitAs(0, k.linear(1)))

	each(c.Hospitals, (*local.Node).Stop)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, errors.Join(os.RemoveAll(n.Data()), os.Rename(backupOf(n), n.Data())))
	}
	for _, n := range c.Hospitals {
		ok(t, os.RemoveAll(n.Data()))
	}
	c.restart(c.Members...)
	c.recover()
	c.restart(c.Hospitals[:5]...)
	key, err := identity.ReadKey(c.OrganiserKey())
	ok(t, err)
	organiser, err := client.New(c.Trust, key, link.Routes{})
	ok(t, err)
	defer organiser.Close()
	ok(t, organiser.Open(c.ctx, "sepsis"))
	team := c.newClient()
	_, err = team.Submit(c.ctx, c.Teams[0].Key, "sepsis", k.linear(1).file, "")
	ok(t, err)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if board, err := team.Leaderboard(ctx, "sepsis"); err == nil && len(board.Scores) > 0 {
			t.Fatalf("one model has exact counts over six hospitals, and now over %v", board.Scores[0].Hospitals)
		}
	}
}
