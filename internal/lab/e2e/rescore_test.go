package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

func TestAScoreThatLeftHospitalsOutIsScoredAgain(t *testing.T) {
	const hospitals, away = 10, 9
	k := newTask("sepsis", hospitals)
	k.file.Inference = challenge.InferenceRequired
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(hospitals, c.submit(k.linear(1)))

	c.Hospitals[away].Kill()
	narrow := c.submit(k.linear(2))
	first := c.score(narrow).Score
	if slices.Contains(c.cohort(first), away) {
		t.Fatalf("a hospital that was killed is in the cohort %v", first.Hospitals)
	}
	c.expect("will be scored again when all are back", "status", fmt.Sprint(narrow.tally))

	c.restart(c.Hospitals[away])
	again := submission{model: narrow.model, id: ledger.RescoreID(narrow.id)}
	c.await(func() error {
		status, err := c.Client.Status(c.ctx, narrow.id)
		ok(t, err)
		again.tally = status.RescoredAs
		return atLeast(1, int(again.tally), "is the second tally")
	})
	second := c.score(again)
	if len(second.Score.Hospitals) != hospitals || second.Score.Rescores != narrow.tally || !second.InferenceChecked {
		t.Fatalf("the second score is %+v", second.Score)
	}

	board, err := c.Client.Leaderboard(c.ctx, k.file.Name)
	ok(t, err)
	if len(board.Groups) != 1 || len(board.Groups[0].Scores) != 2 || len(board.Replaced) != 1 || board.Replaced[0].RescoredAs != again.tally {
		t.Errorf("the board ranks %+v, and has replaced %+v", board.Groups, board.Replaced)
	}
	if kept := c.score(narrow).Score; !slices.Equal(kept.Hospitals, first.Hospitals) {
		t.Errorf("the first score now covers %v", kept.Hospitals)
	}
	if resent, left := c.submit(narrow.model), c.quotaLeft(0); resent.tally != narrow.tally || left != ledger.DailyQuota-2 {
		t.Errorf("sent again, it is tally %d, and %d of the quota is left", resent.tally, left)
	}
	c.expect("scored again as 3", "status", fmt.Sprint(narrow.tally))
	c.expect("3 (2 again)", "leaderboard", "--challenge", "sepsis")
	c.checkAgreement(k, 2)
}
