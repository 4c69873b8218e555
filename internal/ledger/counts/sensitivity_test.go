package counts

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// drawTarget returns one of any kind but a mask. It may not be sound.
func drawTarget(r *rand.Rand) *wire.Target {
	t := target.Numbered(oneOf(r, 2, 2, 3, 4), oneOf(r, 0, 4, 4, 4))
	terms := &wire.Loss{Steps: oneOf[uint32](r, 1000, 1001, 1024, 9999), Parts: oneOf[uint32](r, 1, 2, 19)}
	weights := 0
	switch r.IntN(7) {
	case 0:
		return t
	case 1:
		return &wire.Target{Event: "died", Grid: []float32{1, 2}, Bins: 4}
	case 2:
		t = &wire.Target{Grid: []float32{0, 60}, Bins: 4, Clipped: true, ErrorScale: &wire.Scale{High: 60}}
		terms.Rule, terms.Clip = wire.Loss_RULE_ERROR, oneOf(r, 1, 2.5, 31, 60)
	case 3:
		terms.Rule = wire.Loss_RULE_BRIER
	case 4:
		terms.Rule, weights = wire.Loss_RULE_COST, len(t.Classes)*len(t.Classes)
	default:
		terms.Rule, terms.Clip, weights = wire.Loss_RULE_LOG_LOSS, oneOf(r, 1e-15, 0.01, 0.25), len(t.Classes)
	}
	for range weights {
		terms.Weights = append(terms.Weights, oneOf(r, 0, 1e-6, 1, 1, 1e6))
	}
	t.Loss = terms
	return t
}

// drawLayout returns that of one model, and the same or that of a pair. Their bins have the most extreme risks that a team can state, or ordinary ones.
func drawLayout(r *rand.Rand) (alone, counted Layout) {
	targets := []*wire.Target{drawTarget(r), drawTarget(r)}[:oneOf(r, 0, 1, 1, 1, 1, 2)]
	if len(targets) == 0 || r.IntN(8) == 0 {
		mask := &wire.Mask{Regions: []*wire.Region{{}}, Tolerances: oneOf(r, nil, []float64{1}), Hd95Cap: oneOf(r, 0, 9.0)}
		targets = append(targets, &wire.Target{Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: oneOf[uint32](r, 1000, 1003), Parts: oneOf[uint32](r, 1, 19)}})
	}
	if loss.Check(targets) != nil {
		return drawLayout(r)
	}
	alone = Layout{Tables: target.Counted(targets), Noisy: true, Study: r.IntN(2) == 0, Withdrawals: 2, Groupings: oneOf(r, nil, []int{2}, []int{2, 2})}
	alone.LeastInSubgroup = uint64(min(len(alone.Groupings), 1))
	bins := func() []*binning.Bins {
		risks := oneOf(r, []float32{0, 0.2, 0.7, 1}, []float32{0, 0.5, 0.9, 1}, []float32{0.05, 0.3, 0.6, 0.95})
		each := slices.Repeat([]*wire.Bins{{Edges: []float32{0.1, 0.5, 0.9}, Risks: risks}}, len(alone.Tables))
		return must(binning.All(alone.Tables, binning.Join(alone.Tables, each)))
	}
	alone.Binning = bins()
	counted = alone
	if r.IntN(3) > 0 {
		counted.Tables, counted.Second = target.Paired(alone.Tables), bins()
	}
	return alone, counted
}

// countPatients draws each one's truths, and what hostile models answer, from a seed.
func countPatients(l Layout, seeds ...uint64) []uint64 {
	var (
		kinds    []int
		truths   []float32
		classes  [2][]int
		risks    [2][]float32
		integers [2][]uint32
		answers  []Answers
	)
	for _, seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		stratum, truth := r.IntN(1<<len(l.Groupings)), r.IntN(12)
		truths = append(truths, oneOf[float32](r, 0, 29, 60))
		for _, t := range l.Each()[0].Tables {
			kinds = append(kinds, stratum*t.Rows+t.Row(truth%max(len(t.Classes), t.Rows)))
		}
		for m := range l.Each() {
			for _, t := range l.Predicted() {
				classes[m] = append(classes[m], r.IntN(t.Rows))
				risks[m] = append(risks[m], float32(oneOf(r, 0, 0, 0, 1, 0.3, 60, math.NaN(), math.Inf(1), math.Inf(-1))))
			}
			for range l.Each()[m].TotalsInPart() {
				integers[m] = append(integers[m], oneOf(r, 0, 0, math.MaxUint32, math.MaxUint32, r.Uint32N(1000)))
			}
		}
	}
	for m := range l.Each() {
		answers = append(answers, Answers{func(i int) (int, float32) { return classes[m][i], risks[m][i] }, integers[m]})
	}
	return must(l.CountAnswers(kinds, func(int) []float32 { return truths }, answers...))
}

// The other two patients, of whom one has withdrawn, leave remainders, so a pair's totals round either way.
func TestNoPatientCostsMoreThanIsChargedUnderAnyTerms(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	r, worst := rand.New(rand.NewPCG(1, 2)), map[bool]float64{}
	for range 100 {
		alone, l := drawLayout(r)
		width, others := l.Width(oneOf[uint32](r, 32, 63, 7000)), r.Uint64()
		widths, bounds := l.NoiseWidths(width), must(l.Statement(nil, 3, make([]tally.Anchor, l.Anchors()))).Bounds
		var seen [][]uint64
		for i := range 30 {
			l.Withdrawn = []int{1}
			if i < 2 {
				l.Withdrawn = []int{1, 2}
			}
			counts := countPatients(l, others, others+1, r.Uint64())
			if !slices.EqualFunc(counts, bounds, func(count, bound uint64) bool { return count <= bound }) {
				t.Fatalf("%v: one patient can keep a hospital from reporting", alone.Tables)
			}
			seen = append(seen, l.Remaining(counts))
		}
		if !slices.Equal(seen[0], seen[1]) {
			t.Errorf("%v: a score depends on a patient who has withdrawn", alone.Tables)
		}
		const many = 1e9 // hospitals, beside whose noise a study's rounding is nothing
		charged := float64(alone.CountsPerRecord()) / math.Pow(width.Sigma(many), 2)
		hasSums := len(l.Sums()) > 0
		for i, one := range seen {
			for _, other := range seen[:i] {
				var rho float64
				for j := range one {
					move := (float64(one[j]) - float64(other[j])) / widths[j].Sigma(many)
					rho += move * move / 2
				}
				if rho > charged*(1+1e-9) {
					t.Fatalf("%v: a patient costs %g, and %g is charged", alone.Tables, rho, charged)
				}
				if hasSums {
					worst[l.IsPair()] = max(worst[l.IsPair()], rho/charged)
				}
			}
		}
	}
	if min(worst[false], worst[true]) < 0.95 {
		t.Errorf("the patients that were drawn cost only these shares of the charge: %v", worst)
	}
}
