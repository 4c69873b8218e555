package group

import (
	"math/bits"
	"slices"

	"filippo.io/edwards25519"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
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

// Len returns the number of products.
func (t *Terms) Len() int { return len(t.points) }

// Reset drops the products, and keeps their memory.
func (t *Terms) Reset() {
	clear(t.points) // so that the points can be collected
	t.scalars, t.points = t.scalars[:0], t.points[:0]
}

// Add adds the product s·p. It copies s, but p must not change before the sum.
func (t *Terms) Add(s *Scalar, p *Point) {
	t.scalars, t.points = append(t.scalars, *s), append(t.points, p)
}

// AddAll adds x·factors[i]·points[i] for each of the points, which must not change before the sum.
func (t *Terms) AddAll(x *Scalar, factors []Scalar, points []Point) {
	first := len(t.scalars)
	t.scalars = append(t.scalars, make([]Scalar, len(points))...)
	scalars.AddScaled(t.scalars[first:], x, factors[:len(points)])
	for i := range points {
		t.points = append(t.points, &points[i])
	}
}

// VarTimeSum sets v to the sum of the products. Its running time shows them, so
// they must be public.
func (v *Point) VarTimeSum(t *Terms) *Point {
	n := len(t.points)
	switch {
	case lanes != nil && n >= 8:
		return v.put(lanes.sum(t, lanes.bestWidth(n)))
	case n >= 96:
		return v.put(pippenger(t, bestWidth(n, 1)))
	default: // too few points to fill the buckets
		return v.put(fromLibrary(new(edwards25519.Point).VarTimeMultiScalarMult(pointers(t.scalars), toLibrary(t.points))))
	}
}

// VarTimeMultiScalarMult sets v = Σ factors[i]·points[i], like VarTimeSum. The
// lengths must be equal.
func (v *Point) VarTimeMultiScalarMult(factors []Scalar, points []Point) *Point {
	mustMatch(len(factors), len(points))
	return v.VarTimeSum(&Terms{factors, pointers(points)})
}

// roomFor returns n entries of any value, in the memory of v if that is enough. Memory that must grow at least doubles, and so seldom does.
func roomFor[T any](v []T, n int) []T {
	if n > cap(v) {
		return make([]T, n, max(n, 2*cap(v)))
	}
	return v[:n]
}

// pippenger cuts the scalars into windows of width bits.
func pippenger(t *Terms, width int) extended {
	return sumWindows(t.points, signedDigits(t.scalars, width, windowGroups(width, 1)))
}

// join returns Σ 2^(width·i)·sums[i].
func join(sums []extended, width int) extended {
	total := identity
	for _, sum := range slices.Backward(sums) {
		for range width {
			total.double()
		}
		total.add(&total, &sum)
	}
	return total
}

// sumWindows returns Σ scalar·point. In each window it adds every point to the
// bucket of its digit, and then weighs the buckets by running sums.
func sumWindows(terms []*Point, d digits) extended {
	points, sums := toAffine(terms), make([]extended, d.windows)
	buckets := make([]extended, 1<<(d.width-1))
	for w := range sums {
		for b := range buckets {
			buckets[b] = identity
		}
		for k := range points {
			if digit := d.of(k)[w]; digit > 0 {
				buckets[digit-1].addAffine(&points[k])
			} else if digit < 0 {
				var minus affine
				minus.negate(&points[k])
				buckets[-digit-1].addAffine(&minus)
			}
		}
		running := identity
		sums[w] = identity
		for b := len(buckets) - 1; b >= 0; b-- {
			running.add(&running, &buckets[b])
			sums[w].add(&sums[w], &running)
		}
	}
	return join(sums, d.width)
}

const minWidth, maxWidth = 4, 12

// bestWidth returns the width that needs the fewest field multiplications.
func bestWidth(points, together int) int {
	cost := func(width int) int { return windowGroups(width, together) * (7*points + 9<<width) }
	best := minWidth
	for width := minWidth; width <= maxWidth; width++ {
		if cost(width) < cost(best) {
			best = width
		}
	}
	return best
}

func windowGroups(width, together int) int {
	return (scalarBits + width*together - 1) / (width * together)
}

// digits holds each scalar's digits, lowest first, from −2^(width−1) + 1 to
// 2^(width−1).
type digits struct {
	width, windows int
	all            []int16
}

func (d *digits) of(scalar int) []int16 {
	return d.all[scalar*d.windows:][:d.windows]
}

// signedDigits runs in constant time.
func signedDigits(scalars []Scalar, width, windows int) digits {
	d := digits{width: width, windows: windows}
	d.set(scalars)
	return d
}

// set cuts the factors into digits, in the memory that d has if that is enough.
func (d *digits) set(factors []Scalar) {
	d.all = roomFor(d.all, len(factors)*d.windows)
	var limbs [64]scalars.Limbs
	for k := range factors {
		if k%len(limbs) == 0 {
			scalars.SetLimbs(limbs[:], factors[k:])
		}
		if row := d.of(k); d.width == 8 && len(row) == ScalarSize {
			bytewiseDigits((*[ScalarSize]int16)(row), &limbs[k%len(limbs)])
		} else {
			cutDigits(row, uint(d.width)&15, limbs[k%len(limbs)])
		}
	}
}

func cutDigits(row []int16, width uint, rest scalars.Limbs) {
	half, mask, carry := 1<<(width-1), 1<<width-1, 0
	l0, l1, l2, l3, back := rest[0], rest[1], rest[2], rest[3], (64-width)&63
	for w := range row {
		digit := int(l0)&mask + carry
		carry = (digit + half - 1) >> width
		row[w] = int16(digit - carry<<width)
		l0, l1, l2, l3 = l0>>width|l1<<back, l1>>width|l2<<back, l2>>width|l3<<back, l3>>width
	}
}

// bytewiseDigits is for the usual width of 8 bits. Adding 127 to every byte makes all the carries at once.
func bytewiseDigits(row *[ScalarSize]int16, limbs *scalars.Limbs) {
	var word, carry uint64
	for k, limb := range limbs {
		word, carry = bits.Add64(limb, 0x7f7f7f7f7f7f7f7f, carry)
		eight := (*[8]int16)(row[8*k:])
		eight[0], eight[1], eight[2], eight[3] = lessBias(word), lessBias(word>>8), lessBias(word>>16), lessBias(word>>24)
		eight[4], eight[5], eight[6], eight[7] = lessBias(word>>32), lessBias(word>>40), lessBias(word>>48), lessBias(word>>56)
	}
}

func lessBias(word uint64) int16 { return int16(uint8(word)) - 0x7f }
