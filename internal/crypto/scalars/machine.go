package scalars

import (
	"slices"
	"unsafe"
)

// MachineLanes is how many inputs a [Machine] takes at once.
const MachineLanes = 8

// A cell holds x·2^260 for eight scalars x, in limbs of 52 bits, and not fully reduced.
type cell [5][MachineLanes]uint64

const cellSize = uint64(unsafe.Sizeof(cell{}))

// A Machine runs one list of steps on eight sets of public scalars. It checks no bounds:
// the steps must name only cells that it has.
type Machine struct{ cells []cell }

// Reserve gives it so many cells, which hold anything.
func (m *Machine) Reserve(cells int) { m.cells = slices.Grow(m.cells[:0], cells)[:cells] }

var (
	sixteen   = powerOfTwo(4)
	sixteenth = *new(Scalar).Invert(&sixteen)
)

// Set puts a vector in one lane of the cells from first on.
func (m *Machine) Set(first, lane int, v []Scalar) {
	scaled := spare.Take(len(v))
	defer spare.Give(scaled)
	AddScaled(scaled, &sixteen, v)
	for i := range scaled {
		const mask = 1<<52 - 1
		c, v := &m.cells[first+i], inside(&scaled[i])
		c[0][lane], c[1][lane], c[2][lane], c[3][lane], c[4][lane] = v[0]&mask, (v[0]>>52|v[1]<<12)&mask, (v[1]>>40|v[2]<<24)&mask, (v[2]>>28|v[3]<<36)&mask, v[3]>>16
	}
}

// Get returns one lane of a cell.
func (m *Machine) Get(at, lane int) *Scalar {
	c := &m.cells[at]
	sum := Sum{c[0][lane] | c[1][lane]<<52, c[1][lane]>>12 | c[2][lane]<<40, c[2][lane]>>24 | c[3][lane]<<28, c[3][lane]>>36 | c[4][lane]<<16}
	return Product(&sixteenth, new(sum.Value()))
}

// Sums are steps that each set a cell to an integer combination of others, and Dots to a sum of products of pairs.
type (
	Sums []uint64
	Dots []uint64
)

// RunSums takes the steps.
func (m *Machine) RunSums(s Sums) {
	if len(s) > 0 {
		runSums(&m.cells[0], s)
	}
}

// RunDots takes the steps.
func (m *Machine) RunDots(d Dots) {
	if len(d) > 0 {
		runDots(&m.cells[0], d)
	}
}

// A Multiple is a cell times a coefficient, whose size is at most MaxMultiple.
type Multiple struct {
	Cell int
	By   int64
}

// MaxMultiple is the most that the multiplier takes.
const MaxMultiple = 1<<52 - 1

// Add adds the steps for one sum. Only its first term may name the cell that it sets.
func (s *Sums) Add(to int, terms []Multiple) {
	// A step has room for so many terms, and so large in all. It is its cell, the numbers of negative and of other terms, and those.
	const mostTerms, mostInAll = 255, 1 << 56
	for carried := uint64(0); carried == 0 || len(terms) > 0; carried = 1 {
		n := 0
		for total := int64(0); n < min(len(terms), mostTerms) && total < mostInAll; n++ {
			total += max(terms[n].By, -terms[n].By)
		}
		at := len(*s)
		*s = slices.Grow(*s, 2*n+4)[:at+2*(n+1+int(carried))]
		step, negative := (*s)[at:], 0
		other := len(step) / 2
		for _, term := range terms[:n] {
			if term.By < 0 {
				negative++
				step[2*negative], step[2*negative+1] = uint64(term.Cell)*cellSize, uint64(-term.By)
			} else {
				other--
				step[2*other], step[2*other+1] = uint64(term.Cell)*cellSize, uint64(term.By)
			}
		}
		if carried == 1 {
			step[2*other-2], step[2*other-1] = uint64(to)*cellSize, 1
		}
		step[0], step[1] = uint64(to)*cellSize, uint64(negative)|(uint64(n-negative)+carried)<<32
		terms = terms[n:]
	}
}

// Add adds the steps for one sum of products, of which there must be some. The cell one must hold 1.
// Only the first product may name the cell that it sets.
func (d *Dots) Add(to, one int, pairs ...[2]int) {
	const most = 63
	for n := 0; n < len(pairs); n += most {
		some := pairs[n:min(n+most, len(pairs))]
		*d = append(*d, uint64(to)*cellSize, uint64(len(some)+min(n, 1)))
		if n > 0 {
			*d = append(*d, uint64(to)*cellSize, uint64(one)*cellSize)
		}
		for _, pair := range some {
			*d = append(*d, uint64(pair[0])*cellSize, uint64(pair[1])*cellSize)
		}
	}
}
