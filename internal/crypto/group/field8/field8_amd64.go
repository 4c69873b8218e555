//go:build !purego

package field8

import (
	"unsafe"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// Lanes is the number of field elements in an Element.
const Lanes = 8

// Supported says whether this processor can run the package.
var Supported = cpu.X86.HasAVX2 && limbsAsExpected()

// IFMA says whether the package uses AVX-512 IFMA, which is about three times as
// fast as AVX2. The assembly reads it.
var IFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Element holds limb k of lane i at [k][i], in radix 2^51. Every operation takes
// limbs up to 2^52 − 38 and returns limbs below 2^51 + 2^15, and its result may
// be one of its arguments. It is fastest when aligned to 64 bytes.
type Element [5][Lanes]uint64

// Mask has bit i set for lane i.
type Mask uint8

// limbs looks inside the library's element, which has our radix. Going through
// its encoding would cost more than the arithmetic.
func limbs(e *field.Element) *[5]uint64 {
	return (*[5]uint64)(unsafe.Pointer(e))
}

// limbsAsExpected turns the package off if the library ever changes its layout.
func limbsAsExpected() bool {
	e, _ := new(field.Element).SetBytes([]byte{0: 1, 6: 2 << 3, 12: 3 << 6, 19: 4 << 1, 25: 5 << 4, 31: 0})
	return unsafe.Sizeof(*e) == 40 && *limbs(e) == [5]uint64{1, 2, 3, 4, 5}
}

// SetLane sets lane i to e.
func (v *Element) SetLane(i int, e *field.Element) {
	l := limbs(e)
	v[0][i], v[1][i], v[2][i], v[3][i], v[4][i] = l[0], l[1], l[2], l[3], l[4]
}

// Lane sets e to lane i.
func (v *Element) Lane(i int, e *field.Element) {
	l := limbs(e)
	l[0], l[1], l[2], l[3], l[4] = v[0][i], v[1][i], v[2][i], v[3][i], v[4][i]
}

// Broadcast sets every lane to e.
func (v *Element) Broadcast(e *field.Element) *Element { return v.Choose(0, e, e) }

// Choose sets the lanes in m to a, and the others to b.
func (v *Element) Choose(m Mask, a, b *field.Element) *Element {
	choose(v, limbs(a), limbs(b), m)
	return v
}

// Take sets the lanes in m to those of a, and leaves the others.
func (v *Element) Take(m Mask, a *Element) *Element { take(v, a, m); return v }

// Permute sets each lane i to lane from[i] of a. It works in registers, so the
// cache shows nothing of from.
func (v *Element) Permute(a *Element, from *[Lanes]uint8) *Element { permute(v, a, from); return v }

// LookUp sets each lane i to one of the 16 lanes of low and high, picked by the four
// bits of from[i] that start at shift. Like Permute, it shows nothing of them.
func (v *Element) LookUp(low, high *Element, from *[Lanes]uint64, shift uint) {
	if IFMA {
		lookUp(v, low, high, from, shift)
		return
	}
	var lanes [Lanes]uint8
	var upper Mask
	for i, bits := range from {
		lanes[i] = uint8(bits>>(shift&63)) & 7
		upper |= Mask(bits>>(shift&63)>>3&1) << i
	}
	var ofHigh Element
	ofHigh.Permute(high, &lanes)
	v.Permute(low, &lanes).Take(upper, &ofHigh)
}

// Add sets v = a + b.
func (v *Element) Add(a, b *Element) *Element { add(v, a, b); return v }

// Subtract sets v = a − b.
func (v *Element) Subtract(a, b *Element) *Element { subtract(v, a, b); return v }

// Multiply sets v = a·b.
func (v *Element) Multiply(a, b *Element) *Element { multiply(v, a, b); return v }

// Square sets v = a².
func (v *Element) Square(a *Element) *Element { square(v, a, 1); return v }

// Classify returns the lanes that are 0, and those whose least residue is odd,
// which RFC 9496 calls negative.
func (v *Element) Classify() (zero, negative Mask) { return classify(v) }

// Pow22523 sets v = a^(2^252 − 3), the heart of a square root.
func (v *Element) Pow22523(a *Element) *Element {
	// shift sets v = x^(2^n)·y. Each name is a^(2^k − 1), an exponent of k ones.
	shift := func(v, x *Element, n int, y *Element) {
		var t Element
		square(&t, x, n)
		multiply(v, &t, y)
	}
	var ones, ones5, ones10, ones50 Element
	shift(&ones, a, 1, a)
	shift(&ones, &ones, 2, &ones)
	shift(&ones5, &ones, 1, a)
	shift(&ones10, &ones5, 5, &ones5)
	shift(&ones, &ones10, 10, &ones10)
	shift(&ones, &ones, 20, &ones)
	shift(&ones50, &ones, 10, &ones10)
	shift(&ones, &ones50, 50, &ones50)
	shift(&ones, &ones, 100, &ones)
	shift(&ones, &ones, 50, &ones50)
	shift(v, &ones, 2, a)
	return v
}

// Quad is four Elements, such as the coordinates of eight points.
type Quad struct {
	X, Y, Z, T Element
	_          [4][Lanes]uint64
}

// Scratch is room for the temporaries of adding points.
type Scratch [5]Element

// AddAffine adds to the points in q those whose y − x, y + x and 2dxy are given. It
// needs IFMA, and is faster than the same steps one by one.
func (q *Quad) AddAffine(diff, sum, t2d *Element, s *Scratch) { addAffine(q, diff, sum, t2d, s) }

// Add adds the points in p to those in q, on the curve whose 2d is given. It needs IFMA.
func (q *Quad) Add(p *Quad, twoD *Element, s *Scratch) { addPoints(q, p, twoD, s) }

// Row is one lane of a Quad, padded to three cache lines.
type Row struct {
	X, Y, Z, T field.Element
	_          [4]uint64
}

// Gather sets lane i to rows[i]. Moving whole rows and transposing them is far
// cheaper than the processor's own gather and scatter instructions.
func (q *Quad) Gather(rows *[Lanes]*Row) { gather(q, rows) }

// Scatter sets rows[i] to lane i.
func (q *Quad) Scatter(rows *[Lanes]*Row) { scatter(q, rows) }

// Pick sets rows[i] to lane i of bucket |digits[i]|, and returns the lanes whose digit
// is negative. The caller must see that the buckets reach that far, and keep them alive.
//
//go:noescape
func Pick(rows *[Lanes]*Row, buckets *[Lanes]Row, digits *[Lanes]int16) Mask

// Prefetch asks the cache for the rows, and for as much as a row from e on.
//
//go:noescape
func Prefetch(rows *[Lanes]*Row, e *field.Element)

//go:noescape
func choose(v *Element, a, b *[5]uint64, m Mask)

//go:noescape
func take(v, a *Element, m Mask)

//go:noescape
func permute(v, a *Element, from *[Lanes]uint8)

//go:noescape
func add(v, a, b *Element)

//go:noescape
func subtract(v, a, b *Element)

//go:noescape
func multiply(v, a, b *Element)

// square squares n times, for n of 1 or more.
//
//go:noescape
func square(v, a *Element, n int)

//go:noescape
func classify(a *Element) (zero, negative Mask)

//go:noescape
func gather(q *Quad, rows *[Lanes]*Row)

//go:noescape
func scatter(q *Quad, rows *[Lanes]*Row)

// These three have no twins, and need IFMA.

//go:noescape
func addAffine(q *Quad, diff, sum, t2d *Element, s *Scratch)

//go:noescape
func addPoints(q, p *Quad, twoD *Element, s *Scratch)

//go:noescape
func lookUp(v, low, high *Element, from *[Lanes]uint64, shift uint)
