package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// A team spends the whole budget. Then every member goes back to an earlier backup, and every hospital loses its data folder.
func TestHospitalsThatLoseTheirFoldersInAForkSpendNoBudgetAgain(t *testing.T) {
	spendBudgetAndGoBack(t, func(*local.Node) {})
}

func spendBudgetAndGoBack(t *testing.T, restored func(member *local.Node)) {
	const scores = 16
	k := newTask("sepsis", 5)
	k.file.Noise, k.file.Bins = &challenge.Noise{Epsilon: 8, Teams: 1, ScoresPerTeam: scores}, new(uint32(64))
	c := layOut(t, setup{tasks: []*task{k}})
	c.Teams = c.Teams[:1]
	ok(t, c.Up(c.ctx, nil))
	backupOf := func(n *local.Node) string { return filepath.Join(n.Folder, "backup") }
	each(c.Members, (*local.Node).Stop)
	for _, n := range c.Members {
		ok(t, os.CopyFS(backupOf(n), os.DirFS(n.Data())))
	}
	c.restart(c.Members...)
	var saved []submission
	for i := range scores {
		saved = append(saved, c.submitAs(0, k.linear(i)))
	}
	c.scoreOver(5, saved...)

	each(c.Hospitals, (*local.Node).Stop)
	each(c.Members, (*local.Node).Kill)
	for _, n := range c.Members {
		ok(t, os.RemoveAll(n.Data()))
		ok(t, os.Rename(backupOf(n), n.Data()))
		restored(n)
	}
	for _, n := range c.Hospitals {
		ok(t, os.RemoveAll(n.Data()))
	}
	loseWitness(t, c.Hospitals...)
	c.restart(c.Members...)
	c.recover()
	c.restart(c.Hospitals...)

	team := c.newClient()
	status, err := team.Submit(c.ctx, c.Teams[0].Key, "sepsis", k.linear(scores).file, "")
	ok(t, err)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if board, err := team.Leaderboard(ctx, "sepsis"); err == nil && len(board.Scores) > 0 {
			t.Fatalf("after %d scores of %[1]d, the same records gave another, as tally %d of the new history", scores, status.Tally)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestOnlyAHospitalThatCannotRuleOutAForkRetiresItsRecords(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.Noise, k.file.Bins = &challenge.Noise{Epsilon: 8, Teams: 1, ScoresPerTeam: 16}, new(uint32(64))
	c := layOut(t, setup{tasks: []*task{k}})
	c.Teams = c.Teams[:1]
	ok(t, c.Up(c.ctx, nil))
	c.scoreOver(5, c.submitAs(0, k.linear(0)))
	lose := func(n *local.Node) { ok(t, os.RemoveAll(n.Data())) }
	replaceByCopy := func(n *local.Node) {
		ok(t, errors.Join(os.CopyFS(n.Data()+"-copy", os.DirFS(n.Data())), os.RemoveAll(n.Data()), os.Rename(n.Data()+"-copy", n.Data())))
	}
	expect := func(why string, h int, ready bool) {
		t.Helper()
		cfg, err := settings.ReadConfig(c.Hospitals[h].Config())
		ok(t, err)
		enrolments, err := enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) {})
		if (err == nil) != ready || (len(enrolments) == 1) != ready || (err != nil && !strings.Contains(err.Error(), "were retired")) {
			t.Errorf("%s, a hospital is ready for %v, with the error %v", why, enrolments, err)
		}
	}

	each(c.Members, c.awaitReady)
	each(c.Hospitals, (*local.Node).Stop)
	each(c.Members, (*local.Node).Kill)
	lose(c.Members[0])
	lose(c.Hospitals[0])
	replaceByCopy(c.Hospitals[1])
	c.restart(c.Members...)
	expect("with no folder, after a power cut that cost one member its own", 0, true)
	expect("on a copy, after that power cut", 1, true)
	each(c.Members, c.awaitReady)

	each(c.Members, (*local.Node).Stop)
	each(c.Members, replaceByCopy)
	c.restart(c.Members...)
	c.recover()
	expect("with no folder, after a restore", 0, false)
	expect("on a copy from before the restore", 1, false)
	expect("on its own folder", 2, true)
	each(c.Members, c.awaitReady)

	// The members pass the restore on, so it outlasts all their disks.
	for _, n := range c.Members {
		n.Stop()
		lose(n)
		c.restart(n)
		c.awaitReady(n)
	}
	lose(c.Hospitals[0])
	expect("with no folder, long after the restore", 0, false)

	// The node notes the doubt, and its operator then overrules that.
	c.restart(c.Hospitals...)
	for _, n := range c.Hospitals[:2] {
		c.rejoin(n, "sepsis")
	}
	c.scoreOver(5, c.submitAs(0, k.linear(1)))
	c.Hospitals[2].Stop()
	replaceByCopy(c.Hospitals[2])
	expect("on a copy from after the restore", 2, true)

	// A challenge that a hospital with no memory lists, and that the restored ledger lacks, may be one that it has forgotten.
	n, lost := c.Hospitals[3], newTask("lost", 5).withNoise(1, 16)
	n.Stop()
	lose(n)
	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	cfg.AllowUnprovedModels = true
	cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: "lost", Records: filepath.Join(n.Folder, "lost.csv")})
	ok(t, errors.Join(lost.sets[3].Save(cfg.Challenges[1].Records), cfg.Write(n.Config())))
	c.restart(n)
	c.awaitLog(n, "there is no challenge named")
	c.admitFile(lost.file)
	c.await(func() error { _, _, err := c.Client.Challenge(c.ctx, "lost"); return err })
	expect("once a forgotten challenge is admitted again", 3, false)
}
