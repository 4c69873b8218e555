// Package steponnx writes a step model as an ONNX file that gives the same results, so that its team can run what was scored.
package steponnx

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const double = onnx.DataType_DOUBLE

// An exporter writes an integer model with standard operators on float64, which holds all of its integers exactly.
type exporter struct {
	*onnx.Builder
	values string // the model's list so far, as [N, count]
	count  int
	isWide bool
}

// Export returns the integer model as a file for any ONNX runtime. It takes the same float32 records as the
// team's own file, and rounds them to their scales itself. Its outputs are "label"; "probabilities", or with
// more than two classes "scores"; and with a histogram, "bin". The label and the bin are exactly those that are counted.
// For any other targets than one class, they are "predictions", as the team's file gives them, and each table's "outcomes".
// With fitted bins, a risk or a number is that of the record's bin, so the file has exactly the published figures.
func Export(m *stepmodel.Model, shape []int, scales []*wire.Scale) []byte {
	e := &exporter{Builder: onnx.NewBuilder(), count: len(scales), isWide: m.Integer.IsWide()}
	e.values = roundFeatures(m, e, scales, e.Input("features", onnx.DataType_FLOAT, shape...))
	var made string
	for i := range m.Integer.Layers {
		l := &m.Integer.Layers[i]
		made = e.layer(l)
		if i < len(m.Integer.Layers)-1 {
			e.values, e.count = e.Op("Concat", []string{e.values, made}, onnx.Int("axis", 1)), e.count+len(l.Units)
		}
	}
	h := m.Integer.Heads[0]
	switch cuts := h.Cuts; {
	case len(m.Links) > 1 || (cuts != nil && h.Negative == 0):
		exportTables(m, e, made)
	case cuts == nil:
		e.output("label", e.Op("ArgMax", []string{made}, onnx.Int("axis", 1), onnx.Int("keepdims", 0)), onnx.DataType_INT64)
		e.output("scores", exportHead(m, e, 0, made), onnx.DataType_FLOAT, h.Scores)
	default:
		margin := e.op("Squeeze", made, e.integers([]int64{1}, 1))
		e.output("label", e.op("Greater", margin, e.scalar(float64(cuts[h.Negative-1]))), onnx.DataType_INT64)
		risk := exportHead(m, e, 0, made)
		e.output("probabilities", e.Op("Concat", []string{e.op("Sub", e.scalar(1), risk), risk}, onnx.Int("axis", 1)), onnx.DataType_FLOAT, 2)
		if len(cuts) > 1 {
			e.output("bin", e.passed(margin, cuts), onnx.DataType_INT64)
		}
	}
	return e.Model().Bytes()
}

func exportTables(m *stepmodel.Model, e *exporter, all string) {
	var predictions, outcomes []string
	first, width := int64(0), 0
	for i, h := range m.Integer.Heads {
		own := e.op("Slice", all, e.integers([]int64{first}, 1), e.integers([]int64{first + int64(h.Scores)}, 1), e.integers([]int64{1}, 1))
		if h.Scores == 1 {
			outcomes = append(outcomes, e.passed(own, h.Cuts))
		} else {
			outcomes = append(outcomes, e.Op("ArgMax", []string{own}, onnx.Int("axis", 1)))
		}
		if h.Scores == 1 || i+1 >= len(m.Tables) || !m.Tables[i+1].AgainstRest {
			predictions, width = append(predictions, exportHead(m, e, i, own)), width+h.Scores
		}
		first += int64(h.Scores)
	}
	e.output("predictions", e.Op("Concat", predictions, onnx.Int("axis", 1)), onnx.DataType_FLOAT, width)
	e.output("outcomes", e.Op("Concat", outcomes, onnx.Int("axis", 1)), onnx.DataType_INT64, len(outcomes))
}

// roundFeatures follows [scale.Round], and holds a value that is off its scale at the scale's end.
func roundFeatures(m *stepmodel.Model, e *exporter, scales []*wire.Scale, input string) string {
	var factors, divisors, lows, highs, missing []float64
	for _, s := range scales {
		factors, divisors = append(factors, math.Pow10(int(max(s.Decimals, 0)))), append(divisors, math.Pow10(int(max(-s.Decimals, 0))))
		lows, highs = append(lows, float64(s.Low)), append(highs, float64(s.High))
	}
	steps := e.op("Div", e.op("Mul", e.cast(e.op("Flatten", input), double), e.list(factors)), e.list(divisors))
	integers := e.op("Min", e.op("Max", e.op("Round", steps), e.list(lows)), e.list(highs))
	if !slices.ContainsFunc(scales, (*wire.Scale).GetMissing) {
		return integers
	}
	for _, r := range m.Integer.Features {
		missing = append(missing, float64(r.Min))
	}
	return e.op("Where", e.op("IsNaN", steps), e.list(missing), integers)
}

// exportHead returns what a head's integer scores stand for.
func exportHead(m *stepmodel.Model, e *exporter, head int, scores string) string {
	h, link := m.Integer.Heads[head], m.Links[head]
	if head < len(m.Steps) && m.Steps[head] != nil {
		return e.cast(e.op("Gather", e.Constant(onnx.NewTensor(m.Steps[head], len(m.Steps[head]))), e.passed(scores, h.Cuts)), double)
	}
	scores = e.op("Mul", scores, e.scalar(link.Step/link.Per))
	if h.Scores > 1 {
		return scores
	}
	return exportLink(link, e, scores)
}

func exportLink(l stepmodel.Link, e *exporter, margin string) string {
	risk := e.op("Add", e.op("Mul", margin, e.scalar(l.Slope)), e.scalar(l.Offset))
	switch {
	case l.Slope == 0:
		risk = e.cast(e.op("Greater", margin, e.scalar(0)), double)
	case l.Curve == stepmodel.Identity:
	case l.Curve == stepmodel.Exponential:
		risk = e.op("Exp", risk)
	case l.Curve == stepmodel.Logistic: // a runtime's own Sigmoid may be coarse for small risks
		risk = e.op("Reciprocal", e.op("Add", e.op("Exp", e.op("Neg", risk)), e.scalar(1)))
	default:
		risk = e.op("Min", e.op("Max", risk, e.scalar(0)), e.scalar(1))
	}
	return risk
}

func (e *exporter) layer(l *intmodel.Layer) string {
	var biases, scales []float64
	for _, u := range l.Units {
		biases, scales = append(biases, float64(u.Bias)), append(scales, math.Ldexp(1, -u.Shift))
	}
	if l.Kind == intmodel.Forest {
		return e.op("Add", e.leaves(l), e.list(biases))
	}
	t := e.op("Floor", e.op("Mul", e.op("Add", e.sums(l), e.list(biases)), e.list(scales)))
	switch l.Kind {
	case intmodel.ReLU:
		return e.op("Max", t, e.scalar(0))
	case intmodel.Step:
		return e.cast(e.op("Greater", t, e.scalar(0)), double)
	case intmodel.Lookup:
		piece := e.passed(t, l.Table.Cuts)
		slope, intercept := e.op("Gather", e.list(lists.Convert[float64](l.Table.Slopes)), piece), e.op("Gather", e.list(lists.Convert[float64](l.Table.Intercepts)), piece)
		return e.op("Add", e.op("Mul", slope, t), intercept)
	}
	return t
}

// sums leaves out the biases. It keeps a wide model's filters, each as one matrix. Written out, its file would take hundreds of megabytes.
func (e *exporter) sums(l *intmodel.Layer) string {
	if l.Kind == intmodel.Product {
		firsts, lasts := make([]int64, len(l.Units)), make([]int64, len(l.Units))
		for j := range l.Units {
			first, last := l.Units[j].Factors()
			firsts[j], lasts[j] = int64(first), int64(last)
		}
		return e.op("Mul", e.gather(firsts, len(firsts)), e.gather(lasts, len(lasts)))
	}
	if !e.isWide {
		return e.products(l.Units)
	}
	filters, taken := l.Filters()
	own := make([]intmodel.Unit, len(l.Units))
	for j, u := range l.Units {
		own[j] = intmodel.Unit{Inputs: u.Inputs[taken[j]:], Weights: u.Weights[taken[j]:]}
	}
	// The first part is a column of zeros, for the units that are in no filter.
	parts, places, columns := []string{e.products(make([]intmodel.Unit, 1))}, make([]int64, len(l.Units)), int64(1)
	for _, f := range filters {
		var inputs []int64
		for _, w := range f.Windows {
			for _, input := range w.Inputs {
				inputs = append(inputs, int64(input))
			}
			for j := range f.Rows {
				places[w.First+j], columns = columns, columns+1
			}
		}
		taps := len(f.Rows[0])
		matrix := make([]float64, taps*len(f.Rows))
		for j, row := range f.Rows {
			for i, weight := range row {
				matrix[i*len(f.Rows)+j] = float64(weight)
			}
		}
		windows := e.gather(inputs, len(f.Windows), taps)
		parts = append(parts, e.op("Flatten", e.op("MatMul", windows, e.Constant(onnx.NewTensor(matrix, taps, len(f.Rows))))))
	}
	inOrder := e.Op("Gather", []string{e.Op("Concat", parts, onnx.Int("axis", 1)), e.integers(places, len(places))}, onnx.Int("axis", 1))
	return e.op("Add", inOrder, e.products(own))
}

// gather returns some of the values, in a shape.
func (e *exporter) gather(places []int64, dims ...int) string {
	return e.Op("Gather", []string{e.values, e.integers(places, dims...)}, onnx.Int("axis", 1))
}

// products multiplies by a matrix if that would not be mostly zeros, and else gathers each unit's own inputs.
func (e *exporter) products(units []intmodel.Unit) string {
	widest := 1
	for _, u := range units {
		widest = max(widest, len(u.Inputs))
	}
	if 8*widest >= e.count {
		matrix := make([]float64, e.count*len(units))
		for j, u := range units {
			for i, input := range u.Inputs {
				matrix[int(input)*len(units)+j] = float64(u.Weights[i])
			}
		}
		return e.op("MatMul", e.values, e.Constant(onnx.NewTensor(matrix, e.count, len(units))))
	}
	inputs, weights := make([]int64, len(units)*widest), make([]float64, len(units)*widest)
	for j, u := range units {
		for i, input := range u.Inputs {
			inputs[j*widest+i], weights[j*widest+i] = int64(input), float64(u.Weights[i])
		}
	}
	gathered := e.gather(inputs, len(units), widest)
	return e.sum(e.op("Mul", gathered, e.Constant(onnx.NewTensor(weights, len(units), widest))), -1)
}

// A nodeTable holds all of a forest's nodes. A leaf leads to itself, and has a row with a value for every unit.
type nodeTable struct {
	inputs, lefts, rights, rows []int64
	thresholds, values          []float64
}

// add appends the subtree at the start of nodes, and returns what is left of those and of the leaves.
func (t *nodeTable) add(tree *intmodel.Tree, units int, nodes []intmodel.Node, leaves []int32) ([]intmodel.Node, []int32) {
	at, node := int64(len(t.inputs)), nodes[0]
	t.inputs, t.thresholds = append(t.inputs, int64(max(node.Input, 0))), append(t.thresholds, float64(node.Threshold))
	t.lefts, t.rights, t.rows = append(t.lefts, at), append(t.rights, at), append(t.rows, int64(len(t.values)/units))
	if node == intmodel.Leaf {
		t.values = append(t.values, make([]float64, units)...)
		copy(t.values[len(t.values)-units+tree.First:], lists.Convert[float64](leaves[:tree.Width]))
		return nodes[1:], leaves[tree.Width:]
	}
	nodes, leaves = t.add(tree, units, nodes[1:], leaves)
	t.lefts[at], t.rights[at] = at+1, int64(len(t.inputs))
	return t.add(tree, units, nodes, leaves)
}

// leaves walks all trees at once, a level at a time. The operators for ensembles would round the sums to float32.
func (e *exporter) leaves(l *intmodel.Layer) string {
	var table nodeTable
	var roots []float64
	depth := 0
	for i := range l.Trees {
		tree := &l.Trees[i]
		roots, depth = append(roots, float64(len(table.inputs))), max(depth, tree.Depth())
		table.add(tree, len(l.Units), tree.Nodes, tree.Leaves)
	}
	column := func(list []int64) string { return e.integers(list, len(list)) }
	inputs, lefts, rights, thresholds := column(table.inputs), column(table.lefts), column(table.rights), e.list(table.thresholds)
	at := e.cast(e.op("Add", e.op("Mul", e.Op("Gather", []string{e.values, column([]int64{0})}, onnx.Int("axis", 1)), e.scalar(0)), e.list(roots)), onnx.DataType_INT64)
	for range depth {
		tested := e.Op("GatherElements", []string{e.values, e.op("Gather", inputs, at)}, onnx.Int("axis", 1))
		at = e.op("Where", e.op("Greater", tested, e.op("Gather", thresholds, at)), e.op("Gather", rights, at), e.op("Gather", lefts, at))
	}
	values := e.Constant(onnx.NewTensor(table.values, len(table.values)/len(l.Units), len(l.Units)))
	return e.sum(e.op("Gather", values, e.op("Gather", column(table.rows), at)), 1)
}

// passed returns the number of cuts that each of some numbers is above.
func (e *exporter) passed(t string, cuts []int64) string {
	above := e.op("Greater", e.op("Unsqueeze", t, e.integers([]int64{-1}, 1)), e.list(lists.Convert[float64](cuts)))
	return e.sum(e.cast(above, onnx.DataType_INT64), -1)
}

func (e *exporter) op(op string, inputs ...string) string { return e.Op(op, inputs) }
func (e *exporter) scalar(x float64) string               { return e.Constant(onnx.NewTensor([]float64{x})) }
func (e *exporter) list(xs []float64) string              { return e.Constant(onnx.NewTensor(xs, len(xs))) }

func (e *exporter) integers(list []int64, dims ...int) string {
	return e.Constant(onnx.NewTensor(list, dims...))
}

func (e *exporter) cast(value string, to onnx.DataType) string {
	return e.Op("Cast", []string{value}, onnx.Int("to", int64(to)))
}

func (e *exporter) sum(value string, axis int64) string {
	return e.Op("ReduceSum", []string{value, e.integers([]int64{axis}, 1)}, onnx.Int("keepdims", 0))
}

// output casts a value, and gives it a name of its own.
func (e *exporter) output(name, value string, elem onnx.DataType, record ...int) {
	e.cast(value, elem)
	nodes := e.Model().Graph.Node
	nodes[len(nodes)-1].Output[0] = name
	e.Output(name, elem, record...)
}
