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
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// summedBrier returns a score on 8,000 records, of which 30% are positive. Its table has noise, and its sum comes out as given, with a deviation of 0.003.
func summedBrier(r *rand.Rand, team string, brier float64) *score.Score {
	const records, width = 8000, privacy.Width(88)
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 8)}, RankBy: "brier", Noise: &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 100, ScoresPerTeam: 10}}
	spec.Targets[0].Loss = &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 10_000, Parts: 9}
	row := &wire.Row{Team: team, Figures: 2, Cohort: []uint32{0}, Bins: binning.Between(binningtest.Equal(8).Edges...), NoiseWidth: uint32(width)}
	for cell := range 16 {
		row.Counts = append(row.Counts, uint64(math.Round([]float64{700, 300}[cell/8]+float64(width.Mean())+width.Sigma(1)*r.NormFloat64())))
	}
	row.Counts = append(row.Counts, uint64(brier*records*10_000)+form.Layout(spec).SumWidths(width)[0].Mean())
	return lt.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Records: records}}}, row))
}

func TestPlacesThatNoiseCannotTellApartAreTied(t *testing.T) {
	r, teams := rand.New(rand.NewPCG(1, 2)), "abbcd"
	var scores []*score.Score
	for i, brier := range []float64{0.05, 0.070, 0.076, 0.082, 0.083} {
		scores = append(scores, summedBrier(r, teams[i:i+1], brier))
	}
	var got string
	for _, s := range Rank(scores, "brier")[0].Scores {
		got += fmt.Sprintf("%d: %v, %v; ", s.Rank, s.Tied, s.TeamTied)
	}
	if want := "1: -, -; 2: 2 to 3, -; 3: 2 to 5, -; 4: 3 to 5, 3 to 4; 5: 3 to 5, 3 to 4; "; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// One table shows the baseline of 0.21 only to within 0.01, so no score could be told from it alone.
func TestSummedFiguresAreSetAgainstTheWholeBoardsBaseline(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var scores []*score.Score
	for i := range 100 {
		scores = append(scores, summedBrier(r, fmt.Sprint(i), []float64{0.18, 0.203}[i%2]))
	}
	for _, s := range Rank(scores, "brier")[0].Scores {
		if (s.Rank > 0) != (*s.Metrics.Brier < 0.2) {
			t.Fatalf("a Brier score of %v has the rank %d", *s.Metrics.Brier, s.Rank)
		}
	}
}
