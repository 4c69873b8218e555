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

import "slices"

// A Forest is a compiled TreeEnsembleClassifier or TreeEnsembleRegressor over
// FLOAT features. It is safe for concurrent use.
type Forest struct {
	trees   []tree
	columns []column
	nodes   []node    // of all trees, and then maxIndex more so that any index is in bounds
	weights []float32 // of all leaves
	stride  int       // between two records' sums
	finish  finish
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

// Results are the operator's outputs. Each [Forest.Evaluate] uses their memory again.
type Results struct {
	Labels []int64 // nil for a regressor
	Scores []float32

	scratch scratch
	powers  []float32
}

// Evaluate puts in r, which serves one forest, the outputs for records that have so many
// features each. That must be the number that admission inferred.
func (f *Forest) Evaluate(r *Results, values []float32, features int) {
	s := &r.scratch
	if s.keys == nil {
		*s = scratch{keys: make([]uint32, block*len(f.columns)+len(keys{})), sums: make([]float32, block*f.stride)}
	}
	records, width := len(values)/features, f.Width()
	r.Scores = slices.Grow(r.Scores[:0], records*width)[:records*width]
	for start := 0; start < records; start += block {
		count := min(block, records-start)
		f.putKeys(s.keys, values[start*features:(start+count)*features], features)
		clear(s.sums)
		for i := range f.trees { // in the runtime's order, which decides the rounding
			f.addTree(&f.trees[i], s, count)
		}
		for i := range count {
			copy(r.Scores[(start+i)*width:][:width], s.sums[i*f.stride:])
		}
	}
	f.finish.apply(r)
}
