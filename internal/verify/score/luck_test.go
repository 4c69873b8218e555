package score

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// J3: the operating point is on a steep stretch of the curve, a little before a flat one. Where noise carried it there, the figure was too high and looked sure.
func TestTheBestOfManyTriesGainsNothingFromACornerOfTheCurve(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a few seconds")
	}
	const records, teams = 10_000, 10
	k := cohortKind{target: target.Numbered(2, 8), draw: func(r *rand.Rand) (p patient) {
		p.truth = oneIf(r.Float64() < 0.4)
		flagged := oneIf(r.Float64() < []float64{0.015, 0.85}[int(p.truth)])
		p.by[0] = answer{int(flagged), []float32{float32(0.1 + 0.8*flagged)}}
		return p
	}}
	k.target.AtSpecificity = 0.99
	for _, noise := range []trialNoise{{"", trialTerms(false, 0), 2}, {"", trialTerms(false, 0), 5}, trialNoises[3]} {
		p, random := populationOf(k, noise, false, records), rand.New(rand.NewPCG(3, 3))
		counted := p.countsOf(random.Perm(records))
		for _, p.spec.RankBy = range []string{"sensitivity_at_specificity", "partial_auroc"} {
			truth, lucky := trueFigures(k.target, p.patients, 0)[p.spec.RankBy], 0
			for range teams * noise.terms.ScoresPerTeam {
				bound := p.scoreOf(records, counted, p.noise(random), func(*wire.Row) {}).RankBound
				lucky += int(oneIf(bound != nil && *bound > truth))
			}
			if lucky > teams/4 {
				t.Errorf("with a width of %d, %d tries of %d teams are ranked above the true %s", noise.width, lucky, teams, p.spec.RankBy)
			}
		}
	}
}
