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

// walk finds the leaves of a group of records.
func walk(t *tree, nodes *nodes, keys *keys, leaves *[lanes]uint16) {
	var at [lanes]node
	for lane := range at {
		at[lane] = t.root
	}
	for all := uint32(0); all < leafMark; {
		all = math.MaxUint32
		for lane := range at {
			n := &at[lane]
			var above uint16
			if keys[int(n.key)+lane] > n.threshold { // compiles to no branch
				above = 1
			}
			next := &nodes[n.next+above]
			*n, all = *next, all&next.threshold
		}
	}
	for lane := range at {
		leaves[lane] = uint16(at[lane].threshold)
	}
}

// addTreePortable adds to each record's sums the weights of its leaf.
func (f *Forest) addTreePortable(t *tree, s *scratch, records int) {
	for start := 0; start < records; start += lanes {
		var leaves [lanes]uint16
		walk(t, (*nodes)(f.nodes[t.nodes:]), (*keys)(s.keys[start*len(f.columns):]), &leaves)
		for lane, leaf := range leaves {
			sums := s.sums[(start+lane)*f.stride+t.first:][:t.width]
			for i, weight := range f.weights[t.weights+int(leaf)*t.width:][:t.width] {
				sums[i] += weight
			}
		}
	}
}
