package compile

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// level gathers the splits at one depth of a tree. A record passes at most one of
// them, so one number can show by how much it clears that split's threshold.
type level struct {
	constants circuit.Sum   // over the leaves
	sides     []circuit.Sum // for each feature: 1 if the record goes right on it, −1 if left
	widest    int64
}

// turn is one step on the way to a leaf.
type turn struct {
	split *intmodel.Node
	right bool
}

// addTree has the prover choose a leaf of tree t, and adds its values to the scores.
func (p *Program) addTree(t int, scores []circuit.Sum) {
	tree := p.model.Trees[t]
	var nodes []int
	for n := range tree {
		if tree[n].IsLeaf() {
			nodes = append(nodes, n)
		}
	}
	leaves := p.Choice(len(nodes))
	p.then(func(r *record) {
		for i, n := range nodes {
			r.wires[leaves[i]] = r.Reached[t][n]
		}
	})
	var levels []*level
	for i, path := range paths(tree) {
		for c, value := range tree[nodes[i]].Values {
			scores[c] = scores[c].Plus(value, leaves[i])
		}
		for depth, step := range path {
			if depth == len(levels) {
				levels = append(levels, &level{sides: make([]circuit.Sum, len(p.features))})
			}
			levels[depth].add(leaves[i], step, p.features[step.split.Feature])
		}
	}
	for _, l := range levels {
		p.requireLevel(l)
	}
}

// paths returns the way to each leaf of a valid tree.
func paths(tree intmodel.Tree) (all [][]turn) {
	var path []turn
	for n := range tree {
		if !tree[n].IsLeaf() {
			path = append(path, turn{split: &tree[n]})
			continue
		}
		all = append(all, slices.Clone(path))
		for len(path) > 0 && path[len(path)-1].right {
			path = path[:len(path)-1]
		}
		if len(path) > 0 {
			path[len(path)-1].right = true
		}
	}
	return all
}

// add gives the leaf the slack x − threshold − 1 if it lies to the right of the
// split, and else threshold − x.
func (l *level) add(leaf circuit.Wire, step turn, r intmodel.Range) {
	threshold := min(max(int64(step.split.Threshold)-int64(r.Min), -1), span(r))
	side, constant := int64(-1), threshold
	if step.right {
		side, constant = 1, -threshold-1
	}
	l.sides[step.split.Feature] = l.sides[step.split.Feature].Plus(side, leaf)
	l.constants, l.widest = l.constants.Plus(constant, leaf), max(l.widest, span(r))
}

func (p *Program) requireLevel(l *level) {
	slack := p.Number(width(l.widest))
	total := circuit.Sum{}.Plus(-1, slack).PlusSum(1, l.constants)
	var used []int
	for f, side := range l.sides {
		if len(side.Linear) > 0 {
			total, used = total.PlusSum(1, p.Multiply(side, circuit.Total(feature(f)))), append(used, f)
		}
	}
	p.Require(total)
	p.then(func(r *record) {
		r.wires[slack] = r.evaluate(l.constants)
		for _, f := range used {
			r.wires[slack] += r.evaluate(l.sides[f]) * r.wires[feature(f)]
		}
	})
}
