package model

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

// keepsApart reports whether a node that reads the record would keep several apart.
func (g *graph) keepsApart(opType string, inputs []string, n *node, op operator, results []value) bool {
	out := results[len(results)-1]
	if len(out.shape) == 0 || out.shape[0] != 1 || n.clamp != nil {
		return false
	}
	// scikit-learn looks its labels up in a list, which puts the records on the last axis until a Reshape to [-1].
	if looksUpLabel(opType, n) {
		return len(n.in[1].shape) > 0
	}
	if g.sideways[inputs[0]] && opType == "Reshape" {
		return n.in[1].known[0] == -1
	}
	for i, in := range n.in {
		switch {
		case !in.varies && op.stacking != sideBySide:
		case !in.varies, g.sideways[inputs[i]], len(in.shape) == 0, in.shape[0] != 1:
			return false
		case op.stacking == byElement && len(in.shape) != len(out.shape), op.stacking == byRow && i > 0:
			return false
		}
	}
	return op.stacking != 0 && !n.alongRecords
}

func looksUpLabel(opType string, n *node) bool {
	return opType == "ArrayFeatureExtractor" && !n.in[0].varies && n.in[1].varies && len(n.in[0].shape) == 1 && n.in[1].shape.elements() == 1
}
