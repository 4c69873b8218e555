package inference

import (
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
	loaded []chunk
	// These have an entry for each term.
	integers                       []int64
	sums                           []scalars.Sum
	left, first, right, firstKappa []group.Scalar
}

// A chunk holds some sampled records.
type chunk struct {
	bits []uint64
	// sides has term t of record i at t·run + i. The right side includes δ^i.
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
	*s = savedChunk{bits, make([]int64, 0, c.run*len(m.kept)), make([]int32, c.run*m.paths)}
	c.load(k, bits, func(i int) {
		c.finish(s.paths[i*m.paths:])
		for _, wire := range m.kept {
			s.wires = append(s.wires, c.wires[wire])
		}
	})
}

// finish sets the kept wires of the record that has been loaded, and writes out its paths.
func (c *loader) finish(paths []int32) {
	c.model.addSums(c.wires)
	for n, entry := range c.wires[len(c.model.program.Wires):] {
		paths[n] = int32(entry)
	}
}

// reload is load for one who needs only the kept wires and the paths.
func (c *loader) reload(k int, bits []uint64, each func(i int, paths []int32)) {
	m := c.model
	if k >= len(c.saved) {
		paths := make([]int32, m.paths)
		c.load(k, bits, func(i int) { c.finish(paths); each(i, paths) })
		return
	}
	copy(bits, c.saved[k].bits)
	for i := range c.run {
		for n, value := range c.saved[k].wires[i*len(m.kept):][:len(m.kept)] {
			c.wires[m.kept[n]] = value
		}
		each(i, c.saved[k].paths[i*m.paths:])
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
		for _, n := range c.model.numbers {
			c.wires[n.wire] = 0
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
				c.firstKappa[t] = w.kappa[term.from]
			}
		}
	}
	c.reload(k, into.bits, func(i int, path []int32) {
		// A tree's gates weigh what their constraint does, and only those on the path are not 0.
		clear(c.sums)
		for _, tree := range w.program.Trees {
			for depth, signed := range path[:tree.Depth] {
				sign := signed>>31 | 1
				c.sums[w.termOf[signed*sign]].Add(&w.alpha[tree.FirstConstraint+depth], int64(sign))
			}
			path = path[tree.Depth+1:]
		}
		// Most terms have one gate, so the first gates of all are weighed together.
		clear(c.right)
		for t, term := range w.terms {
			c.integers[t] = c.wires[term.left]
			if term.from < term.ofTrees {
				c.integers[n+t] = c.wires[w.sides[term.from]]
			}
			for g := term.from + 1; g < term.ofTrees; g++ {
				c.sums[t].Add(&w.kappa[g], c.wires[w.sides[g]])
			}
			if term.from+1 < term.ofTrees || term.ofTrees < term.to {
				c.right[t] = c.sums[t].Value()
			}
		}
		scalars.SetInts(c.left, c.integers[:n])
		scalars.SetInts(c.first, c.integers[n:])
		scalars.AddTimes(c.right, c.first, c.firstKappa)
		clear(c.first)
		scalars.AddScaled(c.first, &delta[i], c.right)
		// The constraints hold, so the linear parts in term 0 cancel all the other terms.
		c.first[0].Negate(scalars.Dot(c.left[1:], c.first[1:]))
		for t := range n {
			into.sides.left[t*c.run+i], into.sides.right[t*c.run+i] = c.left[t], c.first[t]
		}
	})
}

// number is a wire that has bits, in the form that writeBits needs.
type number struct {
	wire  circuit.Wire
	lower uint8 // the bits below the highest
	// excess is 2^lower less the highest bit's weight, which is added if that bit is set.
	excess int64
	// If leaves is set, the wire holds a leaf's number, and the bits are those of the leaves from excess on.
	leaves bool
}

func numbersOf(p *circuit.Program) (numbers []number) {
	trees, path := p.Trees, len(p.Wires)
	for w := 0; w < len(p.Wires); w++ {
		if len(trees) > 0 && int(trees[0].FirstLeaf) == w {
			tree := trees[0]
			for first := 0; first < tree.Leaves; first += 64 {
				numbers = append(numbers, number{circuit.Wire(path + tree.Depth), uint8(min(tree.Leaves-first, 64) - 1), int64(first), true})
			}
			trees, path, w = trees[1:], path+tree.Depth+1, w+tree.Leaves-1
		} else if d := &p.Wires[w]; d.Most > 0 {
			numbers = append(numbers, number{circuit.Wire(w), uint8(d.Width() - 1), 1<<(d.Width()-1) - topWeight(d), false})
		}
	}
	return numbers
}

// writeBits writes a record's numbers as bits, in a vector whose words are step apart.
func (m *Model) writeBits(words []uint64, step int, wires []int64) {
	var word uint64
	var at, filled uint
	for _, n := range m.numbers {
		value, width := wires[n.wire], uint(n.lower&63)+1
		bits := uint64(value+n.excess&-(value>>(n.lower&63))) & (1<<(width&63) - 1)
		if n.leaves {
			from := uint64(value - n.excess)
			bits = (from>>6 - 1) >> 63 << (from & 63)
		}
		word |= bits << (filled & 63)
		filled += width
		if filled >= 64 {
			filled -= 64
			words[at], word = word, bits>>(width-filled)
			at += uint(step)
		}
	}
	if filled > 0 {
		words[at] = word
	}
}
