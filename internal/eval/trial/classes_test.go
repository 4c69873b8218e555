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

func TestOneTargetsClassesInAnotherOrderAreNoticed(t *testing.T) {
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
		"the upper two":     {8, 300, []float64{0, 0.9}, []int{0, 2, 1}},
		"upper, no bins":    {0, 500, []float64{0, 0.9}, []int{0, 2, 1}},
		"by name, no bins":  {0, 160, []float64{0, 0.9}, []int{1, 2, 0}},
		"two among five":    {8, 2000, []float64{-1, -0.3, 0.3, 1}, []int{0, 3, 2, 1, 4}},
	} {
		if err := misordered(graded(1, c.bins, c.records, 0.5, c.cuts, c.places)); !strings.Contains(fmt.Sprint(err), "classes of label in another order") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestClassesInOrderPassOnAnySample(t *testing.T) {
	for _, cuts := range [][]float64{{0}, {2.3}, {-0.1, 0.1}, {1.5, 2.5}, {-2, -1.9, -1, 0, 0.1, 0.2, 1, 2, 3}} {
		places := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}[:len(cuts)+1]
		for seed := range uint64(90) {
			// Much noise makes the model useless, as a shuffled sample does.
			bins, records, noise := int(seed%2*8), []int{10, 100, 1000}[seed/2%3], []float64{0.2, 1, 100}[seed/6%3]
			if err := misordered(graded(seed, bins, records, noise, cuts, places)); err != nil {
				t.Errorf("cuts %v, seed %d: %v", cuts, seed, err)
			}
		}
	}
}

// Weights move a model's labels from the common classes to the rare ones, so that a swap can get more of them right.
func TestWeightedClassesInOrderPassOnAnySample(t *testing.T) {
	for _, weights := range [][]float32{{1, 10, 100}, {1, 100, 1}, {100, 1, 10}} {
		for seed := range uint64(36) {
			records, noise := []int{30, 300, 3000}[seed%3], []float64{0.5, 3, 100}[seed/3%3]
			layout, rows, own := graded(seed, 8, records, noise, []float64{1, 2}, []int{0, 1, 2})
			for first := 0; first < len(rows); first += len(layout.Tables) {
				risks, sum := own.risks[first+1:][:3], float32(0)
				for class := range risks {
					sum += risks[class] * weights[class]
				}
				for class := range risks {
					risks[class] *= weights[class] / sum
				}
				own.classes[first] = slices.Index(risks, slices.Max(risks))
			}
			if err := misordered(layout, rows, own); err != nil {
				t.Errorf("weights %v, seed %d: %v", weights, seed, err)
			}
		}
	}
}

// Weights that grow with the grade move labels up by one, so that a class is best marked by its neighbour's label.
func TestGradesWhoseLabelsAreShiftedPass(t *testing.T) {
	for _, cuts := range [][]float64{{-0.75, -0.35, 0, 0.35, 0.75}, {-0.4, -0.2, 0, 0.2, 0.4}, {0.5, 1, 1.3, 1.6}} {
		for seed := range uint64(12) {
			base, noise, places := float64(2+seed%4), []float64{0.3, 0.5, 0.7}[seed/4], []int{0, 1, 2, 3, 4, 5}[:len(cuts)+1]
			layout, rows, own := graded(seed, 8, 10000, noise, cuts, places)
			for first := 0; first < len(rows); first += len(layout.Tables) {
				risks, sum := own.risks[first+1:][:len(places)], float32(0)
				for class := range risks {
					risks[class] *= float32(math.Pow(base, float64(class)))
					sum += risks[class]
				}
				for class := range risks {
					risks[class] /= sum
				}
				own.classes[first] = slices.Index(risks, slices.Max(risks))
			}
			if err := misordered(layout, rows, own); err != nil {
				t.Errorf("cuts %v, seed %d: %v", cuts, seed, err)
			}
		}
	}
}

func TestAPerfectModelsLabelsInACycleAreNoticed(t *testing.T) {
	if err := misordered(graded(1, 0, 60, 0.01, []float64{-0.5, 0.5}, []int{1, 2, 0})); !strings.Contains(fmt.Sprint(err), "in another order") {
		t.Errorf("got %v", err)
	}
}
