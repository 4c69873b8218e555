package score

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAnOlderScoreKeepsItsFiguresAndHasErrata(t *testing.T) {
	const records = 5000
	for _, c := range []struct {
		kind         string
		noise        int
		isPair       bool
		figure, want string
	}{
		{"a rule", 3, false, "partial_auroc", "it would now be left out, because noise"},
		{"a coarse grid", 0, false, "r2", "grid is too coarse"},
		{"a grid of version 1", 0, false, "mae", "its interval would now be"},
		{"whole numbers", 0, false, "rmse", "could move it by"},
		{"common", 3, true, "sigma", "it is really up to 50.3"},
		{"common", 4, true, "brier", "each model's own figure would now be left out"},
		{"common", 0, true, "accuracy", "could move the difference by"},
		{"masks", 0, false, "dice", "one hospital"},
		{"rare and summed", 0, false, "", ""},
	} {
		kinds, random := cohortKinds(), rand.New(rand.NewPCG(8, 8))
		p := populationOf(kinds[slices.IndexFunc(kinds, func(k cohortKind) bool { return k.name == c.kind })], trialNoises[c.noise], c.isPair, records)
		counted, noise := p.countsOf(random.Perm(records)), p.noise(random)
		scoreIn := func(figures uint32) *Score {
			return p.scoreOf(records, counted, noise, func(row *wire.Row) { row.Figures, row.Sampling = figures, &wire.Sampling{Stride: 2, RareStride: 2} })
		}
		for c.figure == "partial_auroc" && scoreIn(2).Metric(c.figure) == nil {
			noise = p.noise(random)
		}
		old := scoreIn(2)
		says := func(e Erratum) bool { return e.Figure == c.figure && strings.Contains(e.Words, c.want) }
		var read Score
		must(0, json.Unmarshal(must(json.Marshal(old)), &read))
		if c.want == "" && (read.AllErrata != nil || read.Cautions() != "") {
			t.Errorf("%s: a sound score has the errata %v, and the warning %q", c.kind, read.AllErrata, read.Warning)
		}
		if c.want != "" && (!slices.ContainsFunc(read.AllErrata, says) || read.Erratum == "" || !strings.HasSuffix(read.Cautions(), read.Erratum)) {
			t.Errorf("%s: got the errata %v, and the warning %q", c.kind, read.AllErrata, read.Warning)
		}
		if _, isKept := figuresIn(&old.Result)[c.figure]; !isKept && c.figure != "sigma" && c.figure != "" {
			t.Errorf("%s: the older score has lost its %s", c.kind, c.figure)
		}
		if newest := scoreIn(3); newest.AllErrata != nil || newest.Erratum != "" {
			t.Errorf("%s: a new score has the errata %v", c.kind, newest.AllErrata)
		}
	}
}

// F199: two models that never differed on the test set had an interval of no width.
func TestAnOlderComparisonSaysIfItsIntervalIsTooNarrow(t *testing.T) {
	const records = 5000
	for _, areAlike := range []bool{true, false} {
		k, random := cohortKinds()[0], rand.New(rand.NewPCG(8, 8))
		usual := k.draw
		k.draw = func(r *rand.Rand) patient {
			p := usual(r)
			p.by[1] = p.by[int(oneIf(!areAlike))]
			p.by[1].values = slices.Clone(p.by[1].values)
			return p
		}
		p := populationOf(k, trialNoises[0], true, records)
		old := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(row *wire.Row) { row.Figures = 2 })
		if strings.Contains(old.Errata["brier"], "interval would now be") != areAlike {
			t.Errorf("alike: %t, and its errata are %v", areAlike, old.Errata)
		}
	}
}

// F562. Without proofs of inference, nothing else gives it a bound.
func TestAnOlderComparisonSaysWhatOneHospitalsWithdrawalsCouldDo(t *testing.T) {
	const records = 5000
	noise := trialNoises[slices.IndexFunc(trialNoises, func(n trialNoise) bool { return n.terms.GetWithdrawals() > 0 })]
	p, random := populationOf(cohortKinds()[0], noise, true, records), rand.New(rand.NewPCG(8, 8))
	old := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(row *wire.Row) { row.Figures = 2 })
	if !strings.Contains(old.Errata["accuracy"], "one hospital's withdrawals") {
		t.Errorf("its errata are %v", old.Errata)
	}
}

// F660: the words of its proof state that bound, and only the one on a single hospital was corrected.
func TestAnOlderScoreSaysWhatAllHospitalsWithdrawalsCouldDo(t *testing.T) {
	const records = 2000
	kinds, noise := cohortKinds(), trialNoises[slices.IndexFunc(trialNoises, func(n trialNoise) bool { return n.terms.GetWithdrawals() > 0 })]
	for _, c := range []struct {
		kind              string
		isPair, isInError bool
	}{{"many events", false, true}, {"common", true, true}, {"common", false, false}} {
		p := populationOf(kinds[slices.IndexFunc(kinds, func(k cohortKind) bool { return k.name == c.kind })], noise, c.isPair, records)
		random := rand.New(rand.NewPCG(8, 8))
		counted, added := p.countsOf(random.Perm(records)), p.noise(random)
		scoreIn := func(figures uint32) *Score {
			return p.scoreOf(records, counted, added, func(row *wire.Row) { row.Figures = figures })
		}
		_, bound, isStated := strings.Cut(strings.TrimSuffix(scoreIn(3).Proof.Words, "."), "all together by ")
		if old := scoreIn(2); !isStated || strings.Contains(old.Erratum, "all hospitals' withdrawals could move it by "+bound) != c.isInError {
			t.Errorf("%s: the bound would now be %q. The score says %q, with the erratum %q", c.kind, bound, old.Proof.Words, old.Erratum)
		}
	}
}

// F482: only the figures themselves had errata.
func TestAnOlderScoreHasErrataOfItsPointsClassesAndBaselines(t *testing.T) {
	const records = 6000
	skewed := func(r *rand.Rand) patient {
		return ofNumbers(func(x float64) float64 { return min(math.Exp(1.5+1.2*x), 90) }, 0.7)(r)
	}
	onGrid := &wire.Target{Grid: []float32{36, 37, 38}, Bins: 8}
	for _, c := range []struct {
		kind       cohortKind
		noise      int
		name, want string
	}{
		{cohortKind{target: onGrid, draw: ofNumbers(temperature, 0.9)}, 0, "observed", "would now be"},
		{cohortKind{target: target.Numbered(2, 8), draw: ofRisk(-0.7, 3, false)}, 3, "calibration", "would now be"},
		{cohortKind{target: target.Numbered(4, 0), draw: ofClasses(0, 1, -6, -14)}, 1, "classes", "would now be"},
		{cohortKind{target: numberOn(gridFor(skewed, 24, 90), 7), draw: skewed}, 1, "clipped_rmse", "ignores the patient"},
	} {
		p, random := populationOf(c.kind, trialNoises[c.noise], false, records), rand.New(rand.NewPCG(4, 82))
		var errata []Erratum
		for range 10 {
			errata = append(errata, p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(row *wire.Row) { row.Figures = 2 }).AllErrata...)
		}
		if !slices.ContainsFunc(errata, func(e Erratum) bool { return e.Figure == c.name && strings.Contains(e.Words, c.want) }) {
			t.Errorf("no score has an erratum for %s", c.name)
		}
	}
}
