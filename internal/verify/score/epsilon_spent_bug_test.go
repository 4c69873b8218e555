package score_test

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A score says which ε the scores so far amount to. That is the ε of Gaussian noise, which bounded noise reaches only over many scores.
func TestTheEpsilonSpentByAFirstScoreHoldsAtTheStatedDelta(t *testing.T) {
	for _, c := range []struct {
		delta  float64
		scores uint32
	}{{1e-6, 5}, {1e-8, 5}, {1e-8, 50}, {1e-8, 1000}, {1e-3, 5}} {
		delta := c.delta
		budget, _ := privacy.Budget(8, delta)
		spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, MinHospitals: 5, Noise: &wire.Noise{Budget: budget, Delta: delta, Teams: 3, ScoresPerTeam: c.scores}}
		width := form.SizeNoise(spec, 5).Width
		epsilon := score.BudgetOf(spec, width.Cost(1, 5)).EpsilonSpent

		// The noise of the four other hospitals is 16 uniform integers. A replaced record moves two counts by 1.
		mass, values := []float64{1}, 2*int(width)+1
		for range 16 {
			next := make([]float64, len(mass)+values-1)
			for i, p := range mass {
				for j := range values {
					next[i+j] += p / float64(values)
				}
			}
			mass = next
		}
		moved, exact := append([]float64{0}, mass...), 0.0
		for i, p := range mass {
			for j, q := range mass {
				exact += max(p*q-math.Exp(epsilon)*moved[i]*moved[j], 0)
			}
		}
		if exact > delta {
			t.Errorf("the first score says that an epsilon of %.3f is spent at a delta of %g, and the true delta there is %.3g", epsilon, delta, exact)
		}
	}
}
