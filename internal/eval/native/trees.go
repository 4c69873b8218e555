package native

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
)

// A forestCompiler turns an ensemble into a forest's tables.
type forestCompiler struct {
	*forest
	whole    *compiler // which bounds the memory of all tables
	columnOf map[tested]int
	err      error

	// These belong to the tree that is being compiled.
	source  *ensemble.Tree
	builder *walk.Builder
	built   []built // by id
}

type built struct {
	walk.Branch
	done bool
}

// maxSums allows a score for each of a challenge's classes. With many more, the records' sums lie so far
// apart that they evict each other from the cache, and a tree takes many times its cost.
const maxSums = 128

func compileForest(e *ensemble.Ensemble, whole *compiler) (*forest, error) {
	if e.Width > maxSums {
		return nil, errors.New("the trees add to too many sums")
	}
	c := &forestCompiler{forest: &forest{stride: walk.RowWidth(e.Width)}, whole: whole, columnOf: make(map[tested]int)}
	for i := range e.Trees {
		if err := c.addTree(&e.Trees[i]); err != nil {
			return nil, err
		}
	}
	return c.forest, e.CheckUsual()
}

func (c *forestCompiler) addTree(source *ensemble.Tree) error {
	c.source, c.builder, c.built = source, walk.NewBuilder(len(source.Nodes)), make([]built, len(source.Nodes))
	leaves := 0
	for id := range source.Nodes {
		if source.Nodes[id].Mode == ensemble.Leaf {
			c.built[id] = built{walk.Leaf(leaves), true}
			leaves++
		}
	}
	root := c.build(source.Root)
	switch {
	case c.err != nil:
		return c.err
	case len(c.tested) > walk.MaxColumns:
		return errors.New("the trees read too many features")
	case !c.builder.Fits():
		return errors.New("a tree has too many nodes")
	}
	c.trees = append(c.trees, tree{Tree: c.builder.Tree(root), nodes: len(source.Nodes)})
	return c.addWeights(&c.trees[len(c.trees)-1])
}

// build places all that is below a node. It does so once, however many nodes lead there.
func (c *forestCompiler) build(id int32) walk.Branch {
	if n := &c.source.Nodes[id]; !c.built[id].done {
		c.built[id] = built{c.test(n, c.build(n.IfTrue), c.build(n.IfFalse)), true}
	}
	return c.built[id].Branch
}

// test writes a node of any mode as one or two comparisons of keys.
func (c *forestCompiler) test(n *ensemble.Node, yes, no walk.Branch) walk.Branch {
	if math.IsNaN(float64(n.Threshold)) {
		c.err = errors.New("a threshold is NaN")
	}
	split, key, nanIsYes := c.builder.Split, keyOf(n.Threshold, 0), n.NaNIsTrue
	switch n.Mode {
	case ensemble.AtMost:
		return split(c.column(n, nanIsYes), key, yes, no)
	case ensemble.Below:
		return split(c.column(n, nanIsYes), key-1, yes, no)
	case ensemble.Above:
		return split(c.column(n, !nanIsYes), key, no, yes)
	case ensemble.AtLeast:
		return split(c.column(n, !nanIsYes), key-1, no, yes)
	case ensemble.NotEqual: // which NaN always passes
		yes, no, nanIsYes = no, yes, false
	default:
		c.checkChain(n)
	}
	// NaN comes to the inner test as the least key, and passes it only as the greatest.
	return split(c.column(n, true), key, split(c.column(n, !nanIsYes), key-1, no, yes), no)
}

// checkChain looks at two tests for equality in a row. The runtime merges them
// if their branches seem alike to it, and then forgets how they differ.
func (c *forestCompiler) checkChain(n *ensemble.Node) {
	next := &c.source.Nodes[n.IfFalse]
	if next.Mode == ensemble.Equal && n.Feature == next.Feature && (n.IfTrue != next.IfTrue || n.NaNIsTrue != next.NaNIsTrue) {
		c.err = errors.New("the runtime may merge two tests that differ")
	}
}

// column returns the column that holds the keys of a node's feature.
func (c *forestCompiler) column(n *ensemble.Node, nanIsLow bool) int {
	wanted := tested{feature: int(n.Feature), nan: nanHigh}
	if nanIsLow {
		wanted.nan = nanLow
	}
	if _, known := c.columnOf[wanted]; !known {
		c.columnOf[wanted], c.tested = len(c.tested), append(c.tested, wanted)
	}
	return c.columnOf[wanted]
}

// addWeights fills a tree's table of leaves. In a boosted model each tree adds to one
// score, and its leaves hold one number. Other trees' leaves hold one for every
// score. To add a zero for a missing weight is exact, since a sum is never -0.
func (c *forestCompiler) addWeights(t *tree) error {
	given, leaves := c.source.AllWeights(), c.source.Leaves
	t.first, t.width = int(given[0].Sum), 1
	if slices.ContainsFunc(given, func(w ensemble.Weight) bool { return w.Sum != given[0].Sum }) {
		t.first, t.width = 0, c.stride
	}
	switch {
	case leaves*t.width > 4*(len(given)+leaves*walk.RowWidth(1)): // admission charged for the given weights, and not for our zeros
		return errors.New("a tree's leaves would be mostly zeros")
	case !c.whole.charge(leaves * t.width):
		return c.whole.err
	}
	t.weights = make([]float32, leaves*t.width)
	seen, row := make([]bool, len(t.weights)), 0
	for id := range c.source.Nodes {
		leaf := &c.source.Nodes[id]
		if leaf.Mode != ensemble.Leaf {
			continue
		}
		for _, w := range c.source.Weights(leaf) {
			at := row + int(w.Sum) - t.first
			if seen[at] || !(math.Abs(float64(w.Value)) <= math.MaxFloat32) {
				return errors.New("a weight is repeated or not finite")
			}
			t.weights[at], seen[at] = w.Value, true
		}
		row += t.width
	}
	return nil
}
