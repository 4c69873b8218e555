package board

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// One step model of four risks is sent with its empty bins below, among and above those, which changes only its noise.
func TestEmptyBinsThatWidenTheNoiseGainATeamNothing(t *testing.T) {
	const bins, tries, teams = 32, 15, 60
	inUse, random := [2][4]uint64{{8000, 5000, 2000, 1000}, {400, 900, 1200, 1500}}, rand.New(rand.NewPCG(1, 2))
	panel := &wire.Panel{Seats: []*wire.Seat{{Records: 20_000}}}
	for _, by := range []string{"auroc", "average_precision"} {
		spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, bins)}, RankBy: by, MinHospitals: 5, Noise: &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 200, ScoresPerTeam: tries}}
		width := form.SizeNoise(spec, 1).Width
		scoreOf := func(places [4]int, sigma float64) *score.Score {
			row := &wire.Row{Figures: 2, Cohort: []uint32{0}, Bins: binning.Between(binningtest.Equal(bins).Edges...), NoiseWidth: uint32(width)}
			for range 2 * bins {
				row.Counts = append(row.Counts, uint64(float64(width.Mean())+math.Round(sigma*random.NormFloat64())))
			}
			for i, bin := range places {
				row.Counts[bin] += inUse[0][i]
				row.Counts[bins+bin] += inUse[1][i]
			}
			return lt.Must(score.Of(spec, panel, row))
		}
		truth, mostLuck := *scoreOf([4]int{28, 29, 30, 31}, 0).Metric(by), 0.0
		for _, places := range [][4]int{{28, 29, 30, 31}, {0, 1, 30, 31}, {0, 1, 2, 31}, {14, 15, 16, 17}, {0, 1, 2, 3}} {
			var luck, gain float64
			for range teams {
				var scores []*score.Score
				for range tries {
					scores = append(scores, scoreOf(places, width.Sigma(1)))
				}
				if best := Rank(scores, by)[0].Scores[0]; best.Rank > 0 {
					luck, gain = luck+(*best.Metric(by)-truth)/teams, gain+(best.merit-truth)/teams
				}
			}
			t.Logf("by %s in bins %v, the best try gains %+.4f, and is ranked as %+.4f", by, places, luck, gain)
			if gain > 0 {
				t.Errorf("by %s, bins %v gain %v on average", by, places, gain)
			}
			mostLuck = max(mostLuck, luck)
		}
		if mostLuck < 0.005 {
			t.Errorf("by %s, the noise is too slight to test anything", by)
		}
	}
}

func TestScoresOfVersion1KeepTheirOrderAmongLaterOnes(t *testing.T) {
	var scores []Ranked
	for tally, s := range []struct {
		version      uint32
		merit, bound float64
	}{{1, 0.84, 0.70}, {1, 0.82, 0.80}, {1, 0.79, 0.75}, {2, 0.81, 0.81}, {2, 0.78, 0.78}, {2, 0.6, 0.6}, {1, 0.6, 0.6}} {
		scores = append(scores, Ranked{Score: &score.Score{Tally: uint64(tally), FiguresVersion: s.version}, isLate: s.version > 1, merit: s.merit, bound: s.bound})
		scores[tally].Metrics.AUROC = &s.merit
	}
	putInOrder(scores)
	givePlaces(scores)
	var got string
	for _, s := range scores {
		got += fmt.Sprintf("%d:#%d ", s.Rank, s.Tally)
	}
	if want := "1:#3 2:#0 3:#1 4:#4 5:#2 6:#5 6:#6 "; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
