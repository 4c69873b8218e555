package teamcmd

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestALeaderboardSaysWhatEachRankedScoreLacks(t *testing.T) {
	c := lt.New(1)
	spec := c.Spec("sepsis")
	c.Launch(spec, slices.Repeat([]uint64{100}, 60))
	base, panel := lt.Must(board.BaseOf(c.View().View, "sepsis")), lt.Must(c.View().Panel("sepsis/test"))
	var scores []*score.Score
	for i, hospitals := range []uint32{60, 55, 50} {
		right := uint64(hospitals) * 80
		row := &wire.Row{Tally: uint64(i + 1), Team: []string{"ada", "bob", "cy"}[i], Figures: 4, Counts: []uint64{right, uint64(hospitals)*100 - right - 1, 0, 1}}
		for seat := range hospitals {
			row.Cohort = append(row.Cohort, seat)
		}
		scores = append(scores, lt.Must(score.Of(spec, panel, row)))
	}
	var text strings.Builder
	writeLeaderboard(&text, board.New(spec, scores, false).On(base), "")
	ranked, apart, _ := strings.Cut(text.String(), "Over 50 hospitals")
	if !strings.Contains(ranked, "LACKS\tOTHER\tSUBMISSION") || !strings.Contains(ranked, "\t500\t0\t2\t") || strings.Count(ranked, "\t1 to 2\t") != 2 || !strings.Contains(apart, "not comparable") {
		t.Error(text.String())
	}
}

func TestAStatusSaysWhyAScoreIsNotRanked(t *testing.T) {
	for want, s := range map[string]*client.Status{
		"published": {Standing: ledger.Ranked},
		"published; it is not ranked, since the fund is spent":                           {Standing: ledger.Unranked, Unranked: "the fund is spent"},
		"published; its model is ranked by score 7, which is over the board's hospitals": {Standing: ledger.ScoredAgain, RescoredAs: 7},
	} {
		s.Stage = ledger.Published
		if stage(s) != want {
			t.Errorf("got %q, want %q", stage(s), want)
		}
	}
}
