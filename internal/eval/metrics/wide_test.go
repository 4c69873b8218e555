package metrics

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// inBinsForNoise counts a model whose log odds are off by a shift, in the bins that its risks alone give it. It also returns the exact AUROC.
func inBinsForNoise(prevalence, skill, shift float64) (Counts, float64) {
	r, p := rand.New(rand.NewPCG(1, 2)), patients(prevalence, skill)
	labels, risks := make([]int, 100_000), make([]float32, 100_000)
	for i := range risks {
		label, _, risk := p.draw(r)
		labels[i], risks[i] = label, float32(risk/(risk+(1-risk)*math.Exp(-shift)))
	}
	table := target.Tables([]*wire.Target{target.Numbered(2, counts.NoisyBins)})[0]
	c := emptyCounts(table, binning.Choose(table.Target, true, risks[:1000]))
	for i, risk := range risks {
		class := int(one(risk > 0.5))
		c.Histogram[labels[i]][c.Bins.Of(risk, class)]++
		c.Matrix[labels[i]][class]++
	}
	return c, figuresOfRisks(labels, risks)["auroc"]
}

// Risks that are far too low for a common outcome, or far too high for a rare one, get the bins of another outcome.
func TestWithNoiseAnAUROCInBinsForAnotherOutcomeIsCloseOrLeftOut(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, c := range [][2]float64{{0.5, -2}, {0.5, -5}, {0.78, -3}, {0.9, -3}, {0.97, -4}, {0.97, -7}, {0.1, 5}, {0.03, 6}} {
		for _, skill := range []float64{0.6, 1.2, 2, 3} {
			counted, exact := inBinsForNoise(c[0], skill, c[1])
			binned := must(counted.Metrics()).AUROC
			if binned == nil {
				t.Fatalf("%v, %v: exact counts have no AUROC", c, skill)
			}
			switch m := must(withNoise(r, counted, 6.3).Metrics()); {
			case m.AUROC != nil && math.Abs(*binned-exact) > 0.002:
				t.Errorf("%v, %v: an AUROC of %.4f is given as %.4f", c, skill, exact, *binned)
			case m.AUROC == nil && (m.LeftOut["auroc"] != misplaced || m.Brier == nil):
				t.Errorf("%v, %v: %v are left out", c, skill, m.LeftOut)
			}
		}
	}
}

func TestNoNoiseMakesTheBinsOfAnOrdinaryModelSeemWide(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, prevalence := range []float64{0.02, 0.1, 0.2, 0.5, 0.9} {
		for _, skill := range []float64{0.3, 0.7, 1.2, 2, 3} {
			counted, _ := inBinsForNoise(prevalence, skill, 0)
			for sigma := 6.3; sigma < 2000; sigma *= 2 {
				for range 30 {
					if m := must(withNoise(r, counted, sigma).Metrics()); m.LeftOut["auroc"] == misplaced {
						t.Fatalf("at a prevalence of %v, a skill of %v and a sigma of %.0f, AUROC is left out", prevalence, skill, sigma)
					}
				}
			}
		}
	}
}
