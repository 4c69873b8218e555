package score

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAUselessModelThatIsNotQuiteConstantHasNoR2Above0(t *testing.T) {
	if bugtest.StillOpen(t, "F284") {
		return
	}
	const records = 8000
	even := func(r *rand.Rand) patient { return patient{truth: 200 * r.Float64()} }
	for apart := 26.0; apart < 34; apart++ {
		draw := func(r *rand.Rand) (p patient) {
			p.truth, p.by[0].values = 90+apart*float64(r.IntN(3)-1), []float32{float32(90 + 0.4*r.NormFloat64())}
			return p
		}
		p, random := populationOf(cohortKind{target: numberOn(gridFor(even, 64, 200), 0), draw: draw}, trialNoises[0], false, records), rand.New(rand.NewPCG(1, 1))
		if r2 := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {}).Metrics.R2; r2 != nil && *r2 > 0.01 {
			t.Errorf("on three heaps that are %g apart, its R² is %.3f", apart, *r2)
		}
	}
}
