package score

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This is why no formula can mend F284. The second model knows how far the truths lie beyond the first's, within the same rows and bins.
func TestAUselessModelCanHaveTheCountsOfAUsefulOne(t *testing.T) {
	const fittedTo, records = 2000, 3000
	number := numberOn(grid.OfValues(nil, 64, 3, 192, 0), 0)
	var counted [2][]uint64
	var truths [2]float64
	for model, known := range []float64{0, 2} {
		drawn := 0
		draw := func(r *rand.Rand) (p patient) {
			heap := float64(drawn%3 - 1)
			p.truth, p.by[0].values = 90+(26+known)*heap, []float32{float32(90 + known*heap + float64(r.IntN(3)-1)/2)}
			if drawn < fittedTo {
				p.by[0].values[0] = 200 * r.Float32()
			}
			drawn++
			return p
		}
		p, chosen := populationOf(cohortKind{target: number, draw: draw}, trialNoises[0], false, fittedTo+records), make([]int, records)
		for i := range chosen {
			chosen[i] = fittedTo + i
		}
		counted[model], truths[model] = p.countsOf(chosen), trueFigures(number, p.patients[fittedTo:], 0)["r2"]
	}
	if !slices.Equal(counted[0], counted[1]) || truths[0] > 0 || truths[1] < 0.13 {
		t.Errorf("the models have an R² of %.4f, and equal counts: %t", truths, slices.Equal(counted[0], counted[1]))
	}
}

// This is why the truths' exact variance would not mend F284 either. Errors that lie in heaps are all rounded the same way in their columns.
func TestAUselessModelsCountedSquaresCanBeUnderTheExactVariance(t *testing.T) {
	const records = 3000
	number, most := numberOn(grid.OfValues(nil, 64, 0, 200, 0), 0), 0.0
	for apart := 26.0; apart < 27.1; apart += 0.1 {
		drawn := 0
		draw := func(r *rand.Rand) (p patient) {
			drawn++
			p.truth, p.by[0].values = 90+apart*float64(drawn%3-1), []float32{float32(90 + 0.02*r.NormFloat64())}
			return p
		}
		p, random := populationOf(cohortKind{target: number, draw: draw}, trialNoises[0], false, records), rand.New(rand.NewPCG(1, 1))
		rmse := *p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {}).Metrics.RMSE
		most = max(most, 1-math.Pow(rmse/apart, 2)*3/2)
	}
	if most < 0.03 {
		t.Errorf("over the exact variance, its R² would be at most %.4f", most)
	}
}
