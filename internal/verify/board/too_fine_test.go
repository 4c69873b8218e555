package board

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// scoreOfModel scores a model that knows the truth but for a normal miss of some size. The truths are the same for every model.
func scoreOfModel(t *testing.T, spec *wire.Target, tally uint64, miss float64, tied bool) *score.Score {
	random, table := rand.New(rand.NewPCG(1, 2)), target.Tables([]*wire.Target{spec})[0]
	rows, predictions := make([]int, 20_000), make([]float32, 20_000)
	for i := range rows {
		truth := random.Float32()
		rows[i], _ = target.Nearest(spec.Grid, truth)
		predictions[i] = truth + float32(miss*random.NormFloat64())
		if spec.Event != "" {
			rows[i], predictions[i] = target.Outcome(spec, truth, true), -predictions[i]
		}
	}
	given := binning.Choose(spec, false, predictions[:2000])
	for bin := uint32(0); tied && bin < spec.Bins; bin++ {
		given.Tied = append(given.Tied, bin)
	}
	bins, err := binning.New(spec, given)
	if err != nil {
		t.Fatal(err)
	}
	c := metrics.Counts{Table: table, Bins: bins}
	for range table.Rows {
		c.Histogram = append(c.Histogram, make([]uint64, table.Columns))
	}
	for i, row := range rows {
		c.Histogram[row][bins.Of(predictions[i], 0)]++
	}
	s := &score.Score{Tally: tally}
	s.Metrics, err = c.Metrics()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// The best model is finer than its table, and has no figure. The second best gets a C-index by calling its bins tied.
func TestAModelThatIsFinerThanItsTableKeepsItsPlace(t *testing.T) {
	time := &wire.Target{Event: "died", Bins: 24}
	for step := range 12 {
		time.Grid = append(time.Grid, float32(step+1)/12)
	}
	number := &wire.Target{Bins: 64, Grid: binning.ValueGrid(nil, 64, -math.SmallestNonzeroFloat32, 1, 0)}
	for by, spec := range map[string]*wire.Target{"c_index": time, "mae": number, "rmse": number} {
		second := map[bool]float64{true: 0.035, false: 0.06}[spec == time]
		scores := []*score.Score{scoreOfModel(t, spec, 1, 0.2, false), scoreOfModel(t, spec, 2, second, spec == time), scoreOfModel(t, spec, 3, 0.001, false)}
		var got string
		for _, s := range Rank(scores, by)[0].Scores {
			got += fmt.Sprintf("%s:#%d ", s.Place(), s.Tally)
			if (s.Rank == 0) != (s.NotRanked != "") {
				t.Errorf("by %s, score %d has the rank %d and the reason %q", by, s.Tally, s.Rank, s.NotRanked)
			}
		}
		if want := "-:#3 2:#2 3:#1 "; got != want {
			t.Errorf("by %s, got %s, want %s", by, got, want)
		}
	}
}

func TestAFigureThatCouldFlatterHasNoRank(t *testing.T) {
	spec := &wire.Target{Bins: 64, Grid: binning.ValueGrid(nil, 64, -math.SmallestNonzeroFloat32, 1, 0)}
	scores := []*score.Score{scoreOfModel(t, spec, 1, 0.2, false), scoreOfModel(t, spec, 2, 0.3, false)}
	scores[1].Metrics.Unranked = map[string]string{"mae": "its bins could flatter it"}
	if s := Rank(scores, "mae")[0].Scores[1]; s.Rank != 0 || s.NotRanked != "its bins could flatter it" || s.Metric("mae") == nil {
		t.Errorf("got the rank %d and the reason %q", s.Rank, s.NotRanked)
	}
}

// One of the good model's predictions lies far past its bins, so its errors are unknown. The best of the blind ones must not be called the first.
func TestABlindModelHasNoRankAboveOneWhoseErrorsAreUnknown(t *testing.T) {
	spec := &wire.Target{Bins: 64, Grid: binning.ValueGrid(nil, 64, -math.SmallestNonzeroFloat32, 1, 0)}
	for _, by := range []string{"mae", "rmse", "r2"} {
		terms := &wire.ChallengeSpec{Targets: []*wire.Target{spec}, RankBy: by}
		scoreOf := func(tally uint64, follows float32, isWild bool) *score.Score {
			random := rand.New(rand.NewPCG(1, 2))
			truths, predictions := make([]float32, 5000), make([]float32, 5000)
			for i := range truths {
				truths[i] = random.Float32()
				predictions[i] = 0.5 + follows*(truths[i]-0.5+0.2*float32(random.NormFloat64()))
			}
			row := &wire.Row{Tally: tally, Cohort: []uint32{0}, Bins: binning.Choose(spec, false, predictions), Counts: make([]uint64, 64*64)}
			bins, err := binning.New(spec, row.Bins)
			if err != nil {
				t.Fatal(err)
			}
			if isWild {
				predictions[0] = 3
			}
			for i, truth := range truths {
				at, _ := target.Nearest(spec.Grid, truth)
				row.Counts[64*at+bins.Of(predictions[i], 0)]++
			}
			s, err := score.Of(terms, &wire.Panel{Seats: []*wire.Seat{{Hospital: "a", Records: 5000}}}, row)
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		for isWild, want := range map[bool]string{false: "1:#3 2:#2 3:#1 ", true: "1:#2 -:#1 -:#3 "} {
			var got string
			for _, s := range Rank([]*score.Score{scoreOf(1, 0, false), scoreOf(2, 0.3, false), scoreOf(3, 0.7, isWild)}, by)[0].Scores {
				got += fmt.Sprintf("%s:#%d ", s.Place(), s.Tally)
			}
			if got != want {
				t.Errorf("by %s, got %s, want %s", by, got, want)
			}
		}
	}
}
