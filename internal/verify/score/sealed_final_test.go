package score_test

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// finalist adds every hospital's noise to true counts, as a sealed final of so many teams sizes it.
func finalist(t *testing.T, s *study, team string, teams int, bins *wire.Bins, counts []uint64) *score.Score {
	row := &wire.Row{Figures: version.Figures.Newest(), Entered: 1, Team: team, Bins: bins}
	return withNoise(t, s, form.SizeFinalNoise(s.spec, hospitals, teams).Width, row, counts)
}

// On the small sets noise hides most figures, and on the smallest it can leave a class with fewer than no records.
func TestASealedFinalRanksEveryFinalistByAnyFigure(t *testing.T) {
	const teams, prevalence = 30, 0.2
	for _, records := range []uint64{80, 2_000, 20_000} {
		s := newStudy(t, records, prevalence, 1.81, true)
		s.spec.SealedFinal, s.spec.Targets[0].AtSpecificity = true, 0.9
		good, constant := make([]uint64, 64), make([]uint64, 64)
		for i, share := range s.shares {
			good[i] = uint64(math.Round(float64(records) * share))
		}
		constant[32] = uint64(float64(records) * prevalence)
		constant[0] = records - constant[32]
		for _, by := range target.Tables(s.spec.Targets)[0].Rankings() {
			s.spec.RankBy = by
			scores := []*score.Score{finalist(t, s, "good", teams, s.given, good), finalist(t, s, "no bins", teams, binning.Waived(), constant)}
			for len(scores) < teams {
				bins, _ := constantModel(prevalence)
				scores = append(scores, finalist(t, s, fmt.Sprint("constant ", len(scores)), teams, bins, constant))
			}
			b := board.New(s.spec, scores, true)
			if _, err := json.Marshal(b); err != nil {
				t.Fatal(err)
			}
			ranked := b.Groups[0].Scores
			for _, r := range ranked {
				isTied := func(tie board.Tie) bool { return tie[0] <= r.Rank && r.Rank <= tie[1] }
				switch {
				case r.Rank == 0 || r.NotRanked != "":
					t.Errorf("on %d records, %s has no rank by %s, because %s", records, r.Team, by, r.NotRanked)
				case !r.TiedIfFair.IsZero() && !(isTied(r.TiedIfFair) && r.Tied[0] <= r.TiedIfFair[0] && r.TiedIfFair[1] <= r.Tied[1]):
					t.Errorf("on %d records, by %s, place %d is tied for %v, or if fair for %v", records, by, r.Rank, r.Tied, r.TiedIfFair)
				case r.Team == "good" && records == 20_000 && r.Rank != 1:
					t.Errorf("by %s, the good model has place %d, and %s is first", by, r.Rank, ranked[0].Team)
				case r.Team == "good" && r.Rank != 1 && r.TiedIfFair[0] != 1:
					t.Errorf("on %d records, by %s, the good model has place %d, and is tied only for %v", records, by, r.Rank, r.TiedIfFair)
				}
			}
			if last := ranked[teams-1]; by == "auroc" && records > 80 && (last.Team != "no bins" || last.Rank != teams) {
				t.Errorf("on %d records, the last is %s, in place %d", records, last.Team, last.Rank)
			}
		}
	}
}
