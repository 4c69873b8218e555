// Package forest evaluates a tree ensemble many times faster than ONNX Runtime,
// with the same results bit for bit.
//
// Call [Split] with the runnable file of an admitted model. It cuts the graph at
// the ensemble, and what comes before and after stays with the runtime. For each
// batch, run the head, then [Forest.Evaluate], then the tail. If Split gives an
// error, run the whole file in the runtime: the model is not at fault.
//
// The reference is what the pinned runtime does on one thread, which is not
// always what the ONNX standard says. See journal/forests.md.
package forest

import "sync"

// A Forest is a compiled TreeEnsembleClassifier or TreeEnsembleRegressor over
// FLOAT features. It is safe for concurrent use.
type Forest struct {
	trees   []tree
	columns []column
	nodes   []node    // of all trees, and then maxIndex more so that any index is in bounds
	weights []float32 // of all leaves
	stride  int       // between two records' sums
	finish  finish

	scratch sync.Pool
}

// A tree adds to the sums from first to first+width.
type tree struct {
	root         node
	nodes        int // where its nodes start in the forest's
	weights      int // where its leaves start in the forest's weights, each of width numbers
	first, width int
	// Every record takes at least minDepth steps to a leaf, and at most maxDepth.
	minDepth, maxDepth int
}

// block is the number of records that go through one tree before the next tree
// starts. Their keys, their sums and the tree then stay in the first-level cache.
const block = 128

// vector is the number of weights that are added at once. Rows are padded to a multiple of it.
const vector = 8

// scratch holds a block. Lanes beyond its last record hold old keys, and their sums are not used.
type scratch struct {
	keys []uint32  // by group of records, column and lane
	sums []float32 // by record and score
}

// Width returns the number of scores that each record gets.
func (f *Forest) Width() int { return f.finish.width }

// Evaluate returns the operator's outputs for records that have so many features
// each, which must be the number that admission inferred. A regressor has no labels.
func (f *Forest) Evaluate(values []float32, features int) (labels []int64, scores []float32) {
	s, ok := f.scratch.Get().(*scratch)
	if !ok {
		s = &scratch{keys: make([]uint32, block*len(f.columns)+len(keys{})), sums: make([]float32, block*f.stride)}
	}
	defer f.scratch.Put(s)
	records, width := len(values)/features, f.Width()
	scores = make([]float32, records*width)
	for start := 0; start < records; start += block {
		count := min(block, records-start)
		f.putKeys(s.keys, values[start*features:(start+count)*features], features)
		clear(s.sums)
		for i := range f.trees { // in the runtime's order, which decides the rounding
			f.addTree(&f.trees[i], s, count)
		}
		for i := range count {
			copy(scores[(start+i)*width:][:width], s.sums[i*f.stride:])
		}
	}
	return f.finish.apply(scores), scores
}
