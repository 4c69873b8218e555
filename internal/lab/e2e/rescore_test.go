package e2e

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
)

func TestAScoreThatLeftHospitalsOutIsScoredAgain(t *testing.T) {
	const hospitals, away = 10, 9
	k := newTask("sepsis", hospitals)
	k.file.Inference, k.file.Stall = challenge.InferenceRequired, "15s"
	c := start(t, setup{tasks: []*task{k}})
	c.scoreOver(hospitals, c.submit(k.linear(1)))

	c.Hospitals[away].Kill()
	narrow := c.submit(k.linear(2))
	first := c.score(narrow).Score
	if slices.Contains(c.cohort(first), away) {
		t.Fatalf("a hospital that was killed is in the cohort %v", first.Hospitals)
	}
	c.expect("it is being scored again over the board's hospitals", "status", fmt.Sprint(narrow.tally))

	c.restart(c.Hospitals[away])
	again := submission{model: narrow.model, id: state.RescoreID(narrow.id)}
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
	c.expect("ranked by score 3", "status", fmt.Sprint(narrow.tally))
	c.expect("3 (2 again)", "leaderboard", "--challenge", "sepsis")
	c.checkAgreement(k, 2)
}

func TestABoardFollowsAHospitalThatStaysAwayAndReturns(t *testing.T) {
	const hospitals, away, lasting = 10, 9, 50 * time.Second
	k := newTask("sepsis", hospitals)
	k.file.Stall, k.file.Patience, k.file.RankBy = "10s", lasting.String(), "accuracy"
	c := start(t, setup{tasks: []*task{k}, patience: 6 * time.Minute})
	for _, seed := range []int{2, 3, 1, 4, 5} {
		c.score(c.submit(k.linear(seed)))
	}
	// awaitBoard waits for a first group over so many hospitals that has these submissions, and returns its best.
	awaitBoard := func(hospitals int, submissions ...uint64) (best uint64) {
		c.await(func() error {
			board, err := c.Client.Leaderboard(c.ctx, k.file.Name)
			ok(t, err)
			var ranked []uint64
			for _, s := range board.Groups[0].Scores {
				ranked = append(ranked, cmp.Or(s.Rescores, s.Tally))
			}
			if len(board.Groups[0].Hospitals) != hospitals || slices.ContainsFunc(submissions, func(n uint64) bool { return !slices.Contains(ranked, n) }) {
				return fmt.Errorf("the board ranks %v over %v", ranked, board.Groups[0].Hospitals)
			}
			best = ranked[0]
			return nil
		})
		return best
	}
	best := awaitBoard(hospitals)

	c.Hospitals[away].Kill()
	early := c.submit(k.linear(6))
	c.score(early)
	time.Sleep(lasting)
	late := c.submit(k.linear(7))
	c.score(late)
	accuracy := func(tally uint64) float64 {
		status, err := c.Client.TallyStatus(c.ctx, tally)
		ok(t, err)
		return *status.Score.Metric(k.file.RankBy)
	}
	best = slices.MaxFunc([]uint64{best, early.tally, late.tally}, func(a, b uint64) int { return cmp.Compare(accuracy(a), accuracy(b)) })
	awaitBoard(hospitals/2, best, early.tally, late.tally)

	c.restart(c.Hospitals[away])
	awaitBoard(hospitals, best) // the others are not carried over
}
