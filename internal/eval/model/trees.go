package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// maxTreeDepth bounds the runtime's recursion as it loads a tree.
const maxTreeDepth = 256

func treeClassifier(n *node) (value, error) {
	classes := n.classes("classlabels_int64s")
	if count := int64(len(n.floats("base_values"))); count != 0 && count != classes && (count != 1 || classes != 2) {
		return value{}, fmt.Errorf("it has %d base values for %d classes", count, classes)
	}
	return n.scores(classes), checkEnsemble(n, "class", classes)
}

func treeRegressor(n *node) (value, error) {
	n.require("n_targets")
	targets := n.int("n_targets", 1)
	if count := int64(len(n.floats("base_values"))); targets < 1 || targets > maxElements || count != 0 && count != targets {
		return value{}, fmt.Errorf("it has %d base values for %d targets", count, targets)
	}
	n.choice("aggregate_function", "SUM", "AVERAGE")
	return n.scores(targets), checkEnsemble(n, "target", targets)
}

// An ensemble holds the nodes of all the trees, as parallel lists.
type ensemble struct {
	treeIDs, nodeIDs, features, ifTrue, ifFalse []int64
	modes                                       [][]byte

	trees []tree // in order of id
}

// A tree is a run of an ensemble's nodes, the first of which is its root.
type tree struct {
	id    int64
	nodes []treeNode // by node id
	root  int64
}

type treeNode struct {
	index   int // in the ensemble's lists
	weights int64
	columns uint8 // a bit for each of the first two columns that it has a weight for
	listed  bool
	reached bool
}

// checkEnsemble checks the trees, whose leaves add weights to so many columns of
// scores, and charges for the costliest path through each.
func checkEnsemble(n *node, prefix string, columns int64) error {
	if n.opset >= 5 {
		return errors.New("opset 5 of ai.onnx.ml no longer has it; export with opset 3 of that domain")
	}
	e, err := readEnsemble(n)
	if err != nil {
		return err
	}
	if err := e.readWeights(n, prefix, columns); err != nil {
		return err
	}
	features := n.features()
	for _, t := range e.trees {
		work, err := e.walk(t, t.root, 0, features)
		if err == nil && slices.ContainsFunc(t.nodes, func(n treeNode) bool { return !n.reached }) {
			err = errors.New("a node cannot be reached from the root")
		}
		if err != nil {
			return fmt.Errorf("tree %d: %w", t.id, err)
		}
		n.treeWork += work
		n.forestWork += forestWork(work, len(t.nodes), slices.ContainsFunc(t.nodes, e.testsEquality))
	}
	n.work += n.treeWork
	n.scratchBytes = 16 * columns
	return nil
}

func readEnsemble(n *node) (*ensemble, error) {
	e := &ensemble{
		treeIDs: n.ints("nodes_treeids"), nodeIDs: n.ints("nodes_nodeids"), features: n.ints("nodes_featureids"),
		ifTrue: n.ints("nodes_truenodeids"), ifFalse: n.ints("nodes_falsenodeids"), modes: n.strings("nodes_modes"),
	}
	count := len(e.treeIDs)
	missing := n.ints("nodes_missing_value_tracks_true")
	if count == 0 || !allEqual(count, len(e.nodeIDs), len(e.features), len(e.ifTrue), len(e.ifFalse), len(e.modes), len(n.floats("nodes_values"))) ||
		!slices.Contains([]int{0, count}, len(missing)) || !slices.Contains([]int{0, count}, len(n.floats("nodes_hitrates"))) {
		return nil, errors.New("its lists of tree nodes are empty or of different lengths")
	}
	if !slices.IsSorted(e.treeIDs) || e.treeIDs[0] < 0 || e.treeIDs[count-1] >= maxElements {
		return nil, errors.New("its trees must be listed one after another, in order of id")
	}
	nodes := make([]treeNode, count)
	for start, end := 0, 0; start < count; start = end {
		for end < count && e.treeIDs[end] == e.treeIDs[start] {
			end++
		}
		t := tree{id: e.treeIDs[start], nodes: nodes[start:end], root: e.nodeIDs[start]}
		for i := start; i < end; i++ {
			node := t.node(e.nodeIDs[i])
			if node == nil || node.listed {
				return nil, fmt.Errorf("tree %d must number its nodes from 0, each once", t.id)
			}
			node.index, node.listed = i, true
		}
		e.trees = append(e.trees, t)
	}
	return e, nil
}

func (e *ensemble) readWeights(n *node, prefix string, width int64) error {
	treeIDs, nodeIDs, columns := n.ints(prefix+"_treeids"), n.ints(prefix+"_nodeids"), n.ints(prefix+"_ids")
	if !allEqual(len(treeIDs), len(nodeIDs), len(columns), len(n.floats(prefix+"_weights"))) {
		return errors.New("its lists of leaf weights are of different lengths")
	}
	t := e.trees[0]
	var used uint8
	for i, column := range columns {
		if treeIDs[i] != t.id {
			t = e.tree(treeIDs[i])
		}
		leaf := t.node(nodeIDs[i])
		if leaf == nil || !e.isLeaf(leaf) || column < 0 || column >= width {
			return fmt.Errorf("weight %d does not belong to a leaf and a %s that exist", i, prefix)
		}
		leaf.weights++
		if width == 2 && prefix == "class" {
			leaf.columns |= 1 << column
			used |= 1 << column
		}
	}
	// With two classes the runtime writes one score or both, according to the
	// leaves that a record reaches. A score left unwritten would hold whatever
	// an earlier record put there.
	for _, t := range e.trees {
		for i := range t.nodes {
			if leaf := &t.nodes[i]; e.isLeaf(leaf) && (leaf.weights == 0 || leaf.columns != used) {
				return fmt.Errorf("tree %d: a leaf lacks a weight that other leaves have", t.id)
			}
		}
	}
	return nil
}

// walk returns the work of the costliest path down from a node.
func (e *ensemble) walk(t tree, id int64, depth int, features int64) (picoseconds, error) {
	node := t.node(id)
	switch {
	case node == nil:
		return 0, fmt.Errorf("a branch leads to node %d, which does not exist", id)
	case node.reached:
		return 0, fmt.Errorf("node %d is reached twice: a tree may have no cycles or shared branches", id)
	case depth > maxTreeDepth:
		return 0, fmt.Errorf("it is more than %d deep; limit the trees' depth", maxTreeDepth)
	}
	node.reached = true
	i := node.index
	switch string(e.modes[i]) {
	case "LEAF":
		return perBranch + node.weights*perWeight, nil
	case "BRANCH_LEQ", "BRANCH_LT", "BRANCH_GTE", "BRANCH_GT", "BRANCH_EQ", "BRANCH_NEQ":
	default:
		return 0, fmt.Errorf("node %d has the unknown mode %.60q", id, e.modes[i])
	}
	if e.features[i] < 0 || e.features[i] >= features {
		return 0, fmt.Errorf("node %d reads feature %d, and there are %d", id, e.features[i], features)
	}
	if next := t.node(e.ifFalse[i]); next != nil && e.testSameSet(i, next.index) {
		work, err := e.walk(t, e.ifFalse[i], depth+1, features)
		return perBranch + work, err
	}
	ifTrue, err := e.walk(t, e.ifTrue[i], depth+1, features)
	if err != nil {
		return 0, err
	}
	ifFalse, err := e.walk(t, e.ifFalse[i], depth+1, features)
	return perBranch + max(ifTrue, ifFalse), err
}

// testSameSet recognises the one way in which nodes may share a branch: LightGBM
// writes a test for a set of categories as a chain of tests for each.
func (e *ensemble) testSameSet(i, j int) bool {
	return string(e.modes[i]) == "BRANCH_EQ" && string(e.modes[j]) == "BRANCH_EQ" &&
		e.features[i] == e.features[j] && e.ifTrue[i] == e.ifTrue[j]
}

// tree returns the tree with the given id, or one with no nodes.
func (e *ensemble) tree(id int64) tree {
	i, ok := slices.BinarySearchFunc(e.trees, id, func(t tree, id int64) int { return cmp.Compare(t.id, id) })
	if !ok {
		return tree{}
	}
	return e.trees[i]
}

func (e *ensemble) testsEquality(n treeNode) bool {
	return string(e.modes[n.index]) == "BRANCH_EQ" || string(e.modes[n.index]) == "BRANCH_NEQ"
}

func (e *ensemble) isLeaf(n *treeNode) bool { return string(e.modes[n.index]) == "LEAF" }

// node returns the node with the given id, or nil.
func (t tree) node(id int64) *treeNode {
	if id < 0 || id >= int64(len(t.nodes)) {
		return nil
	}
	return &t.nodes[id]
}

func allEqual(lengths ...int) bool { return slices.Min(lengths) == slices.Max(lengths) }
