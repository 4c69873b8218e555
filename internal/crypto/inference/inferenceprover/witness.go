package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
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
	s, m := &c.saved[k], c.Model
	*s = savedChunk{bits, spareWires.Take(c.Run * len(m.Kept)), make([]int32, c.Run*m.Paths)}
	c.load(k, bits, func(i int) { c.finish(s.wires[i*len(m.Kept):], s.paths[i*m.Paths:]) })
}

var spareWires scalars.Spare[int64]

// finish writes out the kept wires of the record that has been loaded, and its paths.
func (c *loader) finish(kept []int64, paths []int32) {
	wires := c.wires
	addSums(c.Model, wires)
	for n, wire := range c.Model.Kept {
		kept[n] = wires[wire]
	}
	for n, entry := range c.wires[len(c.Model.Program.Wires):] {
		paths[n] = int32(entry)
	}
}

// reload is load for one who needs only the kept wires and the paths.
func (c *loader) reload(k int, bits []uint64, each func(i int, kept []int64, paths []int32)) {
	m := c.Model
	if k >= len(c.saved) {
		paths := make([]int32, m.Paths)
		c.kept = slices.Grow(c.kept[:0], len(m.Kept))[:len(m.Kept)]
		c.load(k, bits, func(i int) { c.finish(c.kept, paths); each(i, c.kept, paths) })
		return
	}
	copy(bits, c.saved[k].bits)
	for i := range c.Run {
		each(i, c.saved[k].wires[i*len(m.Kept):], c.saved[k].paths[i*m.Paths:])
	}
}

func (p *prover) newLoader() *loader {
	return &loader{prover: p, assign: p.Model.Program.Assigner(), wires: make([]int64, len(p.Model.Program.Wires)+p.Model.Paths)}
}

// mostChunkWorkers returns how many workers can load chunks in about 64 MB. Each
// needs a record's wires, a chunk's sides, and the bits of up to 64 chunks.
func mostChunkWorkers(l *inference.Layout) int {
	return 1 + 64<<20/(8*len(l.Model.Program.Wires)+64*l.GateSides()+8*l.Length())
}

func (p *prover) chunkWorkers() parallel.Pool { return p.workers.AtMost(mostChunkWorkers(p.Layout)) }

// load sets bits to those of chunk k. If each is not nil, it is
// called while the wires are those of each record.
func (c *loader) load(k int, bits []uint64, each func(i int)) {
	for i := range c.Run {
		features := c.set.record(int(c.set.recordAt[c.Place(k, i)]))
		for _, run := range c.Model.NumberRuns {
			clear(c.wires[run[0]:run[1]])
		}
		c.wires[circuit.One] = 1
		for f, limits := range c.Schema.Features {
			c.wires[circuit.Feature(f)] = int64(features[f]) - int64(limits.Min)
		}
		c.assign(features, c.wires)
		writeBits(c.Model, bits[i:], c.Run, c.wires)
		if each != nil {
			each(i)
		}
	}
}

// loadWithSides sets a chunk's bits and sides to those of chunk k.
func (c *loader) loadWithSides(into *chunk, k int, delta []group.Scalar) {
	w, n := c.Weights, len(c.Model.Terms)
	if c.sums == nil {
		c.integers, c.sums = make([]int64, 2*n), make([]scalars.Sum, n)
		c.left, c.first, c.right, c.firstKappa = make([]group.Scalar, n), make([]group.Scalar, n), make([]group.Scalar, n), make([]group.Scalar, n)
		for t, term := range w.Terms {
			if term.From < term.OfTrees {
				c.firstKappa[t] = *scalars.Product(&w.Kappa[term.From], scalars.ForLimbs())
			}
		}
	}
	c.reload(k, into.bits, func(i int, kept []int64, path []int32) {
		// A tree's gates weigh what their constraint does, and only those on the path are not 0.
		for _, tree := range w.Program.Trees {
			for depth, signed := range path[:tree.Depth] {
				sign := signed>>31 | 1
				c.sums[w.TermOf[signed*sign]].Add(&w.Alpha[tree.FirstConstraint+depth], int64(sign))
			}
			path = path[tree.Depth+1:]
		}
		// Most terms have one gate, so the first gates of all are weighed together.
		clear(c.right)
		for t := range w.Terms {
			term := &w.Terms[t]
			gates := term.OfTrees - term.From
			c.integers[t] = kept[0]
			if gates > 0 {
				c.integers[n+t] = kept[1]
			}
			if gates > 1 {
				c.sums[t].AddDot(w.Kappa[term.From+1:], kept[2:1+gates])
			}
			if gates > 1 || term.OfTrees < term.To {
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
			into.sides.left[t*c.Run+i], into.sides.right[t*c.Run+i] = c.left[t], c.first[t]
		}
	})
}
