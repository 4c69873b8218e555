package score

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A3: the squared errors were counted finely, and the variance came from truths that were rounded to the grid.
func TestNoModelThatIgnoresThePatientHasAnR2Above0(t *testing.T) {
	const records = 2000
	random, shown := rand.New(rand.NewPCG(9, 9)), 0
	for range 100 {
		deviation, heap, skew := math.Exp(3*random.Float64()-1), float64(random.IntN(4)), 0.4*float64(random.IntN(2))
		draw := func(r *rand.Rand) (p patient) {
			x := min(max(r.NormFloat64(), -3), 3)
			p.truth = 50 + deviation*(x+skew*(x*x-1))
			if heap > 0 {
				p.truth = heap * math.Round(p.truth/heap)
			}
			p.by[0].values = []float32{50}
			return p
		}
		p := populationOf(cohortKind{target: numberOn(grid.OfValues(nil, 64, 15+10*random.Float64(), 100, 0), 0), draw: draw}, trialNoises[0], false, records)
		r2 := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {}).Metrics.R2
		shown += int(oneIf(r2 != nil))
		if r2 != nil && *r2 > 0 {
			t.Errorf("with a deviation of %.2f, in heaps of %g, a constant has an R² of %.4f", deviation, heap, *r2)
		}
	}
	if shown < 25 {
		t.Errorf("only %d scores have an R²", shown)
	}
}
