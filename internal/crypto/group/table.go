package group

import (
	"crypto/subtle"
	"sync"
)

// Table holds multiples of one public point, and makes multiplying it about
// three times as fast. It takes 60 KB, costs about four plain multiplications
// to build, and is safe for concurrent use.
type Table struct {
	multiples []affine // entry 8i + k is (k + 1)·16^i times the point
}

var generatorTable = sync.OnceValue(func() *Table { return NewTable(Generator()) })

// NewTable returns the table for p.
func NewTable(p *Point) *Table {
	multiples := make([]Point, scalarDigits*8)
	base := *p
	for i := 0; i < len(multiples); i += 8 {
		multiples[i] = base
		for k := 1; k < 8; k++ {
			multiples[i+k].Add(&multiples[i+k-1], &base)
		}
		base.Add(&multiples[i+7], &multiples[i+7])
	}
	return &Table{toAffine(pointers(multiples))}
}

// A table's rows are for digits of four bits. A count needs one more for its last carry.
const digitWidth, scalarDigits, countDigits = 4, 64, 17

// TableMult sets v to s times the table's point.
func (v *Point) TableMult(s *Scalar, t *Table) *Point {
	return v.put(t.addMult(identity, signedDigits([]Scalar{*s}, digitWidth, scalarDigits).all))
}

// AddTableMults adds scalars[i] times the table's point to each dst[i]. It can be
// much faster than TableMult in a loop. The lengths must be equal.
func AddTableMults(dst []Point, scalars []Scalar, t *Table) {
	mustMatch(len(scalars), len(dst))
	t.addMults(pointers(dst), signedDigits(scalars, digitWidth, scalarDigits))
}

func (t *Table) addMults(dst []*Point, d digits) {
	if lanes != nil && len(dst) >= fewestForLanes {
		lanes.addTableMults(dst, d, t)
		return
	}
	for k, p := range dst {
		p.put(t.addMult(*p.get(), d.of(k)))
	}
}

// addMult adds to sum the table's point times the integer with these digits.
func (t *Table) addMult(sum extended, digits []int16) extended {
	for i, digit := range digits {
		entry := lookUp(t.multiples[8*i:][:8], int32(digit))
		sum.addAffine(&entry)
	}
	return sum
}

// lookUp returns digit times row[0]. It reads the whole row, so that the cache
// shows nothing of the digit.
func lookUp(row []affine, digit int32) affine {
	sign := digit >> 31
	size := (digit ^ sign) - sign
	entry := affine{sum: *feOne, diff: *feOne}
	for k := range row {
		entry.take(&row[k], subtle.ConstantTimeEq(size, int32(k+1)))
	}
	var minus affine
	minus.negate(&entry)
	entry.take(&minus, int(sign&1))
	return entry
}

// Basis is a list of public points made ready for sums over secret subsets. It
// is safe for concurrent use.
type Basis struct {
	size int
	sums []affine // entry 16i + k adds up the points 4i + j for each bit j of k
}

// NewBasis returns the basis for points.
func NewBasis(points []Point) *Basis {
	sums := make([]Point, (len(points)+3)/4*16)
	for i := range points {
		row, bit := sums[i/4*16:], 1<<(i%4)
		for k := range bit {
			row[bit+k].Add(&row[k], &points[i])
		}
	}
	return &Basis{len(points), toAffine(pointers(sums))}
}

// SubsetSum sets v to the sum of the basis points whose bit is 1. Point i has
// bit i%64 of bits[i/64], and bits past the last point must be 0.
func (v *Point) SubsetSum(bits []uint64, b *Basis) *Point {
	mustMatch(len(bits), (b.size+63)/64)
	return v.put(b.sum(bits))
}

// SubsetSums returns the sum of each subset, and can be much faster than SubsetSum
// in a loop. The subsets must be equally long, but may stop short of the basis.
func SubsetSums(subsets [][]uint64, b *Basis) []Point {
	if lanes != nil && len(subsets) > 1 {
		return lanes.subsetSums(subsets, b)
	}
	sums := make([]Point, len(subsets))
	for k, bits := range subsets {
		sums[k].put(b.sum(bits))
	}
	return sums
}

// rows returns how many of the basis's rows of 16 sums these bits reach.
func (b *Basis) rows(bits []uint64) int { return min(len(b.sums)/16, 16*len(bits)) }

func (b *Basis) sum(bits []uint64) extended {
	sum := identity
	for i := range b.rows(bits) {
		subset := int32(bits[i/16] >> (i % 16 * 4) & 15)
		row := b.sums[16*i:][:16]
		entry := row[0]
		for k := 1; k < len(row); k++ {
			entry.take(&row[k], subtle.ConstantTimeEq(subset, int32(k)))
		}
		sum.addAffine(&entry)
	}
	return sum
}
