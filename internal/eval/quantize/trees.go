package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
)

// A forest is an ensemble whose tests are of units. Its sums are the units from first on.
type forest struct {
	first, width int
	trees        []tree
	inputs       []int // the units that it tests, in order of first use
	// largest is the greatest size of a leaf's value, and reach that of a sum of leaves.
	largest, reach float64
	noise          []float64 // of each of the file's own sums
}

// A tree is an [intmodel.Tree] whose leaves are still real numbers.
type tree struct {
	nodes        []treeNode
	first, width int
	leaves       []float64
}

// A treeNode is a leaf if its unit is negative. A record goes left if the unit's integer is at most
// the threshold. If the test is not exact, the unit's real value decides, and must be below it if strict.
type treeNode struct {
	unit          int
	threshold     float64
	exact, strict bool
}

// A forestReader turns one ensemble into a forest.
type forestReader struct {
	step
	*forest
	sums   map[int32]int // the unit made for each input that has no source
	tested map[int]bool
	leaves map[int][]float64 // see [forestReader.isClearOf]
}

// sums reads the node's ensemble, and returns the forms of so many of its sums, with the base values.
func (s step) sums(width int) []form {
	e := s.Ensemble
	s.fail(e.CheckUsual())
	if width > intmodel.MaxOutcomes {
		s.fail(ErrTooLarge)
		return nil
	}
	r := forestReader{s, &forest{width: width, noise: make([]float64, width)}, map[int32]int{}, map[int]bool{}, map[int][]float64{}}
	var reaches [intmodel.MaxOutcomes]float64
	for i := 0; i < len(e.Trees) && s.err == nil; i++ {
		t := r.readTree(&e.Trees[i])
		for j := range t.width {
			largest := 0.0
			for at := j; at < len(t.leaves); at += t.width {
				largest = max(largest, math.Abs(t.leaves[at]))
			}
			reaches[t.first+j] += largest
			r.largest, r.reach = max(r.largest, largest), max(r.reach, reaches[t.first+j])
			r.noise[t.first+j] += roundingError(roundoff, everywhere(reaches[t.first+j]), 0).box
		}
		r.trees = append(r.trees, t)
	}
	if !(r.reach < math.MaxFloat32/2/float64(len(e.Trees))) {
		s.fail(errNotFinite)
	}
	if s.err != nil {
		return nil
	}
	sums, base := make([]form, width), append(slices.Clone(e.Base), make([]float32, width)...)
	r.first = len(s.units)
	for j := range sums {
		sums[j] = s.line(s.add(unit{kind: intmodel.Forest, forest: r.forest, size: everywhere(reaches[j])}), 1, float64(base[j]))
	}
	return sums
}

func (r forestReader) readTree(source *ensemble.Tree) tree {
	first, last := r.width, 0
	for _, w := range source.AllWeights() {
		first, last = min(first, int(w.Sum)), max(last, min(int(w.Sum), r.width-1))
	}
	t := tree{first: first, width: last - first + 1}
	row := 1
	if t.width > 1 { // an evaluator then keeps a number for every sum
		row = r.width
	}
	if r.spend(termWork*len(source.Nodes) + 8*source.Leaves*row) {
		t.nodes, t.leaves = make([]treeNode, 0, len(source.Nodes)), make([]float64, 0, source.Leaves*t.width)
		r.readSubtree(&t, source, &source.Nodes[source.Root])
	}
	return t
}

func (r forestReader) readSubtree(t *tree, source *ensemble.Tree, n *ensemble.Node) {
	if n.Mode == ensemble.Leaf {
		t.nodes, t.leaves = append(t.nodes, treeNode{unit: -1}), append(t.leaves, make([]float64, t.width)...)
		leaf, divisor := t.leaves[len(t.leaves)-t.width:], 1.0
		if r.Ensemble.Average {
			divisor = float64(len(r.Ensemble.Trees))
		}
		weights := source.Weights(n)
		for i, w := range weights {
			if slices.ContainsFunc(weights[:i], func(earlier ensemble.Weight) bool { return earlier.Sum == w.Sum }) {
				r.fail(errors.New("a leaf has two weights for one score"))
				return
			}
			if at := int(w.Sum) - t.first; at < t.width {
				leaf[at] = float64(w.Value) / divisor
			}
		}
		return
	}
	thresholds := []float64{float64(n.Threshold)}
	for next := source.NextInSet(n); next != nil; next = source.NextInSet(n) {
		if next.NaNIsTrue != n.NaNIsTrue && r.in[0].elements[n.Feature].kind == optional {
			r.fail(errors.New("its tests for one set of categories disagree about a missing value"))
		}
		n, thresholds = next, append(thresholds, float64(next.Threshold))
	}
	node, trueIsLeft := r.split(n, thresholds)
	if !r.tested[node.unit] {
		r.tested[node.unit], r.inputs = true, append(r.inputs, node.unit)
	}
	t.nodes = append(t.nodes, node)
	left, right := n.IfTrue, n.IfFalse
	if !trueIsLeft {
		left, right = right, left
	}
	if r.err == nil {
		r.readSubtree(t, source, &source.Nodes[left])
		r.readSubtree(t, source, &source.Nodes[right])
	}
}

// split returns a node's test, which has several thresholds if it is for a set of categories.
func (r forestReader) split(n *ensemble.Node, thresholds []float64) (_ treeNode, trueIsLeft bool) {
	in := &r.in[0].elements[n.Feature]
	asked := test{source: in.source, mode: n.Mode, threshold: thresholds[0], ifNaN: n.NaNIsTrue}
	if n.Mode == ensemble.NotEqual { // which NaN always passes
		asked.mode, asked.ifNaN = ensemble.Equal, false
	}
	switch isSet := asked.mode == ensemble.Equal; {
	case in.source != nil && (isSet || in.source.tabulated):
		return treeNode{unit: r.anyOf(asked, thresholds...).source.unit, exact: true}, n.Mode == ensemble.NotEqual
	case in.source != nil:
		return r.splitInOrder(asked)
	case isSet || math.IsNaN(thresholds[0]):
		r.fail(errors.New("a tree asks whether a sum is equal to something, which rounding could change"))
	}
	sum := r.number(*in)
	if !r.isClearOf(sum, thresholds[0]) {
		r.testable(sum)
	}
	if _, known := r.sums[n.Feature]; !known {
		r.add(unit{kind: intmodel.Linear, sum: sum, size: sum.size, bits: testedBits})
		r.sums[n.Feature] = len(r.units) - 1
	}
	strict := n.Mode == ensemble.Below || n.Mode == ensemble.AtLeast
	return treeNode{unit: r.sums[n.Feature], threshold: thresholds[0], strict: strict}, n.Mode == ensemble.AtMost || n.Mode == ensemble.Below
}

// isClearOf reports whether a form is what one tree gives by exact tests, and none of its leaves is near a threshold.
// No rounding can then change a comparison of the two. A CatBoost model looks up its statistics of categories in this way.
func (r forestReader) isClearOf(sum form, threshold float64) bool {
	if len(sum.terms) != 1 || sum.terms[0].weight != 1 || sum.bias != 0 {
		return false
	}
	unit := sum.terms[0].unit
	f := r.units[unit].forest
	if f == nil || f.width != 1 || len(f.trees) != 1 {
		return false
	}
	leaves, known := r.leaves[unit]
	if t := f.trees[0]; !known {
		if r.spend(termWork*len(t.nodes)) && !slices.ContainsFunc(t.nodes, func(n treeNode) bool { return n.unit >= 0 && !n.exact }) {
			leaves = slices.Sorted(slices.Values(t.leaves))
		}
		r.leaves[unit] = leaves
	}
	margin := f.largest / (1 << 14) // leaves keep 20 bits
	next, _ := slices.BinarySearch(leaves, threshold-margin)
	return leaves != nil && (!r.tracksNoise || sum.noise.box < margin/2) && (next == len(leaves) || leaves[next] > threshold+margin)
}

// splitInOrder returns the node for a test of order. A missing value lies below the scale, and so goes left.
// If it should go right, the node tests a copy of the feature in which it lies above the scale.
func (r forestReader) splitInOrder(t test) (node treeNode, trueIsLeft bool) {
	passing := r.passing(t)
	node, trueIsLeft = treeNode{unit: t.unit, threshold: float64(passing.Min - 1), exact: true}, passing.Min == t.low
	if trueIsLeft {
		node.threshold = float64(passing.Max)
	}
	if t.missing && t.passes(t.at(t.least())) != trueIsLeft {
		node.unit = r.moveMissing(t.source, t.high+1)
	}
	return node, trueIsLeft
}

func treeRegressor(s step) []element {
	sums := s.sums(s.Ensemble.Width)
	if len(sums) == 1 { // for one target, the runtime ignores the transform
		return elementsOf(linear, nil, sums)
	}
	return s.transformed(sums, s.Ensemble.Transform)
}

// treeClassifier reads a classifier of two classes as the runtime does. With one sum, that is a
// probability unless some leaf is negative. With two, the label looks only at the second.
func treeClassifier(s step) []element {
	e, width := s.Ensemble, s.Ensemble.Width
	if e.Single || (width == 2 && hasOppositeLeaves(e)) {
		width = 1
	}
	sums := s.sums(width)
	switch {
	case s.err != nil:
		return nil
	case width > 2:
		s.setLabel(sums...)
		return s.transformed(sums, e.Transform)
	case !e.Single:
		if width == 1 {
			sums = append(sums, s.times(sums[0], -1))
		}
		s.setLabel(form{}, sums[1])
		return s.transformed(sums, e.Transform)
	case e.Negative:
		s.setLabel(form{}, sums[0])
	default:
		s.setLabel(constantForm(0.5), sums[0])
	}
	switch {
	case e.Transform == "LOGISTIC":
		return s.bothRisks(sums[0])
	case e.Negative:
		return elementsOf(linear, nil, []form{s.times(sums[0], -1), sums[0]})
	}
	return elementsOf(linear, nil, []form{s.line(sums[0], -1, 1), sums[0]})
}

// hasOppositeLeaves recognises CatBoost's form, in which each leaf takes from one class what it gives to the other.
func hasOppositeLeaves(e *ensemble.Ensemble) bool {
	for i := range e.Trees {
		t := &e.Trees[i]
		for j := range t.Nodes {
			if w := t.Weights(&t.Nodes[j]); len(w) != 0 && (len(w) != 2 || w[0].Value != -w[1].Value) {
				return false
			}
		}
	}
	return true
}
