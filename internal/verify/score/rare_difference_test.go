package score

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func requireDifferencesCover(t *testing.T, k cohortKind, noise trialNoise, figures ...string) {
	t.Helper()
	all := populationOf(k, noise, true, 20_000).cover(t, 300, 150)
	for _, figure := range figures {
		if all[figure+"'s difference in part 0"].shown == 0 {
			t.Errorf("%s: %s is never compared", noise.name, figure)
		}
		for name, c := range all {
			if strings.HasPrefix(name, figure+"'s difference") && c.isTooLow() {
				t.Errorf("%s: %s misses in %d of %d scores", noise.name, name, c.missed, c.shown)
			}
		}
	}
}

// F262: the true model beats a flatter one only on a few positive records.
func TestADifferenceInLossCoversOnARareOutcome(t *testing.T) {
	draw := func(r *rand.Rand) (p patient) {
		x := r.NormFloat64()
		p.truth = oneIf(r.Float64() < sigmoid(-5.6+1.5*x))
		for m, risk := range []float64{sigmoid(-5.6 + 1.5*x), sigmoid(-4.6 + 0.3*x)} {
			p.by[m] = answer{int(oneIf(risk > 0.5)), []float32{float32(risk)}}
		}
		return p
	}
	for _, noise := range trialNoises[:2] {
		k := cohortKind{target: target.Numbered(2, 8), draw: draw}
		requireDifferencesCover(t, k, noise, "brier")
		k.target.Loss = &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Weights: []float64{1, 1}, Clip: 0.001, Steps: 10_000, Parts: 4}
		requireDifferencesCover(t, k, noise, "log_loss")
	}
}

// The first model is a little worse on most records, and far better on one in 400.
func TestADifferenceInErrorsCoversIfRareRecordsMakeIt(t *testing.T) {
	if bugtest.StillOpen(t, "F199") {
		return
	}
	draw := func(r *rand.Rand) (p patient) {
		extra := 60 * oneIf(r.IntN(400) == 0)
		p.truth = float64(float32(10 + extra + r.NormFloat64()))
		p.by[0].values, p.by[1].values = []float32{float32(10.3 + extra)}, []float32{10}
		return p
	}
	requireDifferencesCover(t, cohortKind{target: numberOn(grid.OfValues(nil, 64, 0, 90, 0), 0), draw: draw}, trialNoises[0], "mae")
}
