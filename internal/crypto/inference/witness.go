package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// This file works out the circuit on the sampled records: their bits, and the sides of their gates.

// A loader works out the circuit on sampled records. It is for one goroutine at a time.
type loader struct {
	*prover
	assign func(features []int32, wires []int64)
	wires  []int64
	kept   []int64
	loaded []chunk
	// These have an entry for each term.
	integers                       []int64
	sums                           []scalars.Sum
	left, first, right, firstKappa []group.Scalar
}

// A chunk holds some sampled records.
type chunk struct {
	bits []uint64
	// sides has term t of record i at t·run + i. The left side is divided by [scalars.ForLimbs], and the right includes δ^i.
	sides sides
}

// A savedChunk has a chunk's bits, and for each record its kept wires and its paths.
type savedChunk struct {
	bits  []uint64
	wires []int64
	paths []int32
}

// save is load for a chunk that is to be saved.
func (c *loader) save(k int, bits []uint64) {
	s, m := &c.saved[k], c.model
	*s = savedChunk{bits, spareWires.Take(c.run * len(m.kept)), make([]int32, c.run*m.paths)}
	c.load(k, bits, func(i int) { c.finish(s.wires[i*len(m.kept):], s.paths[i*m.paths:]) })
}

var spareWires scalars.Spare[int64]

// finish writes out the kept wires of the record that has been loaded, and its paths.
func (c *loader) finish(kept []int64, paths []int32) {
	wires := c.wires
	c.model.addSums(wires)
	for n, wire := range c.model.kept {
		kept[n] = wires[wire]
	}
	for n, entry := range c.wires[len(c.model.program.Wires):] {
		paths[n] = int32(entry)
	}
}

// reload is load for one who needs only the kept wires and the paths.
func (c *loader) reload(k int, bits []uint64, each func(i int, kept []int64, paths []int32)) {
	m := c.model
	if k >= len(c.saved) {
		paths := make([]int32, m.paths)
		c.kept = slices.Grow(c.kept[:0], len(m.kept))[:len(m.kept)]
		c.load(k, bits, func(i int) { c.finish(c.kept, paths); each(i, c.kept, paths) })
		return
	}
	copy(bits, c.saved[k].bits)
	for i := range c.run {
		each(i, c.saved[k].wires[i*len(m.kept):], c.saved[k].paths[i*m.paths:])
	}
}

func (p *prover) newLoader() *loader {
	return &loader{prover: p, assign: p.model.program.Assigner(), wires: make([]int64, len(p.model.program.Wires)+p.model.paths)}
}

// mostChunkWorkers returns how many workers can load chunks in about 64 MB. Each
// needs a record's wires, a chunk's sides, and the bits of up to 64 chunks.
func (l *layout) mostChunkWorkers() int {
	return 1 + 64<<20/(8*len(l.model.program.Wires)+64*l.gateSides()+8*l.length())
}

func (p *prover) chunkWorkers() parallel.Pool { return p.workers.AtMost(p.mostChunkWorkers()) }

// load sets bits to those of chunk k. If each is not nil, it is
// called while the wires are those of each record.
func (c *loader) load(k int, bits []uint64, each func(i int)) {
	for i := range c.run {
		features := c.set.record(int(c.set.recordAt[c.place(k, i)]))
		for _, run := range c.model.numberRuns {
			clear(c.wires[run[0]:run[1]])
		}
		c.wires[circuit.One] = 1
		for f, limits := range c.schema.Features {
			c.wires[circuit.Feature(f)] = int64(features[f]) - int64(limits.Min)
		}
		c.assign(features, c.wires)
		c.model.writeBits(bits[i:], c.run, c.wires)
		if each != nil {
			each(i)
		}
	}
}

// loadWithSides sets a chunk's bits and sides to those of chunk k.
func (c *loader) loadWithSides(into *chunk, k int, delta []group.Scalar) {
	w, n := c.weights, len(c.model.terms)
	if c.sums == nil {
		c.integers, c.sums = make([]int64, 2*n), make([]scalars.Sum, n)
		c.left, c.first, c.right, c.firstKappa = make([]group.Scalar, n), make([]group.Scalar, n), make([]group.Scalar, n), make([]group.Scalar, n)
		for t, term := range w.terms {
			if term.from < term.ofTrees {
				c.firstKappa[t] = *scalars.Product(&w.kappa[term.from], scalars.ForLimbs())
			}
		}
	}
	c.reload(k, into.bits, func(i int, kept []int64, path []int32) {
		// A tree's gates weigh what their constraint does, and only those on the path are not 0.
		for _, tree := range w.program.Trees {
			for depth, signed := range path[:tree.Depth] {
				sign := signed>>31 | 1
				c.sums[w.termOf[signed*sign]].Add(&w.alpha[tree.FirstConstraint+depth], int64(sign))
			}
			path = path[tree.Depth+1:]
		}
		// Most terms have one gate, so the first gates of all are weighed together.
		clear(c.right)
		for t := range w.terms {
			term := &w.terms[t]
			gates := term.ofTrees - term.from
			c.integers[t] = kept[0]
			if gates > 0 {
				c.integers[n+t] = kept[1]
			}
			if gates > 1 {
				c.sums[t].AddDot(w.kappa[term.from+1:], kept[2:1+gates])
			}
			if gates > 1 || term.ofTrees < term.to {
				c.right[t], c.sums[t] = c.sums[t].Value(), scalars.Sum{}
			}
			kept = kept[1+gates:]
		}
		scalars.SetInts(c.left, c.integers[:n])
		scalars.SetInts(c.first, c.integers[n:])
		scalars.AddTimes(c.right, c.first, c.firstKappa)
		clear(c.first)
		scalars.AddScaled(c.first, &delta[i], c.right)
		// The constraints hold, so the linear parts in term 0 cancel all the other terms.
		c.first[0].Negate(scalars.Product(scalars.Dot(c.left[1:], c.first[1:]), scalars.ForLimbs()))
		for t := range n {
			into.sides.left[t*c.run+i], into.sides.right[t*c.run+i] = c.left[t], c.first[t]
		}
	})
}
