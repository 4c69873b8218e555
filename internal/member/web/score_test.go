package web

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestABareYesIsNamedByItsLabel(t *testing.T) {
	for class, want := range map[string]string{"Yes": "died: Yes", "1": "died: 1", "malignant": "malignant"} {
		if got := outcomeName("died", class); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestNoiseIsNotPutIntoWordsAsFact(t *testing.T) {
	for sigma, sharp := range map[float64]bool{0: true, 10: true, 2000: false} {
		s := &score.Score{Classes: []string{"", ""}, Records: 10_000, Result: score.Result{Counted: score.Counted{Matrix: [][]uint64{{7000, 1000}, {500, 1500}}}}}
		s.Privacy.Sigma = sigma
		if words, warning := wordsFor(s, "died"), s.NoiseWarning(); (words != nil) != sharp || (warning == "") != sharp {
			t.Errorf("with a sigma of %g the words are %+v, and the warning is %q", sigma, words, warning)
		}
	}
}

func TestNaturalFrequencies(t *testing.T) {
	for name, c := range map[string]struct {
		matrix [][]uint64
		want   inWords
	}{
		"common":       {[][]uint64{{7000, 1000}, {500, 1500}}, inWords{Of: 1000, With: 200, Found: 150, Missed: 50, FalseAlarm: 100}},
		"rare":         {[][]uint64{{989_700, 10_000}, {100, 200}}, inWords{Of: 100_000, With: 30, Found: 20, Missed: 10, FalseAlarm: 1000}},
		"few records":  {[][]uint64{{40, 10}, {3, 7}}, inWords{Of: 60, With: 10, Found: 7, Missed: 3, FalseAlarm: 10}},
		"no positives": {[][]uint64{{4000, 1000}, {0, 0}}, inWords{Of: 5000, FalseAlarm: 1000}},
		"both rounded": {[][]uint64{{0, 1001}, {0, 999}}, inWords{Of: 1000, With: 500, Found: 500, FalseAlarm: 500}},
	} {
		s := &score.Score{Classes: []string{"", ""}, Records: lists.Sum(c.matrix[0]) + lists.Sum(c.matrix[1]), Result: score.Result{Counted: score.Counted{Matrix: c.matrix}}}
		if got := wordsFor(s, "died"); *got != c.want {
			t.Errorf("%s: %+v", name, *got)
		}
	}
}

// With noise, figures follow from counts that can be negative, which the matrix shows as 0.
func TestTheVerifierIsGivenTheCountsBehindANoisyPage(t *testing.T) {
	for name, holding := range map[string]func(score.Counted) *score.Score{
		"the score": func(c score.Counted) *score.Score { return &score.Score{Result: score.Result{Counted: c}} },
		"a table": func(c score.Counted) *score.Score {
			return &score.Score{Result: score.Result{Tables: []score.Table{{Counted: c}}}}
		},
		"a subgroup": func(c score.Counted) *score.Score {
			return &score.Score{Subgroups: []score.Subgroup{{Result: score.Result{Counted: c}}}}
		},
	} {
		given := map[string]bool{}
		for _, signed := range []*metrics.Noisy{
			{Matrix: [][]int64{{-1}}}, {Matrix: [][]int64{{-90}}}, {Histogram: [][]int64{{-1}}}, {Histogram: [][]int64{{-90}}},
		} {
			text, err := shown(holding(score.Counted{Matrix: [][]uint64{{0}}, Signed: signed}))
			if err != nil || given[text] {
				t.Errorf("in %s, the verifier cannot tell %+v from other counts (%v)", name, signed, err)
			}
			given[text] = true
		}
	}
}

// The sizes run from where noise withholds sensitivity, through where it only just does, to where it is given.
func TestAPageWithNoiseHasOneSensitivityOrNone(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 0)}, RankBy: "accuracy", MinHospitals: 5, Noise: &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 200, ScoresPerTeam: 15}}
	width := form.SizeNoise(spec, 1).Width
	sigma, mean := uint64(width.Sigma(1)), uint64(width.Mean())
	var withheld, given int
	for unit := sigma; unit < 20*sigma; unit += sigma / 2 {
		row := &wire.Row{Figures: 2, Cohort: []uint32{0}, NoiseWidth: uint32(width), Counts: []uint64{mean + 9*unit, mean + 2*unit, mean + unit, mean + 3*unit}}
		s := ledgertest.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Records: 15*unit - 3*sigma}}}, row))
		words, positives := wordsFor(s, "died"), heatMaps(s.Scored())[0].Rows[1]
		if s.Metrics.Sensitivity == nil {
			withheld++
			if words != nil || positives.HasShares {
				t.Errorf("on %d records, sensitivity is withheld, and the page says %+v and %+v", s.Records, words, positives)
			}
			continue
		}
		given++
		sensitivity := *s.Metrics.Sensitivity
		if got := positives.Cells[1].Percent; math.Abs(got-100*sensitivity) > 1e-9 || math.Abs(got+positives.Cells[0].Percent-100) > 1e-9 {
			t.Errorf("on %d records, sensitivity is %.4f, and the matrix has %+v", s.Records, sensitivity, positives)
		}
		if words != nil && (math.Abs(float64(words.Found)-sensitivity*float64(words.With)) > 0.5 ||
			math.Abs(float64(words.FalseAlarm)-(1-*s.Metrics.Specificity)*float64(words.Others())) > 0.5) {
			t.Errorf("on %d records, sensitivity is %.4f and specificity %.4f, and the page says %+v", s.Records, sensitivity, *s.Metrics.Specificity, words)
		}
	}
	if withheld == 0 || given == 0 {
		t.Errorf("sensitivity is withheld at %d sizes, and given at %d", withheld, given)
	}
}
