// Package group is ristretto255 (RFC 9496) and exponential ElGamal on it.
//
// Methods follow math/big: the receiver takes the result and is returned, and
// it may also be an argument. The zero Scalar is 0, the zero Point is the
// identity, and the zero Ciphertext encrypts 0, so sums need no set-up.
//
// Everything runs in time independent of scalars and counts, except decoding
// and the functions named VarTime, which are for public values only.
//
// The build tag purego leaves the assembly out of this and the other packages
// of arithmetic. It is off because checking a report in a batch then took 7.3 ms
// on one busy core, against 0.98 ms with IFMA. Set it to test the code that other
// processors run, as make test does; that gain was not measured. See
// journal/2027-01-04-protocol-review.md.
package group

import (
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Point is an element of ristretto255. The zero value is the identity.
type Point struct {
	_     [0]func() // an element has many coordinates, so == must not compile
	e     extended
	isSet bool
}

// Generator returns G, the standard generator.
func Generator() *Point {
	return &Point{e: generator, isSet: true}
}

func (v *Point) get() *extended {
	if !v.isSet {
		return &identity
	}
	return &v.e
}

func (v *Point) put(e extended) *Point {
	v.e, v.isSet = e, true
	return v
}

// Set sets v = p.
func (v *Point) Set(p *Point) *Point {
	*v = *p
	return v
}

// Add sets v = p + q.
func (v *Point) Add(p, q *Point) *Point {
	v.e.add(p.get(), q.get())
	v.isSet = true
	return v
}

// Sub sets v = p − q.
func (v *Point) Sub(p, q *Point) *Point {
	var minus Point
	return v.Add(p, minus.Neg(q))
}

// Neg sets v = −p.
func (v *Point) Neg(p *Point) *Point {
	v.e.negate(p.get())
	v.isSet = true
	return v
}

// Equal reports whether v and q are the same element. Four curve points stand
// for each element, so comparing coordinates would be wrong.
func (v *Point) Equal(q *Point) bool {
	a, b := v.get(), q.get()
	var l, r field.Element
	same := l.Multiply(&a.x, &b.y).Equal(r.Multiply(&a.y, &b.x))
	turned := l.Multiply(&a.y, &b.y).Equal(r.Multiply(&a.x, &b.x))
	return same|turned == 1
}

// IsIdentity reports whether v is the identity element.
func (v *Point) IsIdentity() bool {
	return v.Equal(&Point{})
}

// ScalarMult sets v = s·p.
func (v *Point) ScalarMult(s *Scalar, p *Point) *Point {
	if inLanes(1) {
		return v.MultiScalarMult([]Scalar{*s}, []Point{*p})
	}
	return v.put(fromLibrary(new(edwards25519.Point).ScalarMult(s, p.get().library())))
}

// Multiplier returns a function that multiplies p. Two calls of it can be much faster than two of ScalarMult.
func Multiplier(p *Point) func(s *Scalar) *Point {
	if !inLanes(1) {
		return func(s *Scalar) *Point { return new(Point).ScalarMult(s, p) }
	}
	// Each lane takes an eighth of the scalar's digits, so most of the doublings are done once.
	const windows = scalarDigits / laneCount
	shifted := lanes.doublings(p, digitWidth*windows)
	return func(s *Scalar) *Point {
		d, product := signedDigits([]Scalar{*s}, digitWidth, scalarDigits), new(Point)
		d.windows = windows
		for _, part := range lanes.laneSums(d, pointers(shifted[:])) {
			product.Add(product, &part)
		}
		return product
	}
}

// ScalarBaseMult sets v = s·G.
func (v *Point) ScalarBaseMult(s *Scalar) *Point {
	return v.TableMult(s, generatorTable())
}

// ScalarMultAll returns s times each point. It can be much faster than ScalarMult
// in a loop.
func ScalarMultAll(s *Scalar, points []Point) []Point {
	products := make([]Point, len(points))
	if !inLanes(len(points)) {
		for i := range points {
			products[i].ScalarMult(s, &points[i])
		}
		return products
	}
	d := signedDigits(slices.Repeat([]Scalar{*s}, laneCount), digitWidth, scalarDigits)
	for first := 0; first < len(points); first += laneCount {
		sums := lanes.laneSums(d, pointers(points[first:min(first+laneCount, len(points))]))
		copy(products[first:], sums[:])
	}
	return products
}

// A multiplication by a secret takes digits of four bits.
const digitWidth, scalarDigits = 4, 64

// MultiScalarMult sets v = Σ scalars[i]·points[i]. The lengths must be equal.
func (v *Point) MultiScalarMult(scalars []Scalar, points []Point) *Point {
	mustMatch(len(scalars), len(points))
	// Each point gets a table; past this many they leave the cache.
	const chunk = 128
	var sum, part Point
	for len(points) > 0 {
		n := min(chunk, len(points))
		if inLanes(n) {
			parts := lanes.laneSums(signedDigits(scalars[:n], digitWidth, scalarDigits), pointers(points[:n]))
			for i := range min(n, laneCount) {
				sum.Add(&sum, &parts[i])
			}
		} else {
			s, p := pointers(scalars[:n]), toLibrary(pointers(points[:n]))
			sum.Add(&sum, part.put(fromLibrary(edwards25519.NewIdentityPoint().MultiScalarMult(s, p))))
		}
		scalars, points = scalars[n:], points[n:]
	}
	return v.Set(&sum)
}

func toLibrary(points []*Point) []*edwards25519.Point {
	return lists.Map(points, func(p *Point) *edwards25519.Point { return p.get().library() })
}

func pointers[T any](values []T) []*T {
	out := make([]*T, len(values))
	for i := range values {
		out[i] = &values[i]
	}
	return out
}

func mustMatch(factors, points int) {
	if factors != points {
		panic(fmt.Sprintf("group: %d factors for %d points", factors, points))
	}
}
