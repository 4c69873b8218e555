package score_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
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
				case by == "brier" && r.Baseline(by) != nil && math.Abs(*r.Baseline(by)-prevalence*(1-prevalence)) > 0.01: // R3402
					t.Errorf("on %d records, a model that ignores the patient is said to get %v", records, *r.Baseline(by))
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

// Two teams send the same model. One hospital leaves out its worst patients for one of them alone, and the noise happens to be 0.
func TestASealedFinalsTiesAllowForOneHospitalsWithdrawals(t *testing.T) {
	const records = 7000
	for _, terms := range []struct{ hospitals, withdrawals uint32 }{{100, 10}, {7, 100}} {
		spec, bins := specWithWithdrawals(challenge.Target{Label: "y", Classes: []string{"no", "yes"}, Bins: new(uint32(8)), Loss: &challenge.Loss{Rule: "brier"}})
		spec.SealedFinal, spec.RankBy, spec.Noise.Withdrawals = true, "brier", terms.withdrawals
		kinds, outcomes := drawOutcomes(rand.New(rand.NewPCG(5, 6)), spec, records, 0.3, 0.1)
		var worst []int
		for i := 0; len(worst) < int(terms.withdrawals); i++ {
			if kinds[i] == 1 && outcomes[i] <= 1 {
				worst = append(worst, i)
			}
		}
		var scores []*score.Score
		for i, withdrawn := range [][]int{nil, worst} {
			layout, width := lt.Must(form.LayoutIn(spec, bins, true)), form.SizeFinalNoise(spec, int(terms.hospitals), 2).Width
			layout.Withdrawn = withdrawn
			row := &wire.Row{Tally: uint64(3 + i), Entered: uint64(1 + i), Team: fmt.Sprint(i), Figures: version.Figures.Newest(), Bins: bins,
				NoiseWidth: width.Stated(), Counts: layout.Remaining(lt.Must(layout.CountOutcomes(kinds, outcomes)))}
			for j, own := range layout.NoiseWidths(width) {
				row.Counts[j] = row.Counts[j]*own.Unit() + uint64(terms.hospitals)*(own.Mean()+layout.Offsets()[j]*own.Unit())
			}
			panel := new(wire.Panel)
			for seat := range terms.hospitals {
				row.Cohort, panel.Seats = append(row.Cohort, seat), append(panel.Seats, &wire.Seat{Records: records / uint64(terms.hospitals)})
			}
			scores = append(scores, lt.Must(score.Of(spec, panel, row)))
		}
		first := board.New(spec, scores, true).Groups[0].Scores[0]
		if first.Team != "1" || first.Tied != (board.Tie{1, 2}) || !first.TiedIfFair.IsZero() {
			t.Errorf("with %+v, team %s is first, and is tied for %v, or if fair for %v", terms, first.Team, first.Tied, first.TiedIfFair)
		}
	}
}
