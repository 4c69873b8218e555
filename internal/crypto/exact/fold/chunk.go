package fold

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
)

// chunk is a worker's copy of one chunk, with a column of run values for each
// wire, form and row set. Chunks are computed afresh in each of the prover's
// passes, so that memory does not grow with the records.
type chunk struct {
	*layout
	assign func(record int, wires []int64)

	index                 int
	wires, forms, members [][]int64
	record                []int64
}

func newChunk(l *layout, a Assigner) *chunk {
	wires := l.Circuit.Wires()
	return &chunk{layout: l, assign: a(), wires: columns(wires, l.run), record: make([]int64, wires)}
}

func columns(n, length int) [][]int64 {
	stride := length + 8 // a power of two would put a record's values in one cache set
	all, out := make([]int64, n*stride), make([][]int64, n)
	for i := range out {
		out[i] = all[i*stride:][:length]
	}
	return out
}

// load sets the wires to those of chunk k.
func (c *chunk) load(k int) {
	c.index = k
	for i := range c.run {
		clear(c.record)
		if i < c.filled(k) {
			c.record[circuit.One] = 1
			c.assign(k*c.run+i, c.record)
		}
		for w, v := range c.record {
			c.wires[w][i] = v
		}
	}
}

// evaluateForms sets the forms from the wires. A sum may wrap on the way.
func (c *chunk) evaluateForms() {
	if c.forms == nil {
		c.forms = columns(len(c.Circuit.Forms), c.run)
	}
	for n, form := range c.Circuit.Forms {
		clear(c.forms[n])
		for _, term := range form {
			addScaled(c.forms[n], term.Coefficient, c.wires[term.Wire])
		}
	}
}

// findMembers marks the records that are in each row set.
func (c *chunk) findMembers() {
	if c.members == nil {
		c.members = columns(len(c.rowSets), c.run)
	}
	for a, rows := range c.rowSets {
		clear(c.members[a])
		for _, row := range rows {
			addScaled(c.members[a], 1, c.wires[c.Circuit.Rows[row]])
		}
	}
}

func addScaled(dst []int64, k int64, v []int64) {
	v = v[:len(dst)]
	for i := range dst {
		dst[i] += k * v[i]
	}
}

// bits returns the slots of all the numbers' bits, 64 entries to a word.
func (c *chunk) bits() []uint64 {
	words := c.run / 64
	packed, slot := make([]uint64, c.Circuit.Bits*words), 0
	for n, width := range c.Circuit.Widths {
		pack(packed[slot*words:], c.wires[1+c.Circuit.Enrolled+n], width)
		slot += width
	}
	return packed
}

// pack writes bit 0 of every value, then bit 1, and so on.
func pack(dst []uint64, values []int64, width int) {
	words := len(values) / 64
	for word := range words {
		var square [64]uint64
		if width == 1 { // most numbers, and not worth a transposition
			for i, v := range values[64*word:][:64] {
				square[0] |= uint64(v&1) << (i & 63)
			}
		} else {
			for i, v := range values[64*word:][:64] {
				square[i] = uint64(v)
			}
			pedersen.Transpose(&square)
		}
		for bit := range width {
			dst[bit*words+word] = square[bit]
		}
	}
}

// cells returns how many records each row set has with each outcome.
func (c *chunk) cells() []int64 {
	packed := func(values []int64) []uint64 {
		words := make([]uint64, c.run/64)
		pack(words, values, 1)
		return words
	}
	var outcomes [][]uint64
	for _, wire := range c.Circuit.Outcomes {
		outcomes = append(outcomes, packed(c.wires[wire]))
	}
	var cells []int64
	for _, members := range c.members {
		set := packed(members)
		for _, outcome := range outcomes {
			both := 0
			for word := range set {
				both += bits.OnesCount64(set[word] & outcome[word])
			}
			cells = append(cells, int64(both))
		}
	}
	return cells
}
