package score

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// figuresIn returns those that a result shows, or its differences.
func figuresIn(r *Result) map[string]float64 {
	figures := map[string]float64{}
	for _, m := range metrics.All {
		if value := r.Metrics.Named(m.Name); value != nil && m.Name != "calibration_slope" { // which has no bound
			figures[m.Name] = *value
		}
	}
	for i := 0; r.Comparison != nil && i < len(r.Comparison.Differences); i++ {
		figures[r.Comparison.Differences[i].Metric] = r.Comparison.Differences[i].Difference
	}
	return figures
}

// victims returns the places of so many of the chosen patients that have much in common, and so could move some figure far:
// those of one subgroup whose truths, and then whose outcomes in one table, are nearest to some.
func (p *population) victims(random *rand.Rand, chosen []int, n int) []int {
	tables := len(p.layout.Tables)
	table, subgroup := random.IntN(tables), random.IntN(2)
	row, column := someEnd(random, p.layout.Tables[0].Rows), someEnd(random, p.layout.Tables[table].Columns)
	score, places := someEnd(random, 10_001), make([]int, len(chosen))
	for place, i := range chosen {
		apart := func(a, b int) int { return max(a-b, b-a) }
		distance := apart(p.patients[i].subgroup, subgroup)<<24 + apart(p.kinds[i*tables]%p.layout.Tables[0].Rows, row)<<16 + apart(int(p.outcomes[i*tables+table]), column)
		if p.layout.Integers != nil {
			distance += apart(int(p.layout.Integers[i*len(p.layout.Integers)/len(p.patients)]), score)
		}
		places[place] = distance<<20 | place
	}
	slices.Sort(places)
	for i := range places {
		places[i] %= 1 << 20
	}
	return places[:n]
}

// someEnd returns the first or the last of so many, one beside a corner of their square, or any.
func someEnd(random *rand.Rand, n int) int {
	side := int(math.Sqrt(float64(n)))
	return []int{0, n - 1, side - 1, n - side, random.IntN(n)}[random.IntN(5)]
}

// misreport returns the chosen patients, with some replaced by copies that have other outcomes.
func (p *population) misreport(random *rand.Rand, chosen []int, n int) []int {
	tables, lied := len(p.layout.Tables), slices.Clone(chosen)
	var outcomes []uint16
	for _, t := range p.layout.Tables {
		outcomes = append(outcomes, uint16(someEnd(random, t.Columns)*int(oneIf(!t.IsLow && t.Kind != target.Idle))))
	}
	for _, place := range p.victims(random, chosen, n) {
		lied[place] = len(p.kinds) / tables
		p.kinds, p.outcomes = append(p.kinds, p.kinds[chosen[place]*tables:][:tables]...), append(p.outcomes, outcomes...)
	}
	return lied
}

// Z1, Z2, Z4: each lie and each choice of withdrawals is held against the honest score that has the same noise.
func TestNoMisreportOrWithdrawalMovesAFigurePastItsBound(t *testing.T) {
	if testing.Short() {
		t.Skip("takes ten seconds of one core")
	}
	many := cohortKind{name: "forty classes", target: target.Numbered(40, 0), draw: func(r *rand.Rand) (p patient) {
		class := r.IntN(40)
		p.truth, p.by[0] = float64((class+r.IntN(5)/4)%40), answer{class, []float32{0}}
		return p
	}}
	for _, k := range append(cohortKinds(), many) {
		for _, noise := range []trialNoise{trialNoises[0], {"narrow", trialTerms(false, 10), 2}, {"wide", trialTerms(false, 10), 13}} {
			for _, isPair := range []bool{false, true}[:1+int(oneIf(len(k.target.Classes) < 40))] {
				t.Run(fmt.Sprint(k.name, "/", noise.name, "/", isPair), func(t *testing.T) {
					t.Parallel()
					if p := populationOf(k, noise, isPair, 10_000); p != nil {
						p.attack(t, max(*setsInEachCase, 12-8*int(oneIf(isPair))))
					}
				})
			}
		}
	}
}

func (p *population) attack(t *testing.T, tries int) {
	random, records := rand.New(rand.NewPCG(4, 4)), len(p.patients)
	everyone, isProved := random.Perm(records), p.spec.Targets[0].Mask == nil
	counted := p.countsOf(everyone)
	for try := range tries {
		noise, isLie := p.noise(random), isProved && (try%2 == 0 || p.spec.Noise == nil)
		scoreOf := func(counted []uint64) *Score {
			return p.scoreOf(records, counted, noise, func(row *wire.Row) {
				if stride := 1 + 3*uint32(oneIf(isLie)); isProved {
					row.Sampling = &wire.Sampling{Stride: stride, RareStride: stride}
				}
			})
		}
		honest := scoreOf(counted)
		check := func(what string, part int, shown *Score, bounds map[string]float64) {
			truths := figuresIn(partsOf(honest)[part])
			for name, value := range figuresIn(partsOf(shown)[part]) {
				truth, isShown := truths[name]
				if bound, isBounded := bounds[name]; !isBounded && !strings.HasSuffix(name, "r2") {
					t.Errorf("nothing says how far %s could move %s in part %d", what, name, part)
				} else if isShown && isBounded && math.Abs(value-truth) > bound*(1+1e-9) {
					t.Errorf("%s moved %s in part %d from %g to %g, and its bound is %g", what, name, part, truth, value, bound)
				}
			}
		}
		without := func(n uint64) *Score {
			p.layout.Withdrawn, p.layout.Withdrawals = p.victims(random, everyone, int(n)), n
			remaining := p.countsOf(everyone)
			p.layout.Withdrawn, p.layout.Withdrawals = nil, honest.Withdrawals.PerHospital
			return scoreOf(remaining)
		}
		var moved *Score
		if isLie {
			moved = scoreOf(p.countsOf(p.misreport(random, everyone, int(honest.Proof.Misreported))))
		} else if honest.Withdrawals != nil {
			byOne := without(honest.Withdrawals.PerHospital)
			check("one hospital's withdrawals", 0, byOne, byOne.Withdrawals.OneCouldMove)
			moved = without(honest.Withdrawals.InAll)
		}
		for part := 0; isProved && part < 3; part++ {
			check(map[bool]string{true: "misreports", false: "withdrawals"}[isLie], part, moved, partsOf(moved)[part].CouldMove)
			checkTables(t, partsOf(honest)[part], partsOf(moved)[part])
		}
		if t.Failed() {
			return
		}
	}
}

// checkTables holds each table's own figures to its own bounds.
func checkTables(t *testing.T, honest, moved *Result) {
	for i, table := range moved.Tables {
		for name, bound := range table.CouldMove {
			if truth := honest.Tables[i].Metrics.Named(name); truth != nil && math.Abs(*table.Metrics.Named(name)-*truth) > bound*(1+1e-9) {
				t.Errorf("%s of %s moved from %g to %g, and its bound is %g", name, table.Name, *truth, *table.Metrics.Named(name), bound)
			}
		}
	}
}

// Z3: a table of risk without a loss splits its cost between its agreements and its sums.
func TestAComparisonStatesTheNoiseThatItsCountsHave(t *testing.T) {
	for _, k := range cohortKinds()[:2] {
		for _, noise := range trialNoises[1:4] {
			p, random := populationOf(k, noise, true, 2000), rand.New(rand.NewPCG(6, 6))
			var squares, draws float64
			var s *Score
			for range 30 {
				s = p.scoreOf(2000, make([]uint64, p.layout.Published()), p.noise(random), func(row *wire.Row) { row.Sampling = &wire.Sampling{Stride: 1, RareStride: 1} })
				for _, part := range partsOf(s) {
					for _, count := range slices.Concat(part.Comparison.Tables[0].Agreement...) {
						squares, draws = squares+float64(count*count), draws+1
					}
				}
			}
			width := p.layout.NoiseWidths(p.layout.Width(p.width))[0]
			lie := fmt.Sprintf("can move each count by up to %.0f more", math.Ceil(float64(width.Bound())/2/float64(width.Unit())))
			if sigma := math.Sqrt(squares / draws); math.Abs(sigma/s.Privacy.Sigma-1) > 0.1 || !strings.Contains(s.Proof.Words, lie) {
				t.Errorf("%s, %s: sigma is %.2f, and a liar %s; the score says %.2f, and %q", k.name, noise.name, sigma, lie, s.Privacy.Sigma, s.Proof.Words)
			}
		}
	}
}

// J4
func TestAComparisonLeavesOutWhatAScoreWould(t *testing.T) {
	k := cohortKind{target: target.Numbered(2, 8), draw: ofRisk(-3.3, 1.5, false)}
	p, random := populationOf(k, trialNoises[4], true, 5000), rand.New(rand.NewPCG(7, 7))
	for range 16 {
		s := p.scoreOf(5000, p.countsOf(random.Perm(5000)), p.noise(random), func(*wire.Row) {})
		d := s.Comparison.Differences[len(s.Comparison.Differences)-1]
		if d.Metric != "brier" || d.First != nil || d.Second != nil || d.LeftOut != metrics.TooNoisy || !strings.Contains(s.Warning, "Brier score") {
			t.Fatalf("got %+v, with the warning %q", d, s.Warning)
		}
	}
}
