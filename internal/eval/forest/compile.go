package forest

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// attributes are those of an ensemble that has passed admission: its lists agree
// in length, its trees are in order of id and are trees, and its indices are in range.
type attributes map[string]*onnx.Attribute

// A compiler turns an ensemble's lists into a forest's tables.
type compiler struct {
	*Forest
	treeIDs, nodeIDs, features, ifTrue, ifFalse, tracksMissing []int64
	thresholds                                                 []float32
	modes                                                      [][]byte

	starts   []int    // of each tree in the lists
	index    []int32  // in the lists, by a tree's start plus a node's id
	leaf     []uint16 // each leaf's number in its tree, by index
	built    []branch // by index
	columnOf map[column]uint16
	// Where the tree that is being compiled starts, in the lists and in the forest's nodes.
	start, base int
	err         error
}

// A branch is a node that is not yet placed, with its least and greatest distance to a leaf.
type branch struct {
	node
	minDepth, maxDepth int16
}

func compile(ensemble *onnx.Node) (*Forest, error) {
	a := make(attributes)
	for _, attribute := range ensemble.Attribute {
		a[attribute.Name] = attribute
	}
	c := &compiler{
		Forest:  new(Forest),
		treeIDs: a["nodes_treeids"].GetInts(), nodeIDs: a["nodes_nodeids"].GetInts(), features: a["nodes_featureids"].GetInts(),
		ifTrue: a["nodes_truenodeids"].GetInts(), ifFalse: a["nodes_falsenodeids"].GetInts(),
		tracksMissing: a["nodes_missing_value_tracks_true"].GetInts(),
		thresholds:    a["nodes_values"].GetFloats(), modes: a["nodes_modes"].GetStrings(),
		columnOf: make(map[column]uint16),
	}
	leaves := c.number()
	if slices.Max(leaves) > maxIndex {
		return nil, errTreeTooLarge
	}
	c.finish = newFinish(a, ensemble.OpType == classifierOp, len(leaves))
	if err := c.addWeights(a, leaves); err != nil {
		return nil, err
	}
	c.nodes = make([]node, 0, len(c.treeIDs)+2*len(leaves)+maxIndex)
	for i := range c.trees {
		if c.addTree(&c.trees[i], c.starts[i]); c.err != nil {
			return nil, c.err
		}
	}
	c.nodes = slices.Grow(c.nodes, maxIndex)[:len(c.nodes)+maxIndex]
	return c.Forest, nil
}

var errTreeTooLarge = errors.New("a tree has too many nodes")

// number finds the trees, and returns how many leaves each has.
func (c *compiler) number() (leaves []int) {
	count := len(c.treeIDs)
	c.index, c.leaf, c.built = make([]int32, count), make([]uint16, count), make([]branch, count)
	for i, id := range c.treeIDs {
		if i == 0 || id != c.treeIDs[i-1] {
			c.starts, leaves = append(c.starts, i), append(leaves, 0)
		}
		t := len(leaves) - 1
		c.index[c.starts[t]+int(c.nodeIDs[i])] = int32(i)
		if string(c.modes[i]) == "LEAF" {
			c.leaf[i] = uint16(leaves[t])
			c.built[i].threshold = leafMark | uint32(c.leaf[i])
			leaves[t]++
		}
	}
	c.trees = make([]tree, len(leaves))
	return leaves
}

func (c *compiler) addTree(t *tree, start int) {
	c.start, c.base, t.nodes = start, len(c.nodes), len(c.nodes)
	root := c.build(start)
	if root.maxDepth == 0 { // the walk always takes one step
		root = c.join(0, 0, root, root)
	}
	t.root, t.minDepth, t.maxDepth = root.node, int(root.minDepth), int(root.maxDepth)
	if len(c.nodes)-t.nodes > maxIndex {
		c.err = errTreeTooLarge
	}
}

// build places all that is below the node with the given index. It does so once,
// however many nodes lead there.
func (c *compiler) build(i int) branch {
	if c.built[i].threshold == 0 {
		c.built[i] = c.test(i, c.build(c.child(c.ifTrue[i])), c.build(c.child(c.ifFalse[i])))
	}
	return c.built[i]
}

func (c *compiler) child(id int64) int { return int(c.index[c.start+int(id)]) }

// test writes a node of any mode as one or two comparisons of keys.
func (c *compiler) test(i int, yes, no branch) branch {
	if math.IsNaN(float64(c.thresholds[i])) {
		c.err = errors.New("a threshold is NaN")
	}
	key, nanIsYes := keyOf(c.thresholds[i]), c.missing(i)
	switch string(c.modes[i]) {
	case "BRANCH_LEQ":
		return c.join(c.column(i, nanIsYes), key, yes, no)
	case "BRANCH_LT":
		return c.join(c.column(i, nanIsYes), key-1, yes, no)
	case "BRANCH_GT":
		return c.join(c.column(i, !nanIsYes), key, no, yes)
	case "BRANCH_GTE":
		return c.join(c.column(i, !nanIsYes), key-1, no, yes)
	case "BRANCH_NEQ": // which NaN always passes
		yes, no, nanIsYes = no, yes, false
	default:
		c.checkChain(i)
	}
	// NaN comes to the inner test as the least key, and passes it only as the greatest.
	return c.join(c.column(i, true), key, c.join(c.column(i, !nanIsYes), key-1, no, yes), no)
}

func (c *compiler) missing(i int) bool { return len(c.tracksMissing) > 0 && c.tracksMissing[i] == 1 }

// checkChain looks at two tests for equality in a row. The runtime merges them
// if their branches seem alike to it, and then forgets how they differ.
func (c *compiler) checkChain(i int) {
	j := c.child(c.ifFalse[i])
	if string(c.modes[j]) == "BRANCH_EQ" && c.features[i] == c.features[j] && (c.ifTrue[i] != c.ifTrue[j] || c.missing(i) != c.missing(j)) {
		c.err = errors.New("the runtime may merge two tests that differ")
	}
}

// column returns where the keys of a node's feature start in a group.
func (c *compiler) column(i int, nanIsLow bool) uint16 {
	wanted := column{feature: int(c.features[i]), nan: nanHigh}
	if nanIsLow {
		wanted.nan = nanLow
	}
	key, ok := c.columnOf[wanted]
	if !ok {
		if len(c.columns) == maxIndex/lanes {
			c.err = errors.New("the trees read too many features")
		}
		key = uint16(len(c.columns) * lanes)
		c.columnOf[wanted], c.columns = key, append(c.columns, wanted)
	}
	return key
}

// join places two branches side by side, and returns the test that chooses between them.
func (c *compiler) join(key uint16, threshold uint32, low, high branch) branch {
	next := uint16(len(c.nodes) - c.base)
	for i, b := range [...]branch{low, high} {
		if b.maxDepth == 0 {
			b.next = next + uint16(i)
		}
		c.nodes = append(c.nodes, b.node)
	}
	return branch{node{threshold, key, next}, 1 + min(low.minDepth, high.minDepth), 1 + max(low.maxDepth, high.maxDepth)}
}
