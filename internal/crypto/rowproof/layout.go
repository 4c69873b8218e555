package rowproof

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving"
)

// layout places the counts in rows. Every row has the same slots, and a slot
// takes one column for each bit of its bound.
type layout struct {
	rows, columns int
	slots         []slot
	places        []place // one for each ciphertext
	halved        bool
}

type slot struct {
	bound        uint64
	first, width int // its columns
}

// place is where a count sits. Rows are numbered from 1: row 0 is the mask.
type place struct{ row, slot int }

// weight is d_c for the slot's k-th column. The last weight is cut down so that
// the weights add up to the bound exactly.
func (s slot) weight(k int) uint64 {
	if k < s.width-1 {
		return 1 << k
	}
	return s.bound - 1<<k + 1
}

// digits returns the bits of a count within the bound, in constant time.
func (s slot) digits(count uint64) uint64 {
	last := s.width - 1
	top := count >> last
	return (count - -top&s.weight(last)) | top<<last
}

// class is the ciphertexts that share a bound, in the statement's order.
type class struct {
	bound   uint64
	members []int
}

// newLayout gives the shortest proof. A row costs a point and a scalar, and a column costs a scalar.
func newLayout(bounds []uint64) *layout { return layOut(bounds, 2) }

// newHalvedLayout takes more columns, since they cost only the prover's time. Those that fill it up are in no slot.
func newHalvedLayout(bounds []uint64) *layout {
	l := layOut(bounds, 8)
	rounds, left := halving.Shape(l.columns)
	l.columns, l.halved = left<<rounds, true
	return l
}

func layOut(bounds []uint64, rowCost int) *layout {
	classes := classify(bounds)
	l := &layout{rows: bestRows(classes, rowCost), places: make([]place, len(bounds))}
	for _, c := range classes {
		for members := range slices.Chunk(c.members, l.rows) {
			for k, j := range members {
				l.places[j] = place{row: k + 1, slot: len(l.slots)}
			}
			l.slots = append(l.slots, slot{c.bound, l.columns, bits.Len64(c.bound)})
			l.columns += bits.Len64(c.bound)
		}
	}
	return l
}

// classify groups equal bounds, smallest first.
func classify(bounds []uint64) []class {
	var classes []class
	index := map[uint64]int{}
	for j := 0; j < len(bounds); {
		bound := bounds[j]
		k, seen := index[bound]
		if !seen {
			k, index[bound] = len(classes), len(classes)
			classes = append(classes, class{bound: bound})
		}
		end := j
		for end < len(bounds) && bounds[end] == bound { // most come in long runs
			end++
		}
		for classes[k].members = slices.Grow(classes[k].members, end-j); j < end; j++ {
			classes[k].members = append(classes[k].members, j)
		}
	}
	slices.SortFunc(classes, func(a, b class) int { return cmp.Compare(a.bound, b.bound) })
	return classes
}

// bestRows returns the least number of rows with the lowest cost, if a column costs 1.
func bestRows(classes []class, rowCost int) int {
	columns := func(rows int) (n int) {
		for _, c := range classes {
			n += (len(c.members) + rows - 1) / rows * bits.Len64(c.bound)
		}
		return n
	}
	fewestColumns := columns(MaxCiphertexts)
	best, bestCost := 0, math.MaxInt
	for rows := 1; rowCost*rows+fewestColumns < bestCost; rows++ {
		if cost := rowCost*rows + columns(rows); cost < bestCost {
			best, bestCost = rows, cost
		}
	}
	return best
}

// parts are the pieces of a report, in order.
type parts struct {
	ciphertexts []byte // A_j, B_j
	commitments []byte // C_0..C_R
	mask        []byte // A*, B*
	q           []byte // q_0..q_R
	response    []byte // f, or in a halved proof val(f), and then β, ρ
	halves      []byte // the two points of each halving
	left        []byte // the scalars that those leave
}

// tail returns how many values are in each of the last three parts.
func (l *layout) tail() (response, halves, left int) {
	if !l.halved {
		return l.columns + 2, 0, 0
	}
	rounds, left := halving.Shape(l.columns)
	return 3, 2 * rounds, left
}

func (l *layout) reportSize() int {
	response, halves, left := l.tail()
	return (len(l.places)+1)*group.CiphertextSize + (l.rows+1+halves)*group.PointSize + (l.rows+1+response+left)*group.ScalarSize
}

func (l *layout) split(report []byte) (parts, error) {
	if len(report) != l.reportSize() {
		return parts{}, fmt.Errorf("%w: %d bytes where the statement needs %d", ErrLength, len(report), l.reportSize())
	}
	next := func(n int) (head []byte) {
		head, report = report[:n:n], report[n:]
		return head
	}
	response, halves, left := l.tail()
	return parts{
		ciphertexts: next(len(l.places) * group.CiphertextSize),
		commitments: next((l.rows + 1) * group.PointSize),
		mask:        next(group.CiphertextSize),
		q:           next((l.rows + 1) * group.ScalarSize),
		response:    next(response * group.ScalarSize),
		halves:      next(halves * group.PointSize),
		left:        next(left * group.ScalarSize),
	}, nil
}
