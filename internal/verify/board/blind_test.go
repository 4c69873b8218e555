package board

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// numbers are the truths of a challenge of one number, with exact counts.
type numbers struct {
	spec   *wire.Target
	truths []float64
}

func numbersOf(truths []float64) numbers { return numbersIn(64, truths) }

func numbersIn(size int, truths []float64) numbers {
	return numbers{&wire.Target{Bins: uint32(size), Grid: binning.ValueGrid(truths, size, slices.Min(truths)-1, slices.Max(truths)+1, 0)}, truths}
}

// score gives a wild model one prediction far past its bins.
func (c numbers) score(t *testing.T, tally uint64, predictions []float32, isWild bool) *score.Score {
	row := &wire.Row{Tally: tally, Cohort: []uint32{0}, Bins: binning.Choose(c.spec, false, predictions), Counts: make([]uint64, int(c.spec.Bins)*len(c.spec.Grid))}
	bins, err := binning.New(c.spec, row.Bins)
	if err != nil {
		t.Fatal(err)
	}
	for i, truth := range c.truths {
		prediction := predictions[i]
		if isWild && i == 0 {
			prediction = 1e9
		}
		at, _ := target.Nearest(c.spec.Grid, float32(truth))
		row.Counts[int(c.spec.Bins)*at+bins.Of(prediction, 0)]++
	}
	panel := &wire.Panel{Seats: []*wire.Seat{{Hospital: "a", Records: uint64(len(c.truths))}}}
	s, err := score.Of(&wire.ChallengeSpec{Targets: []*wire.Target{c.spec}, RankBy: "mae"}, panel, row)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Stays and costs are seldom predicted with an R² of over 0.3. A team that is losing must not be able to leave such a final without a winner.
func TestAWildModelTakesNoRankFromAUsefulOne(t *testing.T) {
	for records, r2 := range map[int]float64{100: 0.6, 400: 0.3, 2000: 0.1, 10_000: 0.05} {
		r := rand.New(rand.NewPCG(1, 2))
		truths, predictions := make([]float64, records), make([]float32, records)
		for i := range truths {
			known := math.Sqrt(r2) * r.NormFloat64()
			truths[i], predictions[i] = known+math.Sqrt(1-r2)*r.NormFloat64(), float32(known)
		}
		for _, size := range []int{100, 64} {
			c, hasError := numbersIn(size, truths), size == 100 || records > 100 // in 64 bins, rounding leaves out the errors of so few
			scores := []*score.Score{c.score(t, 1, make([]float32, records), true), c.score(t, 2, predictions, false)}
			for _, by := range []string{"mae", "rmse", "r2"} {
				if first := Rank(scores, by)[0].Scores[0]; first.Tally != 2 || (hasError && first.Rank != 1) {
					t.Errorf("by %s on %d records in %d bins, an R² of %v is not first, because %s", by, records, size, r2, first.NotRanked)
				}
			}
		}
	}
}

// Each try guesses at random about the best constant. Truths in two groups give luck the most room in an MAE.
func TestNoTryOfABlindModelIsClearlyBetter(t *testing.T) {
	for kind, draw := range map[string]func(r *rand.Rand, i int) float64{
		"normal":     func(r *rand.Rand, _ int) float64 { return r.NormFloat64() },
		"skewed":     func(r *rand.Rand, _ int) float64 { return r.ExpFloat64() - 0.85 },
		"two groups": func(r *rand.Rand, i int) float64 { return float64(2*(i%2)-1) + r.NormFloat64()/10 },
	} {
		r := rand.New(rand.NewPCG(1, 2))
		truths, predictions := make([]float64, 400), make([]float32, 400)
		for i := range truths {
			truths[i] = draw(r, i)
		}
		c := numbersOf(truths)
		for try := range 100 {
			for i := range predictions {
				predictions[i] = []float32{0.1, 0.2, 0.4, 1}[try%4] * float32(2*r.IntN(2)-1)
			}
			s := c.score(t, 1, predictions, false)
			for _, by := range []string{"mae", "rmse", "r2"} {
				if s.Standing(by) == metrics.Clear {
					t.Errorf("with %s truths, try %d is clearly better by %s", kind, try, by)
				}
			}
		}
	}
}

// With a long tail, one try in some hundreds guesses high for the very record that lies furthest out.
func TestALuckyGuessAtOneRecordIsNotClearlyBetter(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	truths, predictions := make([]float64, 2000), make([]float32, 2000)
	for i := range truths {
		truths[i] = r.NormFloat64()
	}
	truths[0], predictions[0], predictions[1] = 15, 7, 7
	s := numbersOf(truths).score(t, 1, predictions, false)
	for _, by := range []string{"rmse", "r2"} {
		if s.Standing(by) != metrics.Behind {
			t.Errorf("by %s, its standing is %v", by, s.Standing(by))
		}
	}
}
