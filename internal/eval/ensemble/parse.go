package ensemble

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

const (
	// MaxDepth bounds the runtime's recursion as it loads a tree.
	MaxDepth  = 256
	maxTreeID = 1<<26 - 1
)

// attributes are a node's, by name. Looking up one that is absent gives empty lists.
type attributes map[string]*onnx.Attribute

// Parse checks that a node's lists describe trees over so many features, and returns them.
// It takes time and memory in proportion to the lists. Its errors are for the team.
func Parse(n *onnx.Node, features int) (*Ensemble, error) {
	a := make(attributes)
	for _, attribute := range n.Attribute {
		a[attribute.Name] = attribute
	}
	e := &Ensemble{
		Classifier: n.OpType == ClassifierOp, Width: int(a["n_targets"].GetI()), Base: a["base_values"].GetFloats(),
		Average: string(a["aggregate_function"].GetS()) == "AVERAGE", Transform: string(a["post_transform"].GetS()),
	}
	prefix := "target"
	if e.Classifier {
		prefix, e.Width = "class", len(a["classlabels_int64s"].GetInts())
	}
	ids, err := e.readNodes(a, features)
	if err != nil {
		return nil, err
	}
	if err := e.readWeights(a, prefix, ids); err != nil {
		return nil, err
	}
	var reached []bool
	sums := sumsOf(e.Trees[0].weights)
	for i := range e.Trees {
		t := &e.Trees[i]
		reached = append(reached[:0], make([]bool, len(t.Nodes))...)
		err := cmp.Or(e.checkLeaves(t, sums), t.visit(t.Root, 0, reached))
		if err == nil && slices.Contains(reached, false) {
			err = errors.New("a node cannot be reached from the root")
		}
		if err != nil {
			return nil, fmt.Errorf("tree %d: %w", ids[i], err)
		}
	}
	return e, nil
}

// readNodes returns the trees' ids.
func (e *Ensemble) readNodes(a attributes, features int) (ids []int64, err error) {
	l := nodeLists{
		a["nodes_nodeids"].GetInts(), a["nodes_featureids"].GetInts(), a["nodes_truenodeids"].GetInts(), a["nodes_falsenodeids"].GetInts(),
		a["nodes_missing_value_tracks_true"].GetInts(), a["nodes_values"].GetFloats(), a["nodes_modes"].GetStrings(),
	}
	treeIDs := a["nodes_treeids"].GetInts()
	count := len(treeIDs)
	if count == 0 || !allEqual(count, len(l.ids), len(l.features), len(l.ifTrue), len(l.ifFalse), len(l.modes), len(l.thresholds)) ||
		!slices.Contains([]int{0, count}, len(l.missing)) || !slices.Contains([]int{0, count}, len(a["nodes_hitrates"].GetFloats())) {
		return nil, errors.New("its lists of tree nodes are empty or of different lengths")
	}
	if !slices.IsSorted(treeIDs) || treeIDs[0] < 0 || treeIDs[count-1] > maxTreeID {
		return nil, errors.New("its trees must be listed one after another, in order of id")
	}
	nodes, listed := make([]Node, count), make([]bool, count)
	for start, end := 0, 0; start < count; start = end {
		for end < count && treeIDs[end] == treeIDs[start] {
			end++
		}
		t := Tree{Nodes: nodes[start:end], Root: int32(l.ids[start])}
		for i := start; i < end; i++ {
			id := l.ids[i]
			if id < 0 || id >= int64(end-start) || listed[start+int(id)] {
				return nil, fmt.Errorf("tree %d must number its nodes from 0, each once", treeIDs[start])
			}
			listed[start+int(id)] = true
			if err := l.read(i, &t, features); err != nil {
				return nil, fmt.Errorf("tree %d: %w", treeIDs[start], err)
			}
		}
		e.Trees, ids = append(e.Trees, t), append(ids, treeIDs[start])
	}
	return ids, nil
}

type nodeLists struct {
	ids, features, ifTrue, ifFalse, missing []int64
	thresholds                              []float32
	modes                                   [][]byte
}

var modeNames = [...]string{
	Leaf: "LEAF", AtMost: "BRANCH_LEQ", Below: "BRANCH_LT", AtLeast: "BRANCH_GTE", Above: "BRANCH_GT", Equal: "BRANCH_EQ", NotEqual: "BRANCH_NEQ",
}

// read puts the lists' entry i in its place in a tree.
func (l *nodeLists) read(i int, t *Tree, features int) error {
	mode := slices.Index(modeNames[:], string(l.modes[i]))
	switch {
	case mode < 0:
		return fmt.Errorf("node %d has the unknown mode %.60q", l.ids[i], l.modes[i])
	case Mode(mode) == Leaf:
		t.Leaves++
		return nil
	case l.features[i] < 0 || l.features[i] >= int64(min(features, math.MaxInt32)):
		return fmt.Errorf("node %d reads feature %d, and there are %d", l.ids[i], l.features[i], features)
	}
	for _, next := range [...]int64{l.ifTrue[i], l.ifFalse[i]} {
		if next < 0 || next >= int64(len(t.Nodes)) {
			return fmt.Errorf("a branch leads to node %d, which does not exist", next)
		}
	}
	t.Nodes[l.ids[i]] = Node{
		Mode: Mode(mode), NaNIsTrue: len(l.missing) > 0 && l.missing[i] == 1, Feature: int32(l.features[i]),
		Threshold: l.thresholds[i], IfTrue: int32(l.ifTrue[i]), IfFalse: int32(l.ifFalse[i]),
	}
	return nil
}

// readWeights counts each leaf's weights, gives it that much room, and then puts them there.
func (e *Ensemble) readWeights(a attributes, prefix string, ids []int64) error {
	treeIDs, nodeIDs, sums, values := a[prefix+"_treeids"].GetInts(), a[prefix+"_nodeids"].GetInts(), a[prefix+"_ids"].GetInts(), a[prefix+"_weights"].GetFloats()
	if !allEqual(len(treeIDs), len(nodeIDs), len(sums), len(values)) {
		return errors.New("its lists of leaf weights are of different lengths")
	}
	places, place, found := make([]int32, len(sums)), 0, true
	for i, id := range nodeIDs {
		if treeIDs[i] != ids[place] {
			place, found = slices.BinarySearch(ids, treeIDs[i])
		}
		if !found || id < 0 || id >= int64(len(e.Trees[place].Nodes)) || e.Trees[place].Nodes[id].Mode != Leaf || sums[i] < 0 || sums[i] >= int64(e.Width) {
			return fmt.Errorf("weight %d does not belong to a leaf and a %s that exist", i, prefix)
		}
		places[i] = int32(place)
		e.Trees[place].Nodes[id].end++
	}
	room := make([]Weight, len(sums))
	for i := range e.Trees {
		t, used := &e.Trees[i], int32(0)
		for j := range t.Nodes {
			n := &t.Nodes[j]
			n.first, n.end, used = used, used, used+n.end
		}
		t.weights, room = room[:used:used], room[used:]
	}
	for i, place := range places {
		leaf := &e.Trees[place].Nodes[nodeIDs[i]]
		e.Trees[place].weights[leaf.end] = Weight{int32(sums[i]), values[i]}
		leaf.end++
		e.Negative = e.Negative || values[i] < 0
	}
	e.Single = e.Classifier && e.Width == 2 && !slices.Contains(sums, 1)
	return nil
}

// sumsOf returns a bit for each of the first two sums that has a weight.
func sumsOf(weights []Weight) (bits uint8) {
	for _, w := range weights {
		bits |= 1 << min(w.Sum, 2)
	}
	return bits
}

// checkLeaves requires a weight in every leaf. With two classes the runtime writes one score or
// both, according to the leaves that a record reaches, and a score left unwritten would hold
// whatever an earlier record put there. So every leaf must then have weights for the same sums.
func (e *Ensemble) checkLeaves(t *Tree, sums uint8) error {
	for i := range t.Nodes {
		if n := &t.Nodes[i]; n.Mode == Leaf && (n.first == n.end || (e.Classifier && e.Width == 2 && sumsOf(t.Weights(n)) != sums)) {
			return errors.New("a leaf lacks a weight that other leaves have")
		}
	}
	return nil
}

// visit marks the nodes from id down, and requires them to form a tree.
func (t *Tree) visit(id int32, depth int, reached []bool) error {
	switch {
	case reached[id]:
		return fmt.Errorf("node %d is reached twice: a tree may have no cycles or shared branches", id)
	case depth > MaxDepth:
		return fmt.Errorf("it is more than %d deep; limit the trees' depth", MaxDepth)
	}
	reached[id] = true
	n := &t.Nodes[id]
	if n.Mode == Leaf {
		return nil
	}
	if t.NextInSet(n) == nil {
		if err := t.visit(n.IfTrue, depth+1, reached); err != nil {
			return err
		}
	}
	return t.visit(n.IfFalse, depth+1, reached)
}

func allEqual(lengths ...int) bool { return slices.Min(lengths) == slices.Max(lengths) }
