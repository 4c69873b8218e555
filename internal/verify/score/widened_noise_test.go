package score

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// W20: one hospital of five widens the noise as far as its proof lets it, in counts and in sums, for one model and for two.
func TestIntervalsCoverThoughAHospitalWidensTheNoise(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a few seconds")
	}
	for _, k := range cohortKinds() {
		if !slices.Contains([]string{"common", "weak", "grades", "clipped stays", "masks"}, k.name) {
			continue
		}
		for records, noise := range map[int]trialNoise{3000: trialNoises[1], 30_000: trialNoises[3]} {
			for _, isPair := range []bool{false, true} {
				t.Run(fmt.Sprint(k.name, "/", noise.name, "/", isPair), func(t *testing.T) {
					t.Parallel()
					p := populationOf(k, noise, isPair, 20_000)
					p.hasLiar = true
					all := p.cover(t, records, 60)
					for name, c := range all {
						if c.isTooLow() {
							t.Errorf("%s misses in %d of the %d scores that show it", name, c.missed, c.shown)
						}
					}
					if len(all) == 0 {
						t.Error("no figure is ever shown")
					}
				})
			}
		}
	}
}

// A board takes so many deviations off a figure, and ties those whose deviations meet.
func TestARankAllowsForTheNoiseThatOneHospitalCanMake(t *testing.T) {
	const records, sets = 20_000, 300
	k, random := cohortKind{target: target.Numbered(2, 8), draw: ofRisk(-0.7, 3, false)}, rand.New(rand.NewPCG(2, 0))
	for _, noise := range []trialNoise{trialNoises[1], trialNoises[3]} {
		p := populationOf(k, noise, false, records)
		p.hasLiar = true
		counted, truth := p.countsOf(random.Perm(records)), trueFigures(k.target, p.patients, 0)["accuracy"]
		var inDeviations float64
		for range sets {
			merit, _ := p.scoreOf(records, counted, p.noise(random), func(*wire.Row) {}).Merit("accuracy")
			inDeviations += math.Pow((*merit.Figure-truth)/merit.Deviation, 2) / sets
		}
		if spread := math.Sqrt(inDeviations); spread < 0.85 || spread > 1.15 {
			t.Errorf("%s: the figure varies by %.2f of the deviation that ranks it", noise.name, spread)
		}
	}
}
