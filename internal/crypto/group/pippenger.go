package group

import (
	"encoding/binary"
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

// MostTerms are multiplied at once, in about 8 MB. More would hardly be quicker for each.
const MostTerms = 1 << 15

// VarTimeSum sets v to the sum of the products. Its running time shows them, so
// they must be public.
func (v *Point) VarTimeSum(t *Terms) *Point {
	n := len(t.points)
	switch {
	case n > MostTerms:
		first := new(Point).VarTimeSum(&Terms{t.scalars[:n/2], t.points[:n/2]})
		return v.Add(first, v.VarTimeSum(&Terms{t.scalars[n/2:], t.points[n/2:]}))
	case lanes != nil && n >= 8:
		return v.put(lanes.sum(t, bestWidth(n, laneCount)))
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

// roomFor returns n entries of any value, in the memory of v if that is enough. Memory that must grow does so by at least a quarter, and so seldom does.
func roomFor[T any](v []T, n int) []T {
	if n > cap(v) {
		return make([]T, n, max(n, cap(v)+cap(v)/4))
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

// set cuts the factors into digits, in the memory that d has if that is enough. Adding 2^(width−1) − 1 to every window makes all the carries at once.
func (d *digits) set(factors []Scalar) {
	const together = 4 // the last of a factor may run into the room of the next
	d.all = roomFor(d.all, len(factors)*d.windows+together)[:len(factors)*d.windows]
	const ones = 1 | 1<<16 | 1<<32 | 1<<48
	width, bias := uint(d.width)&15, uint64(1)<<(d.width-1)-1
	var biases [7]uint64 // with room for any windows
	for at := uint(0); at < width*uint(d.windows); at += width {
		biases[at/64] |= bias << (at % 64)
		biases[at/64+1] |= bias >> (64 - at%64)
	}
	two, one, unbias := uint64(1)<<(2*width)-1, (uint64(1)<<width-1)*(1|1<<32), (1<<15-bias)*ones
	var limbs [64]scalars.Limbs
	var raised [8 * len(biases)]byte
	for k := range factors {
		if k%len(limbs) == 0 {
			scalars.SetLimbs(limbs[:], factors[k:])
		}
		var word, carry uint64
		for i, limb := range &limbs[k%len(limbs)] {
			word, carry = bits.Add64(limb, biases[i], carry)
			binary.LittleEndian.PutUint64(raised[8*i:], word)
		}
		binary.LittleEndian.PutUint64(raised[32:], biases[4]+carry)
		binary.LittleEndian.PutUint64(raised[40:], biases[5])
		for window := 0; window < d.windows; window += together {
			row, at := d.all[k*d.windows+window:][:together], uint(window)*width
			x := binary.LittleEndian.Uint64(raised[at/8:]) >> (at % 8)
			x = x&two | x>>(2*width)&two<<32
			x = ((x&one | x>>width&one<<16) + unbias) ^ ones<<15
			row[0], row[1], row[2], row[3] = int16(x), int16(x>>16), int16(x>>32), int16(x>>48)
		}
	}
}
