package counts

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// smallTargets has one of each kind whose counts lack a row for each truth, with so few steps that every report can be listed.
var smallTargets = map[string]*wire.Target{
	"a mask":          {Mask: &wire.Mask{Regions: []*wire.Region{{}}}, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 2, Parts: 1}},
	"a number":        {Grid: []float32{0, 2, 4}, Bins: 2, ErrorScale: &wire.Scale{High: 4}, Clipped: true, Loss: &wire.Loss{Rule: wire.Loss_RULE_ERROR, Clip: 4, Steps: 4, Parts: 1}},
	"a loss":          {Classes: []string{"a", "b", "c"}, Bins: 2, Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 4, Parts: 1}},
	"a weighted loss": {Classes: []string{"a", "b", "c"}, Bins: 2, Loss: &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Clip: 0.1, Weights: []float64{1, 3, 4}, Steps: 4, Parts: 1}},
}

// eachLayout visits those of some targets with and without noise, subgroups and a second model.
func eachLayout(targets []*wire.Target, visit func(name string, l Layout)) {
	eachVector([]uint64{1, 1, 1}, func(has []uint64) {
		l := Layout{Tables: target.Counted(targets), Noisy: has[0] == 1}
		l.Binning = must(binning.All(l.Tables, binning.Waived()))
		if has[1] == 1 {
			l.Groupings, l.LeastInSubgroup = []int{2}, 1
		}
		if has[2] == 1 {
			l.Tables, l.Second = target.Paired(l.Tables), l.Binning
		}
		visit(fmt.Sprint("noise, subgroups and pair: ", has), l)
	})
}

func withSlack(l Layout, records int) *tally.Statement {
	s := must(l.Statement(nil, uint64(records), slices.Repeat([]tally.Anchor{{Bound: uint64(records)}}, l.Anchors())))
	l.AddSlack(s, uint64(records))
	return s
}

func holdsInRange(s *tally.Statement, plaintext, enrolled []uint64) bool {
	return slices.EqualFunc(plaintext, s.Bounds, func(count, bound uint64) bool { return count <= bound }) && holds(s, plaintext, enrolled)
}

// eachHolding visits every vector for which a statement holds, among those from least to most.
func eachHolding(s *tally.Statement, enrolled []uint64, least, most []int64, visit func([]int64)) {
	for narrowed := true; narrowed; {
		narrowed = false
		for _, c := range s.Constraints {
			low, high := -c.Total, -c.Total
			for _, term := range c.Terms {
				if term.Anchor {
					low, high = low+term.Coefficient*int64(enrolled[term.Index]), high+term.Coefficient*int64(enrolled[term.Index])
					continue
				}
				a, b := term.Coefficient*least[term.Index], term.Coefficient*most[term.Index]
				low, high = low+min(a, b), high+max(a, b)
			}
			if low > 0 || high < 0 {
				return
			}
			for _, term := range c.Terms {
				if term.Anchor || term.Coefficient == 0 {
					continue
				}
				i, up, down := term.Index, -low/term.Coefficient, high/term.Coefficient
				if term.Coefficient < 0 {
					up, down = -down, -up
				}
				narrowed = narrowed || min(up, down) < most[i]-least[i]
				least[i], most[i] = max(least[i], most[i]-down), min(most[i], least[i]+up)
				if least[i] > most[i] {
					return
				}
			}
		}
	}
	for i := range least {
		for value := least[i]; least[i] < most[i] && value <= most[i]; value++ {
			from, to := slices.Clone(least), slices.Clone(most)
			from[i], to[i] = value, value
			eachHolding(s, enrolled, from, to, visit)
		}
		if least[i] < most[i] {
			return
		}
	}
	visit(least)
}

// valuesOf lists the scores, errors or losses that one model can give a record of a small target with this truth.
func valuesOf(t *wire.Target, truth int) (values []int64) {
	least, most := int64(0), int64(t.Loss.Steps)
	if t.Loss.Weights != nil {
		most = int64(t.Loss.Weights[truth])
	}
	if t.Grid != nil { // the truth is within 1 of the grid's value, and the prediction anywhere from 0 to 4
		least, most = -min(int64(t.Grid[truth])+1, 4), 4-max(int64(t.Grid[truth])-1, 0)
	}
	for value := least; value <= most; value++ {
		values = append(values, value)
	}
	return values
}

// countValues counts records with one of those for each model, and the first column in every table that a model predicts.
func countValues(l Layout, kinds []int, values [][2]int64) []uint64 {
	var outcomes []uint16
	for _, v := range values {
		for _, table := range l.Tables {
			column := columnsOf(table, []func(int) int64{func(int) int64 { return v[0] }, func(int) int64 { return v[1] }})(0)
			if !table.ReadsTruth() && table.Kind != target.Gap {
				column = 0
			}
			outcomes = append(outcomes, uint16(column))
		}
		integers := []uint32{uint32(v[0])}
		if l.IsPair() {
			integers = l.pairedIntegers(integers, []uint32{uint32(v[1])})
		}
		l.Integers = append(l.Integers, integers[:l.TotalsInPart()]...)
	}
	return must(l.CountOutcomes(kinds, outcomes))
}

// Z5: a subgroup's total of Dice could be as great as that of all a hospital's records, and its errors and losses could be any at all.
func TestExactlyThePossibleTotalsErrorsAndLossesHold(t *testing.T) {
	for kind, small := range smallTargets {
		eachLayout([]*wire.Target{small}, func(name string, l Layout) {
			truths, strata := []int{0, 1, 1}, []int{0, l.Subgroups() / 2, 0}
			if l.IsPair() && small.Mask == nil {
				truths = truths[:2]
			}
			var kinds []int
			var choices []uint64
			for record, truth := range truths {
				for _, table := range l.Each()[0].Tables {
					kinds = append(kinds, strata[record]*table.Rows+table.Row(truth)%table.Rows)
				}
				last := uint64(len(valuesOf(small, truth)) - 1)
				choices = append(choices, last, last*uint64(len(l.Each())-1))
			}
			s, enrolled := withSlack(l, len(truths)), must(l.EnrolmentCounts(kinds))

			// A total of squares is held only between straight lines, and is checked apart.
			hasSquares := l.IsPair() && small.Mask != nil
			keyOf := func(count func(place int) uint64) (key string) {
				for place := range l.Decrypted() {
					if !hasSquares || place%l.part() != len(moments) {
						key += string(rune('0' + count(place)))
					}
				}
				return key
			}
			possible := map[string]bool{}
			var counts []uint64
			eachVector(choices, func(chosen []uint64) {
				var values [][2]int64
				for record, truth := range truths {
					values = append(values, [2]int64{valuesOf(small, truth)[chosen[2*record]], valuesOf(small, truth)[chosen[2*record+1]]})
				}
				counts = countValues(l, kinds, values)
				if !holdsInRange(s, append(counts, l.Slack(counts)...), enrolled) {
					t.Fatalf("%s, %s: the true report on %v does not hold", kind, name, values)
				}
				possible[keyOf(func(place int) uint64 { return counts[place] })] = true
			})

			least, most := make([]int64, len(s.Bounds)), make([]int64, len(s.Bounds))
			for place, bound := range s.Bounds {
				most[place] = int64(bound)
			}
			l.EachPlace(func(table, _, _, place int) {
				if own := l.Tables[table]; own.HasBins() || own.Kind == target.Class || own.Kind == target.Joint {
					least[place], most[place] = int64(counts[place]), int64(counts[place])
				}
			})
			held := map[string]bool{}
			eachHolding(s, enrolled, least, most, func(report []int64) {
				key := keyOf(func(place int) uint64 { return uint64(report[place]) })
				isPossible := possible[key]
				for first := 0; hasSquares && first < l.Decrypted(); first += l.part() {
					whole, a, b, squares := report[first]*int64(small.Loss.Steps), report[first+1], report[first+2], report[first+3]
					isPossible = isPossible && 16*(a-b)*(a-b) <= whole*(16*squares+whole) && squares <= min(a+b, 2*whole-a-b)
				}
				if !isPossible && !t.Failed() {
					t.Errorf("%s, %s: the impossible %v holds", kind, name, report)
				}
				held[key] = true
			})
			if len(held) != len(possible) {
				t.Errorf("%s, %s: %d reports hold, and %d are possible", kind, name, len(held), len(possible))
			}
		})
	}
}

// If a model could make a true report fail, that would be a message from it. Here each truth is at the very edge of its row.
func TestNoModelMakesATrueReportFail(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 20 {
		size := math.Pow(10, float64(random.IntN(7)-2))
		grid := []float32{float32(-size * float64(random.IntN(4)))}
		for range 5 {
			grid = append(grid, grid[len(grid)-1]+float32(size*float64(1+random.IntN(3))))
		}
		decimals := random.IntN(4) - int(math.Round(math.Log10(size)))
		number := &wire.Target{Grid: grid, Bins: 2, ErrorScale: must(scale.New(float64(grid[0]), float64(grid[5]), decimals))}
		number.Loss = &wire.Loss{Rule: wire.Loss_RULE_ERROR, Clip: float64(grid[5] - grid[1]), Steps: 1000, Parts: 1}
		classes := target.Numbered(3, 2)
		classes.Loss = &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Clip: 0.25, Weights: []float64{random.Float64(), 1, 3 * random.Float64()}, Steps: 1000 + random.Uint32N(99_000), Parts: 1}
		eachLayout([]*wire.Target{number, classes, withMask(false).Tables[0].Target}, func(name string, l Layout) {
			s := withSlack(l, 1)
			for range 10 {
				below, class := random.IntN(5), random.IntN(3)
				midway := (grid[below] + grid[below+1]) / 2
				x := math.Nextafter32(midway, []float32{grid[0], midway, grid[5]}[random.IntN(3)])
				row, _ := target.Nearest(grid, x)
				var kinds []int
				for _, table := range l.Each()[0].Tables {
					kinds = append(kinds, table.Row([]int{row, class, 0}[table.Of]))
				}
				var models []Answers
				for range l.Each() {
					sides := random.Int()
					models = append(models, Answers{Integers: slices.Repeat([]uint32{random.Uint32N(3) * random.Uint32N(1001)}, 6), Predict: func(i int) (int, float32) {
						side := sides >> i & 1
						return side, []float32{float32(2*side-1) * math.MaxFloat32, float32(side)}[min(i, 1)]
					}})
				}
				counts := must(l.CountAnswers(kinds, func(int) []float32 { return []float32{x} }, models...))
				enrolled := make([]uint64, l.Anchors())
				for i, table := range l.sections() {
					enrolled[table.firstRow+kinds[i]], enrolled[l.Subgroups()/2*l.rows()+table.firstRow+kinds[i]] = 1, 1
				}
				if !holdsInRange(s, append(counts, l.Slack(counts)...), enrolled) {
					t.Fatalf("%s: the true report on %v, in the grid %v, does not hold with the slack %v", name, x, grid, l.Slack(counts))
				}
			}
		})
	}
}

func TestASubgroupsImpossibleTotalHasNoProof(t *testing.T) {
	key, l, seed := tallytest.New(4, 3).Key, withMask(false), [32]byte{1}
	kinds, counts := maskCounts(l, 900, 0, 1, 1)
	enrolled, enrolment := must(l.EnrolmentCounts(kinds)), must(l.EnrolmentStatement([]byte("enrolment"), 3))
	s := must(l.Statement([]byte("report"), 3, must(key.CheckEnrolment(enrolment, must(tallyprover.Enrol(key, enrolment, enrolled, seed))))))
	l.AddSlack(s, 3)
	for moved, want := range map[uint64]error{100: nil, 101: rowprover.ErrWitness} {
		lie := slices.Clone(counts)
		lie[l.part()+1] += moved
		lie[2*l.part()+1] -= moved
		if _, err := tallyprover.Report(key, s, append(lie, l.Slack(lie)...), tallyprover.Openings(key, enrolment, enrolled, seed)); !errors.Is(err, want) {
			t.Errorf("with %d steps moved to a patient who has 900 of 1,000, got %v", moved, err)
		}
	}
}

// A challenge that was admitted before reports had slack must still be able to report.
func TestSlackFitsInTheProofOfTheLargestReports(t *testing.T) {
	mask := withMask(false).Tables[0].Target
	mask.Mask.Regions, mask.Loss.Steps = slices.Repeat([]*wire.Region{{}}, target.MaxTables), 100_000
	alone := target.Counted([]*wire.Target{mask})
	classes := target.Numbered(3, 2)
	classes.Loss = &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 100_000}
	full := Layout{Tables: target.Counted([]*wire.Target{classes})}
	full.Lanes = full.maxLanes()
	for _, l := range []Layout{full, {Tables: target.Paired(alone), Groupings: []int{maxRowCounts/target.MaxTables - 1}, LeastInSubgroup: 1}} {
		l.Binning = must(binning.All(l.Each()[0].Tables, binning.Waived()))
		l.Second = l.Binning
		if size, err := withSlack(l, int(l.MostSummed(tally.MaxBound, 0, 0))).ReportSize(); err != nil || size > wire.MaxReportBytes*3/4 {
			t.Errorf("a report takes %d bytes: %v", size, err)
		}
	}
}

// A square is rounded up to a whole step, which the inequalities of a pair must bear even in a subgroup of one patient.
func TestAnyTwoScoresOfOnePatientHold(t *testing.T) {
	for _, steps := range []uint32{1, 2, 3, 7, 16, 33, 1000, 100_000} {
		mask := &wire.Target{Mask: smallTargets["a mask"].Mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: steps, Parts: 1}}
		var scores []int64 // near each end, and near each tangent
		for near := range int64(9) {
			scores = append(scores, min(near, int64(steps)), max(int64(steps)-near, 0), min(max(int64(steps)/2+near-4, 0), int64(steps)))
		}
		eachLayout([]*wire.Target{mask}, func(name string, l Layout) {
			kinds := []int{0, l.Subgroups() / 2}
			s, enrolled := withSlack(l, len(kinds)), must(l.EnrolmentCounts(kinds))
			for _, a := range scores {
				for _, b := range scores {
					if counts := countValues(l, kinds, [][2]int64{{a, b}, {a, b}}); !holdsInRange(s, append(counts, l.Slack(counts)...), enrolled) {
						t.Fatalf("%s: the true report on %d and %d of %d steps does not hold", name, a, b, steps)
					}
				}
			}
		})
	}
}
