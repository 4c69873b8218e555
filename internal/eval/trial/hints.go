package trial

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// hints are what a model's graph says about the records that it was trained on.
type hints struct {
	features []hint
	forests  []forest
}

// A hint is about one feature.
type hint struct {
	mean, spread float64
	thresholds   []float64
}

func (h *hint) draw(rng *rand.Rand, stretch float64) float32 {
	standard := stretch * rng.NormFloat64()
	if n := len(h.thresholds); n > 0 {
		// A value beside a threshold goes either way, as those of a yes-or-no feature must.
		at, other := h.thresholds[rng.IntN(n)], h.thresholds[rng.IntN(n)]
		return float32(at + standard*(math.Abs(at-other)+1e-3*math.Abs(at))/2)
	}
	return float32(h.mean + h.spread*standard)
}

// A column of a tensor holds (feature − mean)/spread. If it holds anything else, its spread is 0.
type column struct {
	feature      int
	mean, spread float64
}

// hintsIn follows each feature through the operators that pick columns, or shift and scale each by itself.
func hintsIn(m *model.Model, width int) *hints {
	h := &hints{features: slices.Repeat([]hint{{spread: 1}}, width)}
	t := tracker{model: m, constants: map[string][]float64{}, tensors: map[string][]column{}, squares: map[string]bool{}}
	for _, constant := range m.Constants {
		t.constants[constant.Name] = constant.Numbers()
	}
	for feature := range width {
		t.tensors[m.InputName] = append(t.tensors[m.InputName], column{feature, 0, 1})
	}
	for _, node := range m.Nodes {
		if node.Ensemble != nil {
			h.addForest(node.Ensemble, t.tensors[node.Input[0]])
		}
		columns := t.follow(node)
		t.tensors[node.Output[0]] = columns
		for _, c := range columns {
			if c.spread != 0 && (c.mean != 0 || c.spread != 1) {
				h.features[c.feature].mean, h.features[c.feature].spread = c.mean, c.spread
			}
		}
	}
	return h
}

// A tracker knows the columns of the tensors that come straight from features.
type tracker struct {
	model     *model.Model
	constants map[string][]float64
	tensors   map[string][]column
	squares   map[string]bool // the tensors that hold their columns' squares
}

// follow returns the columns of a node's first output, or nil if it cannot tell.
func (t *tracker) follow(node model.Node) []column {
	if len(node.Input) == 0 {
		return nil
	}
	columns := slices.Clone(t.tensors[node.Input[0]])
	operand := func(i int) []float64 { return t.constants[node.Input[i]] }
	if t.squares[node.Input[0]] { // naive Bayes goes on to divide by each variance
		if node.OpType != "Div" {
			return nil
		}
		return undo(columns, "Variance", operand(1))
	}
	switch node.OpType {
	case "Cast", "Identity", "Imputer", "Reshape", "Flatten":
		return columns
	case "Pow":
		t.squares[node.Output[0]] = true
		return columns
	case "Add", "Sub", "Mul", "Div":
		return undo(columns, node.OpType, operand(1))
	case "Scaler":
		return undo(undo(columns, "Sub", floats(node, "offset")), "Mul", floats(node, "scale"))
	case "BatchNormalization":
		return undo(undo(columns, "Sub", operand(3)), "Variance", operand(4))
	case "Gather", "ArrayFeatureExtractor":
		var picked []column
		for _, place := range operand(1) {
			if place < 0 || int(place) >= len(columns) {
				return nil
			}
			picked = append(picked, columns[int(place)])
		}
		return picked
	case "Concat":
		return t.joined(node.Input)
	}
	return nil
}

func (t *tracker) joined(inputs []string) (columns []column) {
	for _, name := range inputs {
		part, shape := t.tensors[name], t.model.TensorShape(name)
		if len(shape) != 2 || shape[0] >= 0 {
			return nil
		}
		if part == nil {
			part = make([]column, shape[1])
		}
		columns = append(columns, part...)
	}
	return columns
}

// undo changes the columns to those after an operation with a constant. That has one
// number for all of them, or one for each. Of several such rows, as for each class, the first is taken.
func undo(columns []column, operation string, numbers []float64) []column {
	if len(columns) == 0 || len(numbers) == 0 || (len(numbers) > 1 && len(numbers)%len(columns) != 0) {
		return nil
	}
	for i := range columns {
		switch c, number := &columns[i], numbers[i%len(numbers)]; operation {
		case "Add":
			c.mean -= c.spread * number
		case "Sub":
			c.mean += c.spread * number
		case "Div":
			c.spread *= number
		case "Variance":
			c.spread *= math.Sqrt(max(number, 0))
		case "Mul":
			if number != 0 {
				c.spread /= number
			}
		}
	}
	return columns
}

func floats(node model.Node, name string) (numbers []float64) {
	for _, a := range node.Attribute {
		for i := 0; a.Name == name && i < len(a.Floats); i++ {
			numbers = append(numbers, float64(a.Floats[i]))
		}
	}
	return numbers
}

// A forest is an ensemble whose input's columns are known.
type forest struct {
	trees   []ensemble.Tree
	columns []column
	floors  []float64 // by tree, the size below which its leaves count as alike
}

// mostTrees bounds the time of [hints.rarity]. The first trees of a booster say the most.
const mostTrees = 100

func (h *hints) addForest(e *ensemble.Ensemble, columns []column) {
	f := forest{trees: e.Trees[:min(len(e.Trees), mostTrees)], columns: columns}
	for _, tree := range e.Trees {
		for _, n := range tree.Nodes {
			if int(n.Feature) >= len(columns) {
				return
			}
			if c := columns[n.Feature]; n.Mode != ensemble.Leaf && c.spread != 0 && math.Abs(float64(n.Threshold)) < 1e30 {
				h.features[c.feature].thresholds = append(h.features[c.feature].thresholds, c.mean+c.spread*float64(n.Threshold))
			}
		}
		sizes := []float64{0}
		for _, w := range tree.AllWeights() {
			sizes = append(sizes, math.Abs(float64(w.Value)))
		}
		slices.Sort(sizes)
		f.floors = append(f.floors, sizes[len(sizes)/2]/4+1e-6)
	}
	h.forests = append(h.forests, f)
}

// rarity is greater for a record in leaves that held few patients. A file does not say how many a leaf held, but one
// with many has a small value: in boosting little is left to correct there, and in a forest the risk there is low.
func (h *hints) rarity(record []float32) float64 {
	var sum, trees float64
	for _, f := range h.forests {
		for i := range f.trees {
			tree := &f.trees[i]
			n := &tree.Nodes[tree.Root]
			for n.Mode != ensemble.Leaf {
				n = &tree.Nodes[f.next(n, record)]
			}
			size := f.floors[i]
			if weights := tree.Weights(n); len(weights) > 0 {
				size += math.Abs(float64(weights[len(weights)-1].Value))
			}
			sum, trees = sum+math.Log(size), trees+1
		}
	}
	return sum / math.Sqrt(trees)
}

// next takes a column that is not known for 0, and a test for equality to fail.
func (f *forest) next(n *ensemble.Node, record []float32) int32 {
	var value float64
	if c := f.columns[n.Feature]; c.spread != 0 {
		value = (float64(record[c.feature]) - c.mean) / c.spread
	}
	below := value <= float64(n.Threshold)
	if n.Mode == ensemble.NotEqual || (below && (n.Mode == ensemble.AtMost || n.Mode == ensemble.Below)) || (!below && (n.Mode == ensemble.AtLeast || n.Mode == ensemble.Above)) {
		return n.IfTrue
	}
	return n.IfFalse
}
