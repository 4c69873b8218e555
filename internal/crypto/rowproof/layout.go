package rowproof

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Layout places the counts in rows. Every row has the same slots, and a slot
// takes one column for each bit of its bound.
type Layout struct {
	Rows, Columns int
	Slots         []Slot
	Places        []Place // one for each ciphertext
	Format        Format
}

type Slot struct {
	Bound        uint64
	First, Width int // its columns
}

// Place is where a count sits. Rows are numbered from 1: row 0 is the mask.
type Place struct{ Row, Slot int }

// Weight is d_c for the slot's k-th column. The last weight is cut down so that
// the weights add up to the bound exactly.
func (s Slot) Weight(k int) uint64 {
	if k < s.Width-1 {
		return 1 << k
	}
	return s.Bound - 1<<k + 1
}

// class is the ciphertexts that share a bound, in the statement's order.
type class struct {
	bound   uint64
	members []int
}

// NewLayout gives the shortest proof. A row costs a point and a scalar, and a column costs a scalar.
func NewLayout(bounds []uint64) *Layout { return layOut(bounds, 2) }

func layOut(bounds []uint64, rowCost int) *Layout {
	classes := classify(bounds)
	l := &Layout{Rows: bestRows(classes, rowCost), Places: make([]Place, len(bounds))}
	for _, c := range classes {
		for members := range slices.Chunk(c.members, l.Rows) {
			for k, j := range members {
				l.Places[j] = Place{Row: k + 1, Slot: len(l.Slots)}
			}
			l.Slots = append(l.Slots, Slot{c.bound, l.Columns, bits.Len64(c.bound)})
			l.Columns += bits.Len64(c.bound)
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
		return lists.SumOf(classes, func(c class) int { return (len(c.members) + rows - 1) / rows * bits.Len64(c.bound) })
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
	Ciphertexts []byte // A_j, B_j
	Commitments []byte // C_0..C_R
	Mask        []byte // A*, B*
	Q           []byte // q_0..q_R
	Response    []byte // f, or in a halved proof val(f), and then β, ρ
	Halves      []byte // the two points of each halving
	Left        []byte // the scalars that those leave
}

func (l *Layout) reportSize() int {
	response, halves, left := l.Format.steps().tail(l)
	return (len(l.Places)+1)*group.CiphertextSize + (l.Rows+1+halves)*group.PointSize + (l.Rows+1+response+left)*group.ScalarSize
}

func (l *Layout) Split(report []byte) (parts, error) {
	if len(report) != l.reportSize() {
		return parts{}, fmt.Errorf("%w: %d bytes where the statement needs %d", ErrLength, len(report), l.reportSize())
	}
	next := func(n int) (head []byte) {
		head, report = report[:n:n], report[n:]
		return head
	}
	response, halves, left := l.Format.steps().tail(l)
	return parts{
		Ciphertexts: next(len(l.Places) * group.CiphertextSize),
		Commitments: next((l.Rows + 1) * group.PointSize),
		Mask:        next(group.CiphertextSize),
		Q:           next((l.Rows + 1) * group.ScalarSize),
		Response:    next(response * group.ScalarSize),
		Halves:      next(halves * group.PointSize),
		Left:        next(left * group.ScalarSize),
	}, nil
}
