package native

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// A forest is the one instruction that adds up an ensemble's trees.
type forest struct {
	trees  []tree
	tested []tested
	stride int // between two records' sums
}

// A tree adds to the sums from first to first+width.
type tree struct {
	walk.Tree
	weights      []float32 // width numbers for each leaf
	first, width int
	nodes        int
}

// tested is a feature as keys, with a key for NaN below or above all numbers.
// A feature is there twice if some nodes send NaN one way and some the other.
type tested struct {
	feature int
	nan     uint32
}

const nanLow, nanHigh = 0, walk.MaxKey

// keyOf returns an integer that orders as x does, strictly between nanLow and nanHigh, or else nan.
// Both zeros and all denormal numbers have the same key. It does not branch on x.
func keyOf(x float32, nan uint32) uint32 {
	const leastNormal, infinity = 1 << 23, 0xff << 23
	bits := int32(math.Float32bits(x))
	size, sign := bits&math.MaxInt32, bits>>31
	isNaN := uint32((infinity - size) >> 31)
	size &= (leastNormal - 1 - size) >> 31
	return (uint32((size^sign)-sign)+1<<31)&^isNaN | nan&isNaN
}

// blocks is how many of package walk's blocks a column holds. A tree is brought into the cache once for all of them.
const blocks = lanes / walk.Block

func (f *forest) run(m *memory, in, out []value) {
	m.keys = slices.Grow(m.keys[:0], blocks*len(f.tested))[:blocks*len(f.tested)]
	m.sums = slices.Grow(m.sums[:0], lanes*f.stride)[:lanes*f.stride]
	for j, t := range f.tested {
		for block := range blocks {
			keys := &m.keys[block*len(f.tested)+j]
			for lane, x := range (*[walk.Block]float32)(m.columns[in[t.feature]][block*walk.Block:]) {
				keys[lane] = keyOf(x, t.nan)
			}
		}
	}
	clear(m.sums)
	for i := range f.trees { // in the runtime's order, which decides the rounding
		f.addTree(&f.trees[i], m)
	}
	for j, v := range out {
		for lane := range lanes {
			m.columns[v][lane] = m.sums[lane*f.stride+j]
		}
	}
}

// addTree adds to each record's sums the weights of its leaf.
func (f *forest) addTree(t *tree, m *memory) {
	t.Warm()
	walk.Warm(t.weights)
	for block := range blocks {
		t.Walk(m.keys[block*len(f.tested):], &m.leaves)
		sums := m.sums[block*walk.Block*f.stride+t.first:]
		if t.width > 1 {
			walk.AddFloats(sums, t.weights, t.width, &m.leaves)
			continue
		}
		for lane, leaf := range &m.leaves {
			sums[lane*f.stride] += t.weights[leaf]
		}
	}
}

// firstCacheBytes is the size of the smallest first cache among processors that have AVX2.
const firstCacheBytes = 32 << 10

// bytes returns the memory that a block's walk through a tree may touch, apart from its sums.
func (f *forest) bytes(t *tree) int {
	const nodeBytes = 8
	return t.nodes*nodeBytes + (len(t.weights)+min(len(f.tested), t.nodes/2)*walk.Block)*numberBytes
}

func (f *forest) fitsCache() bool {
	const keyBytes = 4 * walk.Block
	return len(f.tested)*keyBytes <= firstCacheBytes/2 && !slices.ContainsFunc(f.trees, func(t tree) bool { return f.bytes(&t) > firstCacheBytes*3/4 })
}

// cost is in picoseconds for one record.
func (f *forest) cost() int64 {
	const perLevel, perVector, perByteWarmed = 650, 800, 20
	const fewestLevels = 2 // even a tree of one leaf takes as long
	total := len(f.tested)*perKey + f.stride*perOutput
	for i := range f.trees {
		t := &f.trees[i]
		work := max(t.Depth(), fewestLevels)*perLevel + walk.RowWidth(t.width)/walk.RowWidth(1)*perVector
		if f.bytes(t) > firstCacheBytes {
			work *= 2
		}
		total += work + f.bytes(t)*perByteWarmed/lanes
	}
	return int64(total)
}
