package group

import (
	"encoding/hex"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// This file is arithmetic on the curve −x² + y² = 1 + dx²y², with the complete
// formulas of Hisil, Wong, Carter and Dawson (2008). The library has them too,
// but hides the affine addition that tables and buckets need.

var (
	feOne = new(field.Element).One()
	feD   = fieldConstant("a3785913ca4deb75abd841414d0a700098e879777940c78c73fe6f2bee6c0352")
	fe2D  = new(field.Element).Add(feD, feD)

	identity  = extended{y: *feOne, z: *feOne}
	generator = fromLibrary(edwards25519.NewGeneratorPoint())
)

func fieldConstant(littleEndianHex string) *field.Element {
	b, _ := hex.DecodeString(littleEndianHex)
	v, err := new(field.Element).SetBytes(b)
	if err != nil {
		panic("group: bad constant " + littleEndianHex)
	}
	return v
}

// extended is the curve point (x/z, y/z), with t = xy/z.
type extended struct{ x, y, z, t field.Element }

// affine is a curve point made ready for adding: y + x, y − x and 2dxy.
type affine struct{ sum, diff, t2d field.Element }

func fromLibrary(p *edwards25519.Point) extended {
	x, y, z, t := p.ExtendedCoordinates()
	return extended{*x, *y, *z, *t}
}

func (v *extended) library() *edwards25519.Point {
	p, err := new(edwards25519.Point).SetExtendedCoordinates(&v.x, &v.y, &v.z, &v.t)
	if err != nil {
		panic("group: a point has left the curve")
	}
	return p
}

// complete is the last step of every addition and doubling.
func (v *extended) complete(e, f, g, h *field.Element) {
	v.x.Multiply(e, f)
	v.y.Multiply(g, h)
	v.z.Multiply(f, g)
	v.t.Multiply(e, h)
}

func (v *extended) add(p, q *extended) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(e.Subtract(&p.y, &p.x), f.Subtract(&q.y, &q.x))
	b.Multiply(e.Add(&p.y, &p.x), f.Add(&q.y, &q.x))
	c.Multiply(c.Multiply(&p.t, &q.t), fe2D)
	d.Multiply(&p.z, &q.z)
	d.Add(&d, &d)
	v.complete(e.Subtract(&b, &a), f.Subtract(&d, &c), g.Add(&d, &c), h.Add(&b, &a))
}

func (v *extended) addAffine(q *affine) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&v.y, &v.x), &q.diff)
	b.Multiply(b.Add(&v.y, &v.x), &q.sum)
	c.Multiply(&v.t, &q.t2d)
	d.Add(&v.z, &v.z)
	v.complete(e.Subtract(&b, &a), f.Subtract(&d, &c), g.Add(&d, &c), h.Add(&b, &a))
}

func (v *extended) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&v.x)
	b.Square(&v.y)
	c.Square(&v.z)
	c.Add(&c, &c)
	h.Add(&a, &b)
	e.Square(e.Add(&v.x, &v.y))
	g.Subtract(&a, &b)
	v.complete(e.Subtract(&h, &e), f.Add(&c, &g), &g, &h)
}

func (v *extended) negate(p *extended) {
	v.x.Negate(&p.x)
	v.y, v.z = p.y, p.z
	v.t.Negate(&p.t)
}

// set prepares p, whose z must be 1.
func (v *affine) set(p *extended) {
	v.sum.Add(&p.y, &p.x)
	v.diff.Subtract(&p.y, &p.x)
	v.t2d.Multiply(&p.t, fe2D)
}

func (v *affine) negate(p *affine) {
	v.sum, v.diff = p.diff, p.sum
	v.t2d.Negate(&p.t2d)
}

// take sets v to p if cond is 1, and leaves it if cond is 0, in constant time.
func (v *affine) take(p *affine, cond int) {
	v.sum.Select(&p.sum, &v.sum, cond)
	v.diff.Select(&p.diff, &v.diff, cond)
	v.t2d.Select(&p.t2d, &v.t2d, cond)
}

// toAffine prepares public points.
func toAffine(points []*Point) []affine {
	out, copies := make([]affine, len(points)), make([]Point, len(points))
	for i, p := range points {
		copies[i] = *p
	}
	VarTimeNormalise(copies)
	for i := range out {
		out[i].set(copies[i].get())
	}
	return out
}

// VarTimeNormalise gives public points a z of 1, for one inversion in all, and does not change what they are. That saves an inversion
// in each later multiplication that has one of them. Decoded points have no need of it.
func VarTimeNormalise(points []Point) {
	var scaled []*extended
	product := *feOne
	for i := range points {
		if p := points[i].get(); p.z != *feOne {
			p.t, scaled = product, append(scaled, p) // parked here until the second pass
			product.Multiply(&product, &p.z)
		}
	}
	if len(scaled) > 0 {
		product.Invert(&product)
	}
	for _, p := range slices.Backward(scaled) {
		p.t.Multiply(&product, &p.t)
		product.Multiply(&product, &p.z)
		p.t.Multiply(p.x.Multiply(&p.x, &p.t), p.y.Multiply(&p.y, &p.t))
		p.z = *feOne
	}
}
