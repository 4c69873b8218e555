// Package ranked adds up the leaves that records reach in a forest of shallow trees, with one byte for each record.
//
// A key is first replaced by its rank among the thresholds that the forest has for it, which fits a byte and passes the same tests.
// Every node's ranks are then read, and each record keeps those of its own node. So one instruction takes 32 or 64 records a step further.
//
// The instructions are the same whatever the records. The only addresses that depend on them are those of the leaves,
// which are brought into the first cache beforehand, a few trees at a time.
package ranked

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

const (
	// MaxDepth is the most splits on the way to a leaf.
	MaxDepth = 6
	// SlabUnits is how many of a forest's sums are added up together.
	SlabUnits = 8
	// MostThresholds is how many one column of ranks tells apart. A key with more has several.
	MostThresholds = 255
	// treesTogether have at most 16 KiB of leaves in a slab.
	treesTogether = 8
)

// A Node is a leaf if its Key is negative. Otherwise it sends a record left if that key is at most the threshold. Both are below 2^31.
type Node struct {
	Key       int
	Threshold uint32
}

// A Tree has its nodes in preorder. Each leaf has Width numbers, for the sums from First on.
type Tree struct {
	Nodes               []Node
	Depth, First, Width int
	Leaves              []int32
}

// A Slab has some of the sums of each record in a block.
type Slab [walk.Block * SlabUnits]int32

// bytes has one for each record of a block. Ranks and their thresholds are less 128, since vectors compare signed bytes.
type bytes [walk.Block]int8

// A search finds a key's rank. Level d has its thresholds from 2^d on. The first laneBits decisions pick a lane there, and the others a vector.
type search struct {
	thresholds []uint32
	levels     int
}

// A tree is filled up to be complete. Node i of level d is at 2^d + i, and leads to nodes i and i + 2^d of the next.
type tree struct {
	thresholds [1 << MaxDepth]int8
	offsets    [1 << MaxDepth]uint32 // of their ranks, in bytes
	depth      int
}

// An addend is what one tree adds to one slab.
type addend struct {
	leaves []int32
	offset int // of the tree's reached leaves, in bytes
}

// A part is what a group of trees adds to one slab.
type part struct {
	slab    int
	addends []addend
}

// Forest is immutable.
type Forest struct {
	searches    [][]search // by key
	columns     int        // of ranks: one for each search
	firstColumn []int      // by key
	trees       []tree
	parts       [][]part // by group
	biases      []Slab
}

// New returns the forest that adds some trees to the biases. The processor must be [Supported].
func New(trees []Tree, keys int, biases []int32) *Forest {
	f := &Forest{searches: make([][]search, keys), trees: make([]tree, len(trees)), biases: make([]Slab, (len(biases)+SlabUnits-1)/SlabUnits)}
	for j, bias := range biases {
		for record := range walk.Block {
			f.biases[j/SlabUnits][record*SlabUnits+j%SlabUnits] = bias
		}
	}
	thresholds := make([][]uint32, keys)
	f.firstColumn = make([]int, keys)
	for _, t := range trees {
		for _, n := range t.Nodes {
			if n.Key >= 0 {
				thresholds[n.Key] = append(thresholds[n.Key], n.Threshold)
			}
		}
	}
	for key := range thresholds {
		slices.Sort(thresholds[key])
		thresholds[key], f.firstColumn[key] = slices.Compact(thresholds[key]), f.columns
		for some := range slices.Chunk(thresholds[key], MostThresholds) {
			f.searches[key] = append(f.searches[key], newSearch(some))
			f.columns++
		}
	}
	f.parts = make([][]part, (len(trees)+treesTogether-1)/treesTogether)
	for n := range trees {
		f.add(n, &trees[n], func(node Node) (column, rank int) {
			at, _ := slices.BinarySearch(thresholds[node.Key], node.Threshold)
			return f.firstColumn[node.Key] + at/MostThresholds, at % MostThresholds
		})
	}
	return f
}

func newSearch(sorted []uint32) search {
	const vector = 16 // which a short level is read as
	s := search{levels: bits.Len(uint(len(sorted)))}
	s.thresholds = slices.Repeat([]uint32{math.MaxInt32}, 1<<s.levels+vector)
	for at, threshold := range sorted {
		below := bits.TrailingZeros(uint(at + 1))
		level, decisions := s.levels-1-below, (at+1)>>(below+1)
		later := max(level-laneBits(), 0)
		s.thresholds[1<<level+decisions&(1<<later-1)<<laneBits()+decisions>>later] = threshold
	}
	return s
}

// add sets tree n, and adds it to its group's parts.
func (f *Forest) add(n int, t *Tree, find func(Node) (column, rank int)) {
	complete, nodes, leaves := &f.trees[n], t.Nodes, t.Leaves
	complete.depth = max(t.Depth, 1)
	firstSlab, rows := t.First/SlabUnits, SlabUnits<<complete.depth
	slabs := make([]int32, ((t.First+t.Width-1)/SlabUnits-firstSlab+1)*rows)
	var place func(level, i int)
	place = func(level, i int) {
		node := nodes[0]
		nodes = nodes[1:]
		if node.Key >= 0 {
			column, rank := find(node)
			complete.offsets[1<<level+i], complete.thresholds[1<<level+i] = uint32(column*walk.Block), int8(rank+math.MinInt8)
			place(level+1, i)
			place(level+1, i+1<<level)
			return
		}
		for ; i < 1<<complete.depth; i += 1 << level { // wherever a record goes from here
			for j, value := range leaves[:t.Width] {
				slabs[((t.First+j)/SlabUnits-firstSlab)*rows+i*SlabUnits+(t.First+j)%SlabUnits] = value
			}
		}
		leaves = leaves[t.Width:]
	}
	place(0, 0)
	parts := &f.parts[n/treesTogether]
	for s := range len(slabs) / rows {
		at := slices.IndexFunc(*parts, func(p part) bool { return p.slab == firstSlab+s })
		if at < 0 {
			at, *parts = len(*parts), append(*parts, part{slab: firstSlab + s})
		}
		(*parts)[at].addends = append((*parts)[at].addends, addend{slabs[s*rows:][:rows], n % treesTogether * walk.Block})
	}
}

// A Block is the memory for one block of records. The zero value is ready.
type Block struct {
	// Sums has the result of [Forest.Add].
	Sums           []Slab
	ranks, reached []bytes // the latter has four times each leaf's number
}

// Start readies a block. Each of its keys must then be set.
func (f *Forest) Start(b *Block) {
	b.Sums = append(b.Sums[:0], f.biases...)
	if len(b.ranks) <= f.columns {
		b.ranks, b.reached = make([]bytes, f.columns+1), make([]bytes, treesTogether)
	}
}

// SetKey gives a block one key of each record.
func (f *Forest) SetKey(b *Block, key int, keys *walk.Column) {
	for i := range f.searches[key] {
		rank(&b.ranks[f.firstColumn[key]+i], keys, &f.searches[key][i])
	}
}

// Add adds every tree to the sums of some blocks.
func (f *Forest) Add(blocks []Block) {
	for g, parts := range f.parts {
		trees := f.trees[g*treesTogether : min((g+1)*treesTogether, len(f.trees))]
		for b := range blocks {
			for t := range trees {
				descend(&blocks[b].reached[t], &blocks[b].ranks[0], &trees[t])
			}
		}
		for _, p := range parts {
			for _, a := range p.addends {
				walk.Warm(a.leaves)
			}
			for b := range blocks {
				addLeaves(&blocks[b].Sums[p.slab], &blocks[b].reached[0], p.addends)
			}
		}
	}
}
