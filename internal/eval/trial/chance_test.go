package trial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// graded draws records whose classes are grades of one hidden number, with these cuts between them.
// The model sees that number through some noise, and gives its risk of class c as output places[c].
func graded(seed uint64, bins, records int, noise float64, cuts []float64, places []int) (layout counts.Layout, rows []int, own answers) {
	layout = counts.Layout{Tables: target.Tables([]*wire.Target{target.Numbered(len(places), bins)})}
	random := rand.New(rand.NewPCG(seed, 2))
	for range records {
		seen := random.NormFloat64()
		truth, _ := slices.BinarySearch(cuts, (seen+noise*random.NormFloat64())/math.Hypot(1, noise))
		risks, below := make([]float32, len(places)), 0.0
		for class, cut := range append(slices.Clone(cuts), math.Inf(1)) {
			upTo := math.Erfc((seen-cut*math.Hypot(1, noise))/noise/math.Sqrt2) / 2
			risks[places[class]], below = float32(upTo-below), upTo
		}
		for _, table := range layout.Tables {
			row, class := truth, slices.Index(risks, slices.Max(risks))
			if table.AgainstRest {
				row, class = int(one(truth == table.Positive)), int(one(risks[table.Positive] > 0.5))
			}
			rows, own.classes, own.risks = append(rows, row), append(own.classes, class), append(own.risks, risks[table.Positive])
		}
	}
	return layout, rows, own
}

func againstChance(layout counts.Layout, rows []int, own answers) error {
	return worseThanChance(layout.Tables, rows, own)
}

func TestAClassThatIsRankedTheWrongWayRoundIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		bins, records int
		cuts          []float64
		places        []int
	}{
		"two":               {8, 100, []float64{0}, []int{1, 0}},
		"two, with no bins": {0, 100, []float64{0}, []int{1, 0}},
		"a rare outcome":    {8, 1000, []float64{2.1}, []int{1, 0}},
		"three, reversed":   {8, 200, []float64{-0.5, 0.5}, []int{2, 1, 0}},
		"three, by name":    {8, 200, []float64{-0.5, 0.5}, []int{1, 2, 0}},
		"three, no bins":    {0, 300, []float64{-0.5, 0.5}, []int{1, 2, 0}},
		"by name, no bins":  {0, 160, []float64{0, 0.9}, []int{1, 2, 0}},
		"a large sample":    {8, 25_000, []float64{2.1}, []int{1, 0}},
	} {
		if err := againstChance(graded(1, c.bins, c.records, 0.5, c.cuts, c.places)); !strings.Contains(fmt.Sprint(err), "numbered from 0 in the challenge's order") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestATimeOrANumberThatRunsTheWrongWayIsNamed(t *testing.T) {
	for advice, c := range map[string]struct {
		target *wire.Target
		rises  int
	}{
		"higher for an earlier event": {&wire.Target{Label: "days", Event: "died", Grid: []float32{1, 2, 3}, Bins: 8}, -1},
		"with its sign":               {&wire.Target{Label: "days", Grid: []float32{0, 1, 2, 3, 4, 5}, Bins: 8}, 1},
	} {
		for _, sign := range []int{1, -1} {
			var rows []int
			var own answers
			for record := range 60 {
				rows, own.classes, own.risks = append(rows, record%3*2+1), append(own.classes, 0), append(own.risks, float32(record%3*c.rises*sign))
			}
			if err := worseThanChance(target.Tables([]*wire.Target{c.target}), rows, own); (err != nil) != (sign < 0) || (err != nil && !strings.Contains(err.Error(), advice)) {
				t.Errorf("%s, times %d: %v", advice, sign, err)
			}
		}
	}
}

// A normal approximation would stop the second of these about as often as its one event has a rare low score.
func TestAnUnrelatedOutputLosesNoMoreOftenThanIsStated(t *testing.T) {
	const samples, deals, records = 20_000, 49, 50
	var random *rand.Rand
	for name, c := range map[string]struct{ truth, score func(record int) float64 }{
		"no ties":                   {func(int) float64 { return random.Float64() }, func(int) float64 { return random.Float64() }},
		"one event, and tied risks": {func(i int) float64 { return one(i == 0) }, func(int) float64 { return one(random.IntN(20) > 0) }},
		"a common event":            {func(i int) float64 { return one(i > 9) }, func(int) float64 { return random.Float64() }},
	} {
		lost := 0
		random = rand.New(rand.NewPCG(1, 2))
		for range samples {
			var r ranking
			for i := range records {
				r.truths, r.scores = append(r.truths, c.truth(i)), append(r.scores, c.score(i))
			}
			lost += int(one(r.losesToEveryDeal(deals)))
		}
		if expected := float64(samples) / (deals + 1); float64(lost) > expected+3*math.Sqrt(expected) || (name == "no ties" && float64(lost) < expected/2) {
			t.Errorf("%s: %d of %d lost, and %v would by chance", name, lost, samples, expected)
		}
	}
}

func TestClassesInOrderPassOnAnySample(t *testing.T) {
	for _, cuts := range [][]float64{{0}, {2.3}, {-0.1, 0.1}, {1.5, 2.5}, {-2, -1.9, -1, 0, 0.1, 0.2, 1, 2, 3}} {
		places := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}[:len(cuts)+1]
		for seed := range uint64(90) {
			// Much noise makes the model useless, as a shuffled sample does.
			bins, records, noise := int(seed%2*8), []int{10, 100, 1000}[seed/2%3], []float64{0.2, 1, 100}[seed/6%3]
			if err := againstChance(graded(seed, bins, records, noise, cuts, places)); err != nil {
				t.Errorf("cuts %v, seed %d: %v", cuts, seed, err)
			}
		}
	}
}

// Balanced weights move a model's labels and risks from the common classes to the rare ones.
func TestWeightedClassesInOrderPassOnAnySample(t *testing.T) {
	for _, cuts := range [][]float64{{1, 2}, {-0.75, -0.35, 0, 0.35, 0.75}, {-0.4, -0.2, 0, 0.2, 0.4}, {0.5, 1, 1.3, 1.6}} {
		places, ends := []int{0, 1, 2, 3, 4, 5}[:len(cuts)+1], slices.Concat([]float64{math.Inf(-1)}, cuts, []float64{math.Inf(1)})
		for seed := range uint64(12) {
			layout, rows, own := graded(seed, 8, []int{30, 300, 10_000}[seed%3], []float64{0.3, 0.7, 3, 100}[seed/3], cuts, places)
			for first := 0; first < len(rows); first += len(layout.Tables) {
				risks, sum := own.risks[first+1:][:len(places)], float32(0)
				for class := range risks {
					risks[class] /= float32(math.Erf(ends[class+1]/math.Sqrt2) - math.Erf(ends[class]/math.Sqrt2))
					sum += risks[class]
				}
				for class := range risks {
					risks[class] /= sum
				}
				own.classes[first] = slices.Index(risks, slices.Max(risks))
			}
			byLabels := worseThanChance(target.Tables([]*wire.Target{target.Numbered(len(places), 0)}), everyNth(rows, 0, len(layout.Tables)), own.in(layout, 0))
			if err := also(againstChance(layout, rows, own), byLabels); err != nil {
				t.Errorf("cuts %v, seed %d: %v", cuts, seed, err)
			}
		}
	}
}
