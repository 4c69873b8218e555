package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// asking returns a calibrated model's counts, on a target that asks for all the figures that it can.
func asking(prevalence, skill, records float64) Counts {
	c := expected(prevalence, skill, records)
	c.AtSpecificity, c.Ordered = 0.9, true
	c.Loss = &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Clip: 0.01, Weights: []float64{1, 2}, Steps: 10_000, Parts: 1}
	return c
}

func TestTheSlopesOfFiguresThatAreAskedForAreDerivatives(t *testing.T) {
	grades := &wire.Target{Classes: []string{"a", "b", "c"}, Ordered: true, Loss: &wire.Loss{Rule: wire.Loss_RULE_COST, Weights: []float64{0, 1, 7, 2, 0, 1, 5, 3, 0}}}
	for _, c := range []Counts{asking(0.3, 1.2, 1003), {Table: target.Tables([]*wire.Target{grades})[0], Matrix: [][]uint64{{50, 9, 2}, {11, 30, 7}, {1, 13, 20}}}} {
		for _, m := range Of([]target.Table{c.Table}) {
			if m.askedBy != nil {
				requireDerivatives(t, "asked for", m, func() *table { return c.samples()[m.source].seen })
			}
		}
	}
}

func TestFiguresThatAreAskedForAreCoveredAtAnyNoise(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, p := range [][2]float64{{0.3, 0.3}, {0.3, 1.2}, {0.05, 2.5}, {0.005, 1.2}} {
		r, counts := rand.New(rand.NewPCG(3, 4)), asking(p[0], p[1], 4e6)
		truth := byName(must(counts.Metrics()))
		for sigma := 20.0; sigma < 1e5; sigma *= 1.6 {
			seen := newTally()
			for range 300 {
				noisy := withNoise(r, counts, sigma)
				noisy.Signed.Sums = counts.ExpectedSums(0, 0)
				noisy.Signed.Sums[0].Sigma = sigma * 10_000 / math.Sqrt2
				noisy.Signed.Sums[0].Total += int64(noisy.Signed.Sums[0].Sigma * r.NormFloat64())
				if r.IntN(2) == 0 {
					noisy.Signed.Records = 0 // as in a subgroup
				}
				seen.add(must(noisy.Metrics()), truth)
			}
			seen.require(t, fmt.Sprintf("%v, sigma %.0f", p, sigma))
			if sigma == 20 && min(seen.given["log_loss"], seen.given["partial_auroc"], seen.given["sensitivity_at_specificity"], seen.given["quadratic_kappa"]) < 300 {
				t.Errorf("%v: slight noise leaves only %v", p, seen.given)
			}
		}
	}
}

func TestNoLieMovesAFigureThatIsAskedForBeyondItsLeeway(t *testing.T) {
	r, shown, most := rand.New(rand.NewPCG(1, 2)), must(Score(asking(0.3, 1.2, 5000)))[0], []uint64{60, 20}
	leeway := shown.Leeway(most)
	for range 2000 {
		c, label, from, to := shown.Counts, r.IntN(2), r.IntN(32), r.IntN(32)
		c.Matrix, c.Histogram = slices.Clone(c.Matrix), slices.Clone(c.Histogram)
		c.Matrix[label], c.Histogram[label] = slices.Clone(c.Matrix[label]), slices.Clone(c.Histogram[label])
		moved := min(most[label], c.Histogram[label][from])
		c.Histogram[label][from] -= moved
		c.Histogram[label][to] += moved
		c.Matrix[label][c.Bins.Class(from)] -= moved
		c.Matrix[label][c.Bins.Class(to)] += moved
		truth := must(c.Metrics())
		for _, name := range []string{"log_loss", "partial_auroc", "sensitivity_at_specificity", "quadratic_kappa"} {
			if move := math.Abs(*truth.Named(name) - *shown.Figures.Named(name)); move > leeway[name] || leeway[name] > 0.15 {
				t.Fatalf("%s moved by %g, and its leeway is %g", name, move, leeway[name])
			}
		}
	}
}
