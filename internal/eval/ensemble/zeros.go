package ensemble

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// manyWeights is the number from which it pays to leave zeros out.
const manyWeights = 1 << 16

// DropZeros takes weights of zero out of the lists that e was parsed from, in place, and returns how many. The runtime takes 170 bytes
// for each weight, and the leaves of a forest that was grown in full have one for every class, nearly all of them zero.
//
// No output changes. The runtime tells a sum that got no weight from one that is zero, so the first tree must give each sum one, and
// keeps them all. It has rules of its own for two classes, and for chains of tests for equality, so those ensembles are left alone.
func (e *Ensemble) DropZeros(n *onnx.Node) (dropped int) {
	a := make(attributes)
	for _, attribute := range n.Attribute {
		a[attribute.Name] = attribute
	}
	prefix := "target"
	if e.Classifier {
		prefix = "class"
	}
	treeIDs, nodeIDs, sums, values := a[prefix+"_treeids"], a[prefix+"_nodeids"], a[prefix+"_ids"], a[prefix+"_weights"]
	if e.Width <= 2 || len(values.Floats) < manyWeights || !e.fillsEverySum(&e.Trees[0]) || slices.ContainsFunc(e.Trees, testsEquality) {
		return 0
	}
	ids := make([]int64, 0, len(e.Trees))
	for _, id := range a["nodes_treeids"].Ints {
		if len(ids) == 0 || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
	}
	kept := 0
	for i, value := range values.Floats {
		place, _ := slices.BinarySearch(ids, treeIDs.Ints[i])
		t := &e.Trees[place]
		weights := t.Weights(&t.Nodes[nodeIDs.Ints[i]])
		if value != 0 || place == 0 || (sums.Ints[i] == int64(weights[0].Sum) && mayBeAllZero(weights)) {
			treeIDs.Ints[kept], nodeIDs.Ints[kept], sums.Ints[kept], values.Floats[kept] = treeIDs.Ints[i], nodeIDs.Ints[i], sums.Ints[i], value
			kept++
		}
	}
	dropped = len(values.Floats) - kept
	treeIDs.Ints, nodeIDs.Ints, sums.Ints, values.Floats = treeIDs.Ints[:kept], nodeIDs.Ints[:kept], sums.Ints[:kept], values.Floats[:kept]
	return dropped
}

// mayBeAllZero is for a leaf that must keep its first weight, so as to have one. It looks at only so many, or the work could be quadratic.
func mayBeAllZero(weights []Weight) bool {
	const most = 64
	return !slices.ContainsFunc(weights[:min(len(weights), most)], func(w Weight) bool { return w.Value != 0 })
}

// fillsEverySum reports whether each leaf of a tree has a weight for every sum, in order.
func (e *Ensemble) fillsEverySum(t *Tree) bool {
	for i := range t.Nodes {
		if t.Nodes[i].Mode != Leaf {
			continue
		}
		weights := t.Weights(&t.Nodes[i])
		for sum := range e.Width {
			if sum >= len(weights) || int(weights[sum].Sum) != sum {
				return false
			}
		}
	}
	return true
}

func testsEquality(t Tree) bool {
	return slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Mode == Equal })
}
