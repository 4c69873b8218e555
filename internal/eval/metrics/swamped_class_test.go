package metrics_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// scoresOfAModelThatFlagsNobody are on 100,000 records, of which 1% are positive, with the noise of the template's budget.
func scoresOfAModelThatFlagsNobody(t *testing.T) (scores []metrics.Metrics) {
	const records, positives, sigma = 100_000, 1000, 464
	placeholders, _ := binning.New(&wire.Target{Bins: 32}, nil)
	bins, err := binning.New(&wire.Target{Bins: 32}, binning.Between(placeholders.Edges...))
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		n := metrics.Noisy{Matrix: [][]int64{{0, 0}, {0, 0}}, Sigma: sigma, Records: records}
		for _, size := range []int64{records - positives, positives} {
			row := make([]int64, bins.Len())
			for bin := range row {
				row[bin] = int64(math.Round(sigma * random.NormFloat64()))
				if bin < 10 {
					row[bin] += size / 10
				}
			}
			n.Histogram = append(n.Histogram, row)
		}
		m, err := metrics.Counts{Signed: &n, Bins: bins}.Metrics()
		if err != nil {
			t.Fatal(err)
		}
		scores = append(scores, m)
	}
	return scores
}

func TestAMeanOverClassesIsLeftOutOrCoveredWhenNoiseSwampsOneClass(t *testing.T) {
	for name, truth := range map[string]float64{"balanced_accuracy": 0.5, "macro_f1": 0.99 / 1.99} {
		scores, missed, example := scoresOfAModelThatFlagsNobody(t), 0, metrics.Interval{}
		for _, m := range scores {
			if interval, shown := m.Intervals[name]; shown && (truth < interval[0] || interval[1] < truth) {
				missed, example = missed+1, interval
			}
		}
		if missed > len(scores)/10 {
			t.Errorf("%s is %.3f, and %d of %d intervals miss that, such as %.3f", name, truth, missed, len(scores), example)
		}
	}
}

// A board ranks by the figure and not by its interval, so one that is all noise must be left out.
func TestAModelThatFlagsNobodyNeverHasPerfectAgreement(t *testing.T) {
	for _, name := range []string{"kappa", "mcc"} {
		scores, perfect := scoresOfAModelThatFlagsNobody(t), 0
		for _, m := range scores {
			if figure := m.Named(name); figure != nil && *figure > 0.9 {
				perfect++
			}
		}
		if perfect > len(scores)/50 {
			t.Errorf("%s is above 0.9 in %d of %d scores", name, perfect, len(scores))
		}
	}
}
