// Package walk finds the leaves that a block of records reach in a decision tree, quickly and
// with the same instructions whatever the records.
//
// Build a [Tree] from its leaves up with a [Builder], write each tested value as a key that has
// the same order, and call [Tree.Warm] and [Tree.Walk].
//
// A plain walk spends most of its time on branches that the processor cannot predict. Here every
// test has one form, "is this key above the threshold?", its answer is added to an index, and
// several records walk at once to hide the time that each load takes. Every record takes as many
// steps as the deepest leaf needs, and the whole tree is brought into the cache first. Otherwise
// an unbalanced or a large tree would make a hospital's public running time tell of its records.
package walk

const (
	// Block is the number of records that go through a tree together.
	Block = 64
	// MaxColumns bounds the values that a tree may test.
	MaxColumns = 1 << 11
	// MaxNodes bounds the nodes below a root. The numbers of leaves are below it.
	MaxNodes = 1 << 16
	// MaxKey bounds keys and thresholds.
	MaxKey = leafMark - 1

	leafMark = 0xffff_0000
	// columnStep is the size of a Column in units of 8 bytes, the most by which an address can be scaled.
	columnStep = Block * 4 / 8
)

// Column holds one key for each record of a block.
type Column [Block]uint32

// Leaves holds the number of the leaf that each record of a block reached.
type Leaves [Block]uint16

// A node leads to next if a record's key is at most threshold, and otherwise to next+1.
// A leaf leads to itself: its threshold is above every key, and is leafMark plus the leaf's number.
type node struct {
	threshold uint32
	column    uint16 // times columnStep
	next      uint16
}

// Tree is immutable.
type Tree struct {
	root    node
	nodes   []node
	depth   int
	columns int      // one more than the last that it tests
	shallow *shallow // or nil
}

// Branch is a subtree whose root is not yet placed. It may be used in several splits.
type Branch struct {
	node
	depth int
}

// Leaf returns the leaf with this number.
func Leaf(number int) Branch { return Branch{node: node{threshold: leafMark | uint32(number)}} }

// Builder builds one tree.
type Builder struct{ tree Tree }

// NewBuilder returns a builder with room for so many nodes.
func NewBuilder(nodes int) *Builder { return &Builder{Tree{nodes: make([]node, 0, nodes)}} }

// Split returns the branch that goes to low if a column's key is at most threshold, and otherwise to high.
func (b *Builder) Split(column int, threshold uint32, low, high Branch) Branch {
	t := &b.tree
	next := uint16(len(t.nodes))
	for i, child := range [...]Branch{low, high} {
		if child.depth == 0 {
			child.next = next + uint16(i)
		}
		t.nodes = append(t.nodes, child.node)
	}
	t.columns = max(t.columns, column+1)
	return Branch{node{threshold, uint16(column * columnStep), next}, 1 + max(low.depth, high.depth)}
}

// Fits reports whether the splits so far are within the limits. [Builder.Tree] panics if not.
func (b *Builder) Fits() bool { return len(b.tree.nodes) <= MaxNodes && b.tree.columns <= MaxColumns }

// Tree returns the tree with this root.
func (b *Builder) Tree(root Branch) Tree {
	if !b.Fits() {
		panic("walk: the tree is too large")
	}
	b.tree.root, b.tree.depth = root.node, root.depth
	if IsShallow(root.depth) {
		b.tree.shallow = newShallow(&b.tree)
	}
	return b.tree
}

// Warm brings the tree into the cache. Call it before walking some blocks.
func (t *Tree) Warm() { Warm(t.nodes) }

// Walk finds each record's leaf.
func (t *Tree) Walk(keys []Column, leaves *Leaves) {
	if t.depth == 0 {
		for lane := range leaves {
			leaves[lane] = uint16(t.root.threshold)
		}
		return
	}
	if t.shallow != nil {
		walkShallow(t.shallow, t.depth, keys[:t.columns], leaves)
		return
	}
	walk(t, keys[:t.columns], leaves)
}

func walkPortable(t *Tree, keys []Column, leaves *Leaves) {
	var at [Block]node
	for lane := range at {
		at[lane] = t.root
	}
	for range t.depth {
		for lane, n := range &at {
			above := (uint64(n.threshold) - uint64(keys[n.column/columnStep][lane])) >> 63
			at[lane] = t.nodes[n.next+uint16(above)]
		}
	}
	for lane := range at {
		leaves[lane] = uint16(at[lane].threshold)
	}
}
