package intmodel

import (
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A forest is a layer of trees, in the form that the evaluator reads. Its sums are
// int32s. They may wrap on the way, which changes nothing, since the result fits.
type forest struct {
	inputs []int32 // the value that each column of keys holds
	trees  []forestTree
	// groups cuts them into runs that fit the first cache together.
	groups [][]forestTree
	biases []int32
	width  int // of a row
}

// A forestTree has either one number in each leaf, for unit first, or a whole row.
type forestTree struct {
	walk.Tree
	first  int
	single bool
	leaves []int32
	padded time.Duration // what a block's walk is made to take, or 0 if its time hardly depends on the records
}

// forestScratch holds one block's keys and sums.
type forestScratch struct {
	keys    []walk.Column
	singles [][walk.Block]int32 // by unit
	rows    []int32             // by record and unit
	leaves  walk.Leaves
}

// keyOf keeps the order of the values that a tree may test.
func keyOf(value int32) uint32 { return uint32(value + MaxTreeValue + 1) }

func newForest(l *Layer) *forest {
	f := &forest{width: walk.RowWidth(len(l.Units)), biases: lists.Map(l.Units, func(u Unit) int32 { return int32(u.Bias) })}
	columns := map[int32]int{}
	for _, tree := range l.Trees {
		b, next, leaves := walk.NewBuilder(len(tree.Nodes)), 0, 0
		var build func() walk.Branch
		build = func() walk.Branch {
			node := tree.Nodes[next]
			next++
			if node == Leaf {
				leaves++
				return walk.Leaf(leaves - 1)
			}
			column, known := columns[node.Input]
			if !known {
				column = len(f.inputs)
				columns[node.Input], f.inputs = column, append(f.inputs, node.Input)
			}
			return b.Split(column, keyOf(node.Threshold), build(), build())
		}
		t := forestTree{Tree: b.Tree(build()), first: tree.First, single: tree.Width == 1, leaves: tree.Leaves}
		if !t.single {
			t.leaves = make([]int32, leaves*f.width)
			for leaf := range leaves {
				copy(t.leaves[leaf*f.width+tree.First:], tree.Leaves[leaf*tree.Width:][:tree.Width])
			}
		}
		f.trees = append(f.trees, t)
	}
	room := 0
	for i := range f.trees {
		if steps, misses := l.Trees[i].walking(len(l.Units), len(f.inputs)); misses > 0 {
			f.trees[i].padded = time.Duration((steps + misses) * walk.Block / 1000)
		}
		size := l.Trees[i].bytes(len(l.Units))
		if size > room {
			f.groups, room = append(f.groups, f.trees[i:i]), cachedBytes+cachedBytes/2-(len(f.inputs)+f.width)*4*walk.Block
		}
		last := &f.groups[len(f.groups)-1]
		*last, room = (*last)[:len(*last)+1], room-size
	}
	return f
}

// zeros returns n zeros, in the memory of s if they fit.
func zeros[T any](s []T, n int) []T {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

// run sets the forest's values, from first on, in each block. All blocks go through one
// group of trees before the next starts, so that it is brought into the cache once.
func (f *forest) run(scratch []forestScratch, blocks [][]column, first int) {
	for b, values := range blocks {
		f.start(&scratch[b], values)
	}
	for _, trees := range f.groups {
		for i := range trees {
			trees[i].Warm()
			walk.Warm(trees[i].leaves)
		}
		for b := range blocks {
			for i := range trees {
				f.addPadded(&trees[i], &scratch[b])
			}
		}
	}
	for b, values := range blocks {
		s := &scratch[b]
		for j, bias := range f.biases {
			out := &values[first+j]
			for lane := range out {
				out[lane] = float64(bias + s.singles[j][lane] + s.rows[lane*f.width+j])
			}
		}
	}
}

func (f *forest) start(s *forestScratch, values []column) {
	s.keys, s.singles, s.rows = zeros(s.keys, len(f.inputs)), zeros(s.singles, len(f.biases)), zeros(s.rows, walk.Block*f.width)
	for c, input := range f.inputs {
		setKeys(&s.keys[c], &values[input])
	}
}

// addPadded keeps the core busy until a block has had its tree's time. A hospital's time slot would not do, since other
// programs can make a run miss that. They seldom interrupt so short a step, so they stretch a padded run alike on any records.
func (f *forest) addPadded(t *forestTree, s *forestScratch) {
	if t.padded == 0 {
		f.add(t, s)
		return
	}
	began := time.Now()
	f.add(t, s)
	for looks := t.padded; looks > 0 && time.Since(began) < t.padded; looks-- { // which ends even if the clock stands still
	}
}

func (f *forest) add(t *forestTree, s *forestScratch) {
	t.Walk(s.keys, &s.leaves)
	if !t.single {
		walk.AddInts(s.rows, t.leaves, f.width, &s.leaves)
		return
	}
	sums, leaves := &s.singles[t.first], t.leaves
	for lane, leaf := range &s.leaves {
		sums[lane] += leaves[leaf]
	}
}
