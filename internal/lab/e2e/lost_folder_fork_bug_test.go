package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// A team spends the whole budget. Then every member goes back to an earlier backup, and every hospital loses its data folder.
func TestHospitalsThatLoseTheirFoldersInAForkSpendNoBudgetAgain(t *testing.T) {
	if bugtest.StillOpen(t, "P60") {
		return
	}
	const scores = 16
	k := newTask("sepsis", 5)
	k.file.Noise, k.file.Bins = &challenge.Noise{Epsilon: 8, Teams: 1, ScoresPerTeam: scores}, new(uint32(bins))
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
	}
	for _, n := range c.Hospitals {
		ok(t, os.RemoveAll(n.Data()))
	}
	c.restart(c.Members...)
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
