package model

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A model runs on one record for each call. On a table that call can take forty times as long as the model's own work, so the
// records of a plain model are stacked along the first axis, and run together. This file says what is plain, and refuses nothing.
//
// In a plain model, each tensor that varies has the record on its first axis, and each node treats that axis's slices apart.

// A stacking says when an operator keeps stacked records apart. With the zero value, it may not.
type stacking int

const (
	// byElement broadcasts its inputs, so those that vary must have the result's number of axes.
	byElement stacking = iota + 1
	// byRow takes records in its first input alone.
	byRow
	// sideBySide takes records in all its inputs.
	sideBySide
)

// A placing says where a value would have stacked records, if not on its first axis. scikit-learn's files need both.
type placing int

const (
	onLastAxis placing = iota + 1 // labels that were looked up in a list, until a Reshape to [-1]
	amongSizes                    // a record's shape, until a ConstantOfShape
)

// stack notes whether a node keeps the graph plain. It may mark the node's result as one that varies.
func (g *graph) stack(source *onnx.Node, n *node, op operator, results []value) {
	readsRecords := slices.ContainsFunc(n.in, func(in value) bool { return in.varies }) ||
		slices.ContainsFunc(source.Input, func(name string) bool { return g.placings[name] != 0 })
	if g.usage.alone || !readsRecords {
		return
	}
	out, first, placed := &results[len(results)-1], n.in[0], g.placings[source.Input[0]]
	isOneRow := len(out.shape) > 0 && out.shape[0] == 1 && n.clamp == nil
	switch opType := source.OpType; {
	case opType == "Shape" && placed == 0 && slices.Equal(out.known, first.shape):
		g.placings[source.Output[0]] = amongSizes
	case opType == "ConstantOfShape" && placed == amongSizes:
		out.varies, out.known = true, nil
	case !isOneRow:
		g.usage.alone = true
	case opType == "ArrayFeatureExtractor" && !first.varies && placed == 0 && len(first.shape) == 1 && n.in[1].varies && out.shape.elements() == 1,
		opType == "Cast" && placed == onLastAxis:
		g.placings[source.Output[0]] = onLastAxis
	case opType == "Reshape" && placed == onLastAxis && g.placings[source.Input[1]] == 0:
		g.usage.alone = n.in[1].known[0] != -1
	default:
		g.usage.alone = !g.keepsApart(source.Input, n, op, *out)
	}
}

func (g *graph) keepsApart(inputs []string, n *node, op operator, out value) bool {
	for i, in := range n.in {
		switch {
		case g.placings[inputs[i]] != 0, !in.varies && op.stacking == sideBySide:
			return false
		case in.varies && ((op.stacking == byElement && len(in.shape) != len(out.shape)) || (op.stacking == byRow && i > 0)):
			return false
		}
	}
	return op.stacking != 0 && !n.alongRecords
}
