// Package ensemble reads ONNX's TreeEnsembleClassifier and TreeEnsembleRegressor, which store
// their trees as a dozen parallel lists. [Parse] checks those and turns them into trees.
//
// It is the only reader of that format. Admission costs the result, and package quantize rounds it
// to integers.
package ensemble

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// The operators that hold an ensemble.
const (
	ClassifierOp = "TreeEnsembleClassifier"
	RegressorOp  = "TreeEnsembleRegressor"
)

// Is reports whether a node holds an ensemble.
func Is(n *onnx.Node) bool { return n.OpType == ClassifierOp || n.OpType == RegressorOp }

// Ensemble gives each record Width sums, each over the leaves that the record reaches. It is immutable.
type Ensemble struct {
	Classifier bool
	Width      int // the number of classes or targets
	Trees      []Tree
	Average    bool      // the sums are divided by the number of trees
	Base       []float32 // and these are then added, if there are any
	Transform  string    // "LOGISTIC", "SOFTMAX", or anything else for none

	// The runtime reads a classifier of two classes in a way that depends on these.
	Single   bool // only the first class has weights, and they count for the second
	Negative bool // some weight is below zero
}

// Tree lists its nodes by their ids.
type Tree struct {
	Nodes  []Node
	Root   int32
	Leaves int

	weights []Weight
}

// Node is a leaf, or a test of one feature that leads to node IfTrue or IfFalse.
type Node struct {
	Mode            Mode
	NaNIsTrue       bool
	Feature         int32
	Threshold       float32
	IfTrue, IfFalse int32

	first, end int32 // of a leaf's weights, in its tree's
}

// Mode says how a node compares its feature with its threshold.
type Mode uint8

// The modes.
const (
	Leaf Mode = iota
	AtMost
	Below
	AtLeast
	Above
	Equal
	NotEqual
)

// Weight is what a leaf adds to one of the sums.
type Weight struct {
	Sum   int32
	Value float32
}

// Weights returns a leaf's weights, in the order in which the file lists them.
func (t *Tree) Weights(leaf *Node) []Weight { return t.weights[leaf.first:leaf.end] }

// AllWeights returns the weights of all of the tree's leaves.
func (t *Tree) AllWeights() []Weight { return t.weights }

// NextInSet recognises the one way in which nodes may share a branch: LightGBM writes a test for a
// set of categories as a chain of tests for each. It returns the test that follows n in such a chain, or nil.
func (t *Tree) NextInSet(n *Node) *Node {
	if n.Mode != Equal {
		return nil
	}
	if next := &t.Nodes[n.IfFalse]; next.Mode == Equal && next.Feature == n.Feature && next.IfTrue == n.IfTrue {
		return next
	}
	return nil
}

// CheckUsual refuses the rare ensembles whose outputs do not follow from their sums alone. The runtime tells
// a sum that got no weight from one that is zero, and has further rules for two classes' base values.
func (e *Ensemble) CheckUsual() error {
	if e.Classifier && e.Width == 2 && (len(e.Base) > 1 || (len(e.Base) == 1 && !e.Single)) {
		return errors.New("the two classes' base values are in an unusual form")
	}
	always, counts := make([]bool, e.Width), make([]int, e.Width)
	for i := range e.Trees {
		t := &e.Trees[i]
		for _, w := range t.weights {
			counts[w.Sum]++
		}
		for _, w := range t.weights {
			always[w.Sum], counts[w.Sum] = always[w.Sum] || counts[w.Sum] == t.Leaves, 0
		}
	}
	if e.Single {
		always = always[:1]
	}
	if slices.Contains(always, false) {
		return errors.New("a score may get no weight")
	}
	return nil
}
