// Package intmodeltest makes integer models for tests and benchmarks, and evaluates them
// in the plainest way, for comparison with the fast evaluator and the circuits.
package intmodeltest

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Network returns a model with random weights of 18 bits, and hidden layers of ReLUs of these widths.
// With none, it is a linear model. With one score, it has 64 bins.
func Network(rng *rand.Rand, features []intmodel.Range, scores int, hidden ...int) *intmodel.Model {
	m, bounds, first := &intmodel.Model{Features: features}, intmodel.NewBounds(features), 0
	for i, width := range append(slices.Clone(hidden), scores) {
		layer := intmodel.Layer{Units: make([]intmodel.Unit, width)}
		for j := range layer.Units {
			u, size := &layer.Units[j], int64(0)
			for input := first; input < len(bounds.Values); input++ {
				w := rng.Int64N(1<<19) - 1<<18
				u.Inputs, u.Weights = append(u.Inputs, int32(input)), append(u.Weights, w)
				size += max(w, -w) * bounds.Values[input].Size()
			}
			if i < len(hidden) {
				layer.Kind, u.Shift = intmodel.ReLU, max(bits.Len64(uint64(size))-26, 0)
			}
		}
		first = len(bounds.Values)
		if err := bounds.Add(&layer); err != nil {
			panic(err)
		}
		m.Layers = append(m.Layers, layer)
	}
	return withBins(rng, m)
}

// Forest returns a model of random full trees, with a value for each score in each leaf. With one score, it has 64 bins.
func Forest(rng *rand.Rand, features []intmodel.Range, scores, trees, depth int) *intmodel.Model {
	forest, last := intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, scores)}, intmodel.Layer{}
	var grow func(tree *intmodel.Tree, depth int)
	grow = func(tree *intmodel.Tree, depth int) {
		if depth == 0 {
			tree.Nodes = append(tree.Nodes, intmodel.Leaf)
			for range scores {
				tree.Leaves = append(tree.Leaves, rng.Int32N(1<<19)-1<<18)
			}
			return
		}
		f := rng.IntN(len(features))
		tree.Nodes = append(tree.Nodes, intmodel.Node{Input: int32(f), Threshold: Records(rng, features[f:f+1], 1)[0]})
		grow(tree, depth-1)
		grow(tree, depth-1)
	}
	for t := range trees {
		forest.Trees = append(forest.Trees, intmodel.Tree{Width: scores})
		grow(&forest.Trees[t], depth)
	}
	for c := range scores {
		last.Units = append(last.Units, intmodel.Unit{Inputs: []int32{int32(len(features) + c)}, Weights: []int64{1}})
	}
	return withBins(rng, &intmodel.Model{Features: features, Layers: []intmodel.Layer{forest, last}})
}

// withBins puts the cuts of a model with one score at the scores of random records.
func withBins(rng *rand.Rand, m *intmodel.Model) *intmodel.Model {
	m.Heads = []intmodel.Head{{Scores: len(m.Scores())}}
	if h := &m.Heads[0]; h.Scores == 1 {
		for record := range slices.Chunk(Records(rng, m.Features, 63), len(m.Features)) {
			values := Values(m, record)
			h.Cuts = append(h.Cuts, values[len(values)-1])
		}
		slices.Sort(h.Cuts)
		h.Negative = 32
	}
	return m
}

// Records returns the features of random records, one after another.
func Records(rng *rand.Rand, features []intmodel.Range, count int) (records []int32) {
	for range count {
		for _, r := range features {
			records = append(records, int32(int64(r.Min)+rng.Int64N(int64(r.Max)-int64(r.Min)+1)))
		}
	}
	return records
}

// Draw draws a model with layers of any kinds, and with numbers from the generator.
// Small numbers make ties and empty bins common. With large ones, the model may not be valid.
func Draw(t *rapid.T, features []intmodel.Range, number *rapid.Generator[int64], maxLayers, maxUnits int) *intmodel.Model {
	d := drawer{T: t, number: number, values: len(features)}
	for f := range features {
		d.testable = append(d.testable, int32(f))
	}
	m := &intmodel.Model{Features: features}
	for range d.upTo(maxLayers) {
		m.Layers = append(m.Layers, d.layer(intmodel.Kind(d.upTo(int(intmodel.Product))), 1+d.upTo(maxUnits-1), 2))
	}
	scores := 0
	for range 1 + d.upTo(2) {
		h := intmodel.Head{Scores: 1 + d.upTo(2)}
		if h.Scores == 1 {
			h.Cuts, h.Negative = slices.Sorted(slices.Values(d.list(3))), d.upTo(3)
		}
		m.Heads, scores = append(m.Heads, h), scores+h.Scores
	}
	m.Layers = append(m.Layers, d.layer(intmodel.Linear, scores, 0))
	return m
}

type drawer struct {
	*rapid.T
	number   *rapid.Generator[int64]
	values   int
	testable []int32
}

func (d *drawer) upTo(most int) int  { return rapid.IntRange(0, most).Draw(d.T, "choice") }
func (d *drawer) list(n int) []int64 { return rapid.SliceOfN(d.number, n, n).Draw(d.T, "numbers") }

func (d *drawer) layer(kind intmodel.Kind, units, maxShift int) intmodel.Layer {
	l := intmodel.Layer{Kind: kind}
	for j := range units {
		u := intmodel.Unit{Bias: d.list(1)[0]}
		for input := 0; input < d.values && kind != intmodel.Forest && kind != intmodel.Product; input++ {
			if d.upTo(2) > 0 {
				u.Inputs, u.Weights = append(u.Inputs, int32(input)), append(u.Weights, d.list(1)[0])
			}
		}
		if kind == intmodel.Product {
			x, y := d.testable[d.upTo(len(d.testable)-1)], d.testable[d.upTo(len(d.testable)-1)]
			u.Inputs = slices.Compact([]int32{min(x, y), max(x, y)})
			u.Weights = slices.Repeat([]int64{1}, len(u.Inputs))
		}
		if kind != intmodel.Forest && kind != intmodel.Step {
			u.Shift = d.upTo(maxShift)
		}
		if kind == intmodel.Linear {
			d.testable = append(d.testable, int32(d.values+j))
		}
		l.Units = append(l.Units, u)
	}
	switch kind {
	case intmodel.Lookup:
		l.Table = intmodel.Table{Cuts: slices.Sorted(slices.Values(d.list(2))), Slopes: d.list(3), Intercepts: d.list(3)}
	case intmodel.Forest:
		for _, depth := range []int{3, 1} {
			tree := intmodel.Tree{First: d.upTo(units - 1)}
			tree.Width = 1 + d.upTo(units-1-tree.First)
			d.grow(&tree, depth)
			l.Trees = append(l.Trees, tree)
		}
	}
	d.values += units
	return l
}

func (d *drawer) grow(tree *intmodel.Tree, depth int) {
	if depth == 0 || d.upTo(3) == 3 {
		tree.Nodes = append(tree.Nodes, intmodel.Leaf)
		tree.Leaves = append(tree.Leaves, lists.Convert[int32](d.list(tree.Width))...)
		return
	}
	tree.Nodes = append(tree.Nodes, intmodel.Node{Input: d.testable[d.upTo(len(d.testable)-1)], Threshold: int32(2 * d.list(1)[0])})
	d.grow(tree, depth-1)
	d.grow(tree, depth-1)
}

// DrawRecord draws one record's features.
func DrawRecord(t *rapid.T, features []intmodel.Range) []int32 {
	return lists.Map(features, func(r intmodel.Range) int32 { return rapid.Int32Range(r.Min, r.Max).Draw(t, "feature") })
}

// Values returns a model's list of values for one record.
func Values(m *intmodel.Model, record []int32) (values []int64) {
	values = lists.Convert[int64](record)
	for _, l := range m.Layers {
		first := len(values)
		for _, u := range l.Units {
			t := u.Sum(values) >> u.Shift
			switch l.Kind {
			case intmodel.ReLU:
				t = max(t, 0)
			case intmodel.Step:
				t = min(max(t, 0), 1)
			case intmodel.Product:
				t = (u.Bias + values[u.Inputs[0]]*values[u.Inputs[len(u.Inputs)-1]]) >> u.Shift
			case intmodel.Lookup:
				k, _ := slices.BinarySearch(l.Table.Cuts, t)
				t = l.Table.Intercepts[k] + l.Table.Slopes[k]*t
			}
			values = append(values, t)
		}
		for _, tree := range l.Trees {
			for j, value := range tree.Leaves[leafOf(tree.Nodes, values)*tree.Width:][:tree.Width] {
				values[first+tree.First+j] += int64(value)
			}
		}
	}
	return values
}

func leafOf(nodes []intmodel.Node, values []int64) (leaf int) {
	for nodes[0] != intmodel.Leaf {
		right := values[nodes[0].Input] > int64(nodes[0].Threshold)
		nodes = nodes[1:]
		// The right subtree begins where the left has had one more leaf than splits.
		for unfinished := 1; right && unfinished > 0; nodes = nodes[1:] {
			if nodes[0] == intmodel.Leaf {
				unfinished, leaf = unfinished-1, leaf+1
			} else {
				unfinished++
			}
		}
	}
	return leaf
}

// Outcomes returns one record's outcome for each head.
func Outcomes(m *intmodel.Model, record []int32) (outcomes []uint16) {
	values := Values(m, record)
	scores := values[len(values)-len(m.Scores()):]
	for _, h := range m.Heads {
		outcome, _ := slices.BinarySearch(h.Cuts, scores[0])
		if h.Scores > 1 {
			outcome = slices.Index(scores, slices.Max(scores[:h.Scores]))
		}
		outcomes, scores = append(outcomes, uint16(outcome)), scores[h.Scores:]
	}
	return outcomes
}
