package score

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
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

// withRareHighs has a first model that is a little worse on most records, and far better on one in 400.
func withRareHighs() cohortKind {
	draw := func(r *rand.Rand) (p patient) {
		extra := 60 * oneIf(r.IntN(400) == 0)
		p.truth = float64(float32(10 + extra + r.NormFloat64()))
		p.by[0].values, p.by[1].values = []float32{float32(10.3 + extra)}, []float32{10}
		return p
	}
	return cohortKind{target: numberOn(grid.OfValues(nil, 64, 0, 90, 0), 0), draw: draw}
}

// F199.
func TestADifferenceInErrorsCoversIfRareRecordsMakeIt(t *testing.T) {
	requireDifferencesCover(t, withRareHighs(), trialNoises[0], "mae")
}

// The models are the same but for one record in 300, on which the second is as wrong as it can be.
func TestEveryDifferenceCoversIfTheModelsSeldomDiffer(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a few seconds")
	}
	compared := map[string][]string{
		"common": {"accuracy", "balanced_accuracy", "sensitivity", "brier", "auroc"}, "weak": {"log_loss"}, "rare": {"cost"},
		"three risks": {"log_loss"}, "clipped stays": {"clipped_mae"}, "masks": {"dice", "surface_dice", "hd95"},
	}
	for _, k := range cohortKinds() {
		usual := k.draw
		k.draw = func(r *rand.Rand) patient {
			p := usual(r)
			p.by[1] = answer{p.by[0].class, slices.Clone(p.by[0].values)}
			if r.IntN(300) == 0 {
				p.by[1] = worstAnswer(k.target, p.truth)
			}
			return p
		}
		if figures := compared[k.name]; figures != nil {
			t.Run(k.name, func(t *testing.T) {
				requireDifferencesCover(t, k, trialNoises[0], figures...)
				requireDifferencesCover(t, k, trialNoises[1], slices.DeleteFunc(figures, func(name string) bool { return name == "auroc" })...)
			})
		}
	}
}

func worstAnswer(t *wire.Target, truth float64) answer {
	switch {
	case t.Mask != nil:
		return answer{values: slices.Repeat([]float32{0, 0, float32(t.Mask.Hd95Cap)}, len(t.Mask.Regions))}
	case t.Grid != nil:
		return answer{values: []float32{slices.Max(t.Grid)}}
	}
	wrong, risks := (int(truth)+1)%len(t.Classes), make([]float32, len(t.Classes))
	risks[wrong] = 1
	if len(risks) == 2 {
		risks = risks[1:]
	}
	return answer{wrong, risks}
}
