package group

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
)

// scalarBits covers a reduced scalar and the carry out of its last signed digit.
const scalarBits = 254

// Terms collects products for one large multiplication. The zero value is empty.
type Terms struct {
	scalars []Scalar
	points  []*Point
}

// Grow makes room for n more products.
func (t *Terms) Grow(n int) {
	t.scalars, t.points = slices.Grow(t.scalars, n), slices.Grow(t.points, n)
}

// Add adds the product s·p. It copies s, but p must not change before the sum.
func (t *Terms) Add(s *Scalar, p *Point) {
	t.scalars, t.points = append(t.scalars, *s), append(t.points, p)
}

// VarTimeSum sets v to the sum of the products. Its running time shows them, so
// they must be public.
func (v *Point) VarTimeSum(t *Terms) *Point {
	const fewestForBuckets = 96
	if len(t.points) < fewestForBuckets {
		return v.put(fromLibrary(new(edwards25519.Point).VarTimeMultiScalarMult(pointers(t.scalars), toLibrary(t.points))))
	}
	return v.put(pippenger(t.scalars, toAffine(t.points)))
}

// VarTimeMultiScalarMult sets v = Σ scalars[i]·points[i], like VarTimeSum. The
// lengths must be equal.
func (v *Point) VarTimeMultiScalarMult(scalars []Scalar, points []Point) *Point {
	mustMatch(len(scalars), len(points))
	return v.VarTimeSum(&Terms{scalars, pointers(points)})
}

// pippenger cuts the scalars into windows. For each window it adds every point
// to the bucket of its digit, and then weighs the buckets by running sums.
func pippenger(scalars []Scalar, points []affine) extended {
	width := windowWidth(len(points), 1)
	windows := (scalarBits + width - 1) / width
	digits := signedDigits(scalars, width, windows)
	buckets := make([]extended, 1<<(width-1))
	sum := identity
	for w := windows - 1; w >= 0; w-- {
		for b := range buckets {
			buckets[b] = identity
		}
		for i := range points {
			if digit := int(digits[i*windows+w]); digit > 0 {
				buckets[digit-1].addAffine(&points[i])
			} else if digit < 0 {
				var minus affine
				minus.negate(&points[i])
				buckets[-digit-1].addAffine(&minus)
			}
		}
		for range width {
			sum.double()
		}
		running := identity
		for b := len(buckets) - 1; b >= 0; b-- {
			running.add(&running, &buckets[b])
			sum.add(&sum, &running)
		}
	}
	return sum
}

// windowWidth returns the width that needs the fewest field multiplications for
// n points, when windows are handled together in groups of the given size.
func windowWidth(n, together int) int {
	cost := func(width int) int {
		groups := (scalarBits + width*together - 1) / (width * together)
		return groups * (7*n + 9<<width)
	}
	best := 4
	for width := 5; width <= 12; width++ {
		if cost(width) < cost(best) {
			best = width
		}
	}
	return best
}

// signedDigits writes each scalar as that many digits, lowest first, from
// −2^(width−1) + 1 to 2^(width−1).
func signedDigits(scalars []Scalar, width, windows int) []int16 {
	digits := make([]int16, len(scalars)*windows)
	half, mask := 1<<(width-1), 1<<width-1
	var b [2 * ScalarSize]byte
	for i := range scalars {
		copy(b[:], scalars[i].Bytes())
		row, carry := digits[i*windows:][:windows], 0
		for w := range row {
			at := uint(w * width)
			digit := int(binary.LittleEndian.Uint32(b[at/8:])>>(at%8))&mask + carry
			carry = (digit + half - 1) >> width
			row[w] = int16(digit - carry<<width)
		}
	}
	return digits
}
