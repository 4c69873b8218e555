package quantize

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
)

// maxTreeNodes is more than any proof could afford, and keeps a large forest from being read at all.
const maxTreeNodes = 1 << 13

// A treeNode is an [intmodel.Node] whose values are still real numbers, one for each of the ensemble's sums.
type treeNode struct {
	feature   int
	threshold int32
	values    []float64
}

// An ensemble is a node's lists. Admission has checked that they describe trees.
type ensemble struct {
	step
	inputs                    []form
	features, ifTrue, ifFalse []int64
	thresholds                []float32
	modes                     [][]byte
	index                     map[[2]int64]int       // in the lists, by tree and node id
	leaves                    map[[2]int64][]float64 // likewise
}

// sums reads the trees, and returns the forms of the sums over their leaves, with the base values.
func (s step) sums(prefix string, width int) ([]form, error) {
	if s.ensemble == nil {
		if err := s.readTrees(prefix, width); err != nil {
			return nil, err
		}
	}
	if s.ensemble != s.Node {
		return nil, errors.New("it has more than one tree ensemble")
	}
	sums, base := make([]form, width), s.floats("base_values")
	for i := range sums {
		if sums[i] = unit(treeLayer, i); string(s.attribute("aggregate_function").GetS()) == "AVERAGE" {
			sums[i] = sums[i].times(1 / float64(len(s.trees)))
		}
		if i < len(base) {
			sums[i].bias = base[i]
		}
	}
	return sums, nil
}

func (s step) readTrees(prefix string, width int) (err error) {
	ints := func(name string) []int64 { return s.attribute(name).GetInts() }
	treeIDs, nodeIDs := ints("nodes_treeids"), ints("nodes_nodeids")
	if len(treeIDs) > maxTreeNodes || width > intmodel.MaxOutcomes {
		return errors.New("its trees are too large; use fewer or shallower ones")
	}
	e := &ensemble{
		step: s, features: ints("nodes_featureids"), ifTrue: ints("nodes_truenodeids"), ifFalse: ints("nodes_falsenodeids"),
		thresholds: s.attribute("nodes_values").GetFloats(), modes: s.attribute("nodes_modes").GetStrings(),
		index: map[[2]int64]int{}, leaves: map[[2]int64][]float64{},
	}
	if e.inputs, err = s.forms(0, widthOf(s.in[0].shape)); err != nil {
		return err
	}
	for i := range treeIDs {
		e.index[[2]int64{treeIDs[i], nodeIDs[i]}] = i
	}
	leafTrees, leafNodes, sums := ints(prefix+"_treeids"), ints(prefix+"_nodeids"), ints(prefix+"_ids")
	for i, weight := range s.floats(prefix + "_weights") {
		leaf := [2]int64{leafTrees[i], leafNodes[i]}
		if e.leaves[leaf] == nil {
			e.leaves[leaf] = make([]float64, width)
		}
		e.leaves[leaf][sums[i]] += weight
	}
	for i, id := range treeIDs {
		if i > 0 && id == treeIDs[i-1] {
			continue
		}
		tree, err := e.appendSubtree(nil, id, nodeIDs[i], 0)
		if err != nil {
			return err
		}
		s.tracer.trees = append(s.trees, tree)
	}
	s.tracer.ensemble = s.Node
	return nil
}

func (e *ensemble) appendSubtree(nodes []treeNode, tree, id int64, depth int) ([]treeNode, error) {
	if values := e.leaves[[2]int64{tree, id}]; values != nil {
		return append(nodes, treeNode{values: values}), nil
	}
	if depth == intmodel.MaxDepth {
		return nil, fmt.Errorf("a tree is more than %d deep", intmodel.MaxDepth)
	}
	i := e.index[[2]int64{tree, id}]
	split, err := e.split(i)
	if err == nil {
		nodes, err = e.appendSubtree(append(nodes, split), tree, e.ifTrue[i], depth+1)
	}
	if err != nil {
		return nil, err
	}
	return e.appendSubtree(nodes, tree, e.ifFalse[i], depth+1)
}

// split finds the greatest integer that passes a node's test, when its value is a float32.
func (e *ensemble) split(i int) (treeNode, error) {
	in, mode := e.inputs[e.features[i]], string(e.modes[i])
	if in.layer != featureLayer || len(in.weights) != 1 || !(in.weights[0] > 0) || mode != "BRANCH_LEQ" && mode != "BRANCH_LT" {
		return treeNode{}, errors.New("a tree tests something other than whether one feature is below a threshold")
	}
	s := e.scales[in.first]
	passing := sort.Search(int(s.High-s.Low)+1, func(n int) bool {
		value := float32(float64(in.weights[0]*float64(float32(scale.Value(s, s.Low+int32(n))))) + in.bias)
		return !(value < e.thresholds[i] || mode == "BRANCH_LEQ" && value == e.thresholds[i])
	})
	return treeNode{feature: in.first, threshold: s.Low + int32(passing) - 1}, nil
}

func treeRegressor(s step) ([]element, error) {
	sums, err := s.sums("target", s.width)
	if err != nil || s.width == 1 { // for one target, the runtime ignores the transform
		return marked(linear, nil, sums), err
	}
	return s.transformed(sums)
}

func treeClassifier(s step) ([]element, error) {
	sums, err := s.sums("class", len(s.attribute("classlabels_int64s").GetInts()))
	if err != nil {
		return nil, err
	}
	if len(sums) == 2 {
		return s.oneSum(sums[0])
	}
	return s.classified(sums)
}

// oneSum reads a classifier of two classes as the runtime does. Its one sum is a probability,
// unless some leaf is negative.
func (s step) oneSum(sum form) ([]element, error) {
	if slices.Contains(s.attribute("class_ids").GetInts(), 1) || len(s.floats("base_values")) > 1 {
		return nil, errors.New("it has a sum for each of two classes; give it one, for the second")
	}
	negative := slices.ContainsFunc(s.floats("class_weights"), func(w float64) bool { return w < 0 })
	switch isLabel := s.output == s.Output[0]; {
	case isLabel && negative:
		return []element{{kind: class, among: []form{{}, sum}}}, nil
	case isLabel:
		return []element{{kind: class, among: []form{{bias: 0.5}, sum}}}, nil
	case string(s.attribute("post_transform").GetS()) == "LOGISTIC":
		return marked(sigmoid, nil, []form{sum.times(-1), sum}), nil
	case negative:
		return marked(linear, nil, []form{sum.times(-1), sum}), nil
	}
	return marked(linear, nil, []form{sum.times(-1).plus(1), sum}), nil
}

// roundTrees has the number of trees as its multiplier. A forest that votes has leaves of one
// over that number, and these then become whole, so that a tie stays a tie.
func (n *network) roundTrees(integer *intmodel.Model) (exponent int, err error) {
	count, largest := float64(len(n.trees)), 0.0
	scores := func(leaf treeNode) (values []float64) {
		for _, f := range n.scores {
			var value float64
			for i, weight := range f.weights {
				value += float64(weight * leaf.values[f.first+i])
			}
			values = append(values, float64(value*count))
		}
		return values
	}
	biases := make([]float64, len(n.scores))
	for i, f := range n.scores {
		biases[i] = float64(f.bias * count)
		largest = max(largest, math.Ldexp(math.Abs(biases[i]), -leafBits))
	}
	for _, tree := range n.trees {
		for i, node := range tree {
			if node.values != nil {
				tree[i].values = scores(node)
				largest = max(largest, slices.Max(tree[i].values), -slices.Min(tree[i].values))
			}
		}
	}
	if exponent, err = exponentFor(largest, leafBits); err != nil {
		return 0, err
	}
	for _, bias := range biases {
		integer.Output = append(integer.Output, intmodel.Unit{Bias: nearest(bias, exponent)})
	}
	for _, tree := range n.trees {
		rounded := make(intmodel.Tree, len(tree))
		for i, node := range tree {
			rounded[i] = intmodel.Node{Feature: node.feature, Threshold: node.threshold, Values: nearestAll(node.values, exponent)}
		}
		integer.Trees = append(integer.Trees, rounded)
	}
	return exponent, nil
}
