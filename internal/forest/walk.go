package forest

import "math"

// The runtime spends most of its time on branches that the processor cannot
// predict. Here every test has one form, "is this key above the threshold?", its
// answer is added to an index, and several records walk at once to hide the
// time that each load takes.

const (
	lanes    = 8       // records that walk at once
	maxIndex = 1 << 16 // of a node in its tree, and of a key in its group
)

// Any uint16 is within these arrays, so the walk needs no bounds checks.
type (
	nodes [maxIndex]node
	keys  [maxIndex + lanes]uint32
)

// A node leads to next if a record's key is at most threshold, and otherwise to
// next+1. Both are below its own index. A leaf leads to itself: its threshold is
// above every key, and is leafMark plus the leaf's number.
type node struct {
	threshold uint32
	key       uint16 // the index of its column's first lane
	next      uint16
}

const leafMark = 0xffff_0000

// A column is a feature as keys, with a key for NaN below or above all numbers.
// A feature has two columns if some nodes send NaN one way and some the other.
type column struct {
	feature int
	nan     uint32
}

const nanLow, nanHigh = 0, leafMark - 1

// keyOf returns an integer that orders as x does, strictly between nanLow and
// nanHigh. Both zeros have the same key. x must not be NaN.
func keyOf(x float32) uint32 {
	bits := math.Float32bits(x)
	sign := uint32(int32(bits) >> 31)
	return (bits&math.MaxInt32 ^ sign) - sign + 1<<31
}

func (f *Forest) putKeys(keys []uint32, values []float32, features int) {
	for i := range len(values) / features {
		record, lane := values[i*features:][:features], keys[i/lanes*lanes*len(f.columns)+i%lanes:]
		for j, c := range f.columns {
			x := record[c.feature]
			key := keyOf(x)
			if x != x {
				key = c.nan
			}
			lane[j*lanes] = key
		}
	}
}

func (n *node) step(keys *keys, lane int) uint {
	var above uint
	if keys[int(n.key)+lane] > n.threshold { // compiles to no branch
		above = 1
	}
	return uint(uint16(uint(n.next) + above))
}

// walk finds the leaves of a group of records.
func (t *tree) walk(nodes *nodes, keys *keys, leaves *[lanes]uint16) {
	_, _ = nodes[0], keys[0]
	root := &t.root
	a, b, c, d := root.step(keys, 0), root.step(keys, 1), root.step(keys, 2), root.step(keys, 3)
	e, f, g, h := root.step(keys, 4), root.step(keys, 5), root.step(keys, 6), root.step(keys, 7)
	at := func(i uint) *node { return &nodes[uint16(i)] }
	for depth := 1; depth < t.maxDepth; depth++ {
		if depth >= t.minDepth && at(a).threshold&at(b).threshold&at(c).threshold&at(d).threshold&
			at(e).threshold&at(f).threshold&at(g).threshold&at(h).threshold >= leafMark {
			break
		}
		a, b, c, d = at(a).step(keys, 0), at(b).step(keys, 1), at(c).step(keys, 2), at(d).step(keys, 3)
		e, f, g, h = at(e).step(keys, 4), at(f).step(keys, 5), at(g).step(keys, 6), at(h).step(keys, 7)
	}
	leaves[0], leaves[1], leaves[2], leaves[3] = at(a).leaf(), at(b).leaf(), at(c).leaf(), at(d).leaf()
	leaves[4], leaves[5], leaves[6], leaves[7] = at(e).leaf(), at(f).leaf(), at(g).leaf(), at(h).leaf()
}

func (n *node) leaf() uint16 { return uint16(n.threshold) }
