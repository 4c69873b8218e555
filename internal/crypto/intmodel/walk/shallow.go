package walk

// shallowDepth is the greatest depth at which reading the keys of every node is quicker than following each record's own.
const shallowDepth = 6

// A shallow tree is filled up to be complete, so that sixteen records can walk it in one vector, with no address
// that depends on them. Node i of level d is at 2^d + i, and leads to nodes i and i + 2^d of the next.
type shallow struct {
	thresholds [1 << shallowDepth]uint32
	leaves     [1 << shallowDepth]uint16
	columns    [1 << shallowDepth]uint16 // times columnStep
}

// IsShallow reports whether this processor walks a tree of this depth in vectors. Below depth 3 the
// table would take many times the memory of the tree.
func IsShallow(depth int) bool { return hasAVX512 && 3 <= depth && depth <= shallowDepth }

func newShallow(t *Tree) *shallow {
	s := new(shallow)
	var place func(n node, level, i int)
	place = func(n node, level, i int) {
		if level == t.depth {
			s.leaves[i] = uint16(n.threshold)
			return
		}
		s.thresholds[1<<level+i], s.columns[1<<level+i] = n.threshold, n.column
		place(t.nodes[n.next], level+1, i)
		if n.threshold < leafMark {
			place(t.nodes[n.next+1], level+1, i+1<<level)
		}
	}
	place(t.root, 0, 0)
	return s
}
