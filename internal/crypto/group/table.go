package group

import (
	"crypto/subtle"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Table holds multiples of one public point, and makes multiplying it several times
// as fast. It takes about 200 KB, and is safe for concurrent use.
type Table struct {
	doublings *Basis // a multiple is the sum of those that the scalar's bits pick
}

var generatorTable = sync.OnceValue(func() *Table { return NewTable(Generator()) })

// NewTable returns the table for p.
func NewTable(p *Point) *Table {
	doublings := make([]Point, 8*ScalarSize)
	doublings[0] = *p
	for i := 1; i < len(doublings); i++ {
		doublings[i].Add(&doublings[i-1], &doublings[i-1])
	}
	return &Table{NewBasis(doublings)}
}

// TableMult sets v to s times the table's point.
func (v *Point) TableMult(s *Scalar, t *Table) *Point {
	var product [1]Point
	AddTableMults(product[:], []Scalar{*s}, t)
	return v.Set(&product[0])
}

// AddTableMults adds factors[i] times the table's point to each dst[i]. It can be
// much faster than TableMult in a loop. The lengths must be equal.
func AddTableMults(dst []Point, factors []Scalar, t *Table) {
	mustMatch(len(factors), len(dst))
	t.doublings.addSubsets(pointers(dst), bitsOf(factors))
}

// AddBaseMults adds factors[i]·G to each dst[i].
func AddBaseMults(dst []Point, factors []Scalar) { AddTableMults(dst, factors, generatorTable()) }

func bitsOf(factors []Scalar) [][]uint64 {
	limbs, bits := scalars.LimbsOf(factors), make([][]uint64, len(factors))
	for i := range bits {
		bits[i] = limbs[i][:]
	}
	return bits
}

// Basis is a list of public points made ready for sums over secret subsets. It
// is safe for concurrent use.
type Basis struct {
	points []Point
	// forBlocks means that it is only for sums with whole factors. Halving those is cheaper than halving its points.
	forBlocks bool

	// Each form is made when it is first needed. Entry 16i + k of sums adds up the points 4i + j for each bit j of k.
	portably, inRows, singly, inWords sync.Once
	sums                              []affine
	lanes                             laneBasis
}

// NewBasis returns the basis for points, which must not change afterwards.
func NewBasis(points []Point) *Basis { return &Basis{points: points} }

func (b *Basis) portable() []affine {
	b.portably.Do(func() {
		sums := make([]Point, (len(b.points)+3)/4*16)
		for i := range b.points {
			row, bit := sums[i/4*16:], 1<<(i%4)
			for k := range bit {
				row[bit+k].Add(&row[k], &b.points[i])
			}
		}
		b.sums = toAffine(pointers(sums))
	})
	return b.sums
}

// SubsetSums returns, for each subset, the sum of the basis points whose bit is 1. Point i has
// bit i%64 of word i/64, and bits past the last point must be 0. The subsets must be equally
// long, but may stop short of the basis. 32 or more at once are fastest.
func SubsetSums(subsets [][]uint64, b *Basis) []Point {
	sums := make([]Point, len(subsets))
	b.addSubsets(pointers(sums), subsets)
	return sums
}

// addSubsets adds the sum of each subset to the point in its place.
func (b *Basis) addSubsets(sums []*Point, subsets [][]uint64) {
	if lanes != nil && len(sums) > 0 {
		lanes.addSubsets(sums, subsets, b)
		return
	}
	for k, bits := range subsets {
		sum := *sums[k].get()
		for i := range min((len(b.points)+3)/4, 16*len(bits)) {
			row := b.portable()[16*i:][:16]
			// The whole row is read, so that the cache shows nothing of the bits.
			subset, entry := int32(bits[i/16]>>(i%16*4)&15), row[0]
			for k := 1; k < len(row); k++ {
				entry.take(&row[k], subtle.ConstantTimeEq(subset, int32(k)))
			}
			sum.addAffine(&entry)
		}
		sums[k].put(sum)
	}
}
