package group

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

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

// VarTimeSum sets v to the sum of the products. Its running time shows them, so
// they must be public.
func (v *Point) VarTimeSum(t *Terms) *Point {
	n := len(t.points)
	switch {
	case lanes != nil && n >= 8:
		return v.put(pippenger(t, min(bestWidth(n, laneCount), lanes.widest), laneCount, lanes.windowSums))
	case n >= 96:
		return v.put(pippenger(t, bestWidth(n, 1), 1, windowSums))
	default: // too few points to fill the buckets
		return v.put(fromLibrary(new(edwards25519.Point).VarTimeMultiScalarMult(pointers(t.scalars), toLibrary(t.points))))
	}
}

// VarTimeMultiScalarMult sets v = Σ scalars[i]·points[i], like VarTimeSum. The
// lengths must be equal.
func (v *Point) VarTimeMultiScalarMult(scalars []Scalar, points []Point) *Point {
	mustMatch(len(scalars), len(points))
	return v.VarTimeSum(&Terms{scalars, pointers(points)})
}

// scratch is the memory of one multiplication. A batch of reports needs megabytes, none of it secret.
type scratch struct {
	digits []int16
	points []affine
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// pippenger cuts the scalars into windows of width bits, and joins the windows'
// sums by doubling. sums takes windows in groups of the given size.
func pippenger(t *Terms, width, together int, sums func([]affine, digits) []extended) extended {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	d := digits{width, windowGroups(width, together) * together, s.digits}
	d.set(t.scalars)
	s.digits, s.points = d.all, setAffine(s.points, t.points)
	total := identity
	for _, sum := range slices.Backward(sums(s.points, d)) {
		for range width {
			total.double()
		}
		total.add(&total, &sum)
	}
	return total
}

// windowSums returns Σ digit·point for each window. It adds every point to the
// bucket of its digit, and then weighs the buckets by running sums.
func windowSums(points []affine, d digits) []extended {
	sums := make([]extended, d.windows)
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
	return sums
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

// set cuts the scalars into digits, in the memory that d has if that is enough.
func (d *digits) set(scalars []Scalar) {
	d.all = slices.Grow(d.all[:0], len(scalars)*d.windows)[:len(scalars)*d.windows]
	width := uint(d.width) & 15
	half, mask := 1<<(width-1), 1<<width-1
	var b [2 * ScalarSize]byte // the last windows may reach past the scalar
	for k := range scalars {
		copy(b[:], scalars[k].Bytes())
		row, carry := d.of(k), 0
		if width == 8 && len(row) == ScalarSize {
			bytewiseDigits((*[ScalarSize]int16)(row), (*[ScalarSize]byte)(b[:]))
			continue
		}
		for w := range row {
			at := uint(w) * width
			digit := int(binary.LittleEndian.Uint32(b[at/8:])>>(at%8))&mask + carry
			carry = (digit + half - 1) >> width
			row[w] = int16(digit - carry<<width)
		}
	}
}

// bytewiseDigits is for the usual width of 8 bits. Adding 127 to every byte makes all the carries at once.
func bytewiseDigits(row *[ScalarSize]int16, b *[ScalarSize]byte) {
	var word, carry uint64
	for at := 0; at < ScalarSize; at += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(b[at:]), 0x7f7f7f7f7f7f7f7f, carry)
		binary.LittleEndian.PutUint64(b[at:], word)
	}
	for w := range row {
		row[w] = int16(b[w]) - 0x7f
	}
}
