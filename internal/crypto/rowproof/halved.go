package rowproof

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A halved proof does not send f. It sends v = val(f), and shows that it knows an f with that value which meets the first equation.
// With y_c = k_c², a challenge ξ, and a public shift t_c = ξ·(the weight of column c in val)/y_c − U/2,
//
//	Σ y_c (f_c + t_c)² = Σ y_c f_c (f_c − U) + 2ξ·val(f) + Σ y_c t_c²
//
// So both claims are one about the squared length of the vector n_c = k_c (f_c + t_c), on the generators g_c/k_c and −J.

var minusHalf = scalars.Minus(new(group.Scalar).Invert(group.ScalarFromUint64(2)))

// byColumn returns x^(c+1) for each column. With λ for x, those are the k_c.
func (c *challenges) byColumn(x *group.Scalar) []group.Scalar {
	return scalars.Powers(x, c.layout.columns+1)[1:]
}

// third hashes v, β and ρ, and returns ξ and the shift.
func (c *challenges) third(response []byte) (xi *group.Scalar, shift []group.Scalar) {
	c.transcript.Append("response", response)
	xi = c.transcript.Challenge("xi")
	weights, halfway := spare.Take(c.layout.columns), spare.Take(c.layout.columns)
	defer spare.Give(weights)
	defer spare.Give(halfway)
	for t, e := range scalars.Scaled(xi, c.e) {
		s := c.layout.slots[t]
		scalars.AddProduct(&weights[s.first+s.width-1], &e, group.ScalarFromUint64(s.weight(s.width-1)))
		for k := range s.width - 1 {
			weights[s.first+k] = e
			e.Add(&e, &e)
		}
	}
	shift = slices.Repeat([]group.Scalar{*scalars.Product(minusHalf, scalars.Total(c.u[1:]))}, len(weights))
	scalars.AddTimes(halfway, c.overK, weights)
	scalars.AddTimes(shift, c.overK, halfway)
	return xi, shift
}

// round hashes the points of one halving.
func (c *challenges) round(sent []byte) *group.Scalar {
	c.transcript.Append("halves", sent)
	return c.transcript.Challenge("h")
}

// halve returns the rest of a proof whose whole response would be f, β and ρ.
func (c *challenges) halve(f []group.Scalar, beta, rho group.Scalar) []byte {
	proof := appendScalars(nil, *c.val(f), beta, rho)
	_, shifted := c.third(proof)
	scalars.AddScaled(shifted, one, f)
	n := scalars.Times(c.byColumn(c.lambda), shifted)
	rounds, _ := halving.Shape(len(n))
	left := halving.Prove(n, n, &scaledGenerators{slices.Clone(c.overK), len(n)}, rounds, func(sent []group.Point) *group.Scalar {
		proof = group.AppendPoints(proof, sent)
		return c.round(proof[len(proof)-2*group.PointSize:])
	})
	return appendScalars(proof, left...)
}

// scaledGenerators has n points. Point i is Σ factors[c]·g_c over the c that are i modulo n, and is never worked out, since the g_c have tables.
type scaledGenerators struct {
	factors []group.Scalar
	n       int
}

func (g *scaledGenerators) Commit(whole, second, onU []group.Scalar) []group.Point {
	x, y := make([]group.Scalar, len(g.factors)), make([]group.Scalar, len(g.factors))
	for c := 0; c < len(x); c += g.n {
		scalars.AddTimes(x[c:], g.factors[c:], whole)
		scalars.AddTimes(y[c+g.n/2:], g.factors[c+g.n/2:], second)
	}
	sums := group.BasisSums(generators.Basis(len(x)), x, y)
	group.AddTableMults(sums, scalars.Scaled(scalars.Minus(one), onU), tableJ())
	return sums
}

func (g *scaledGenerators) Halve(s *group.Scalar) {
	g.n /= 2
	lessOne := new(group.Scalar).Subtract(s, one)
	for c := g.n; c < len(g.factors); c += 2 * g.n {
		scalars.AddScaled(g.factors[c:][:g.n], lessOne, g.factors[c:])
	}
}

// deriveHalved is derive for a proof with this v. It brings the halvings' last equation into the form of the first:
// their points follow the commitments, and f stands for the multiples of the g_c.
func (e *equations) deriveHalved(c *challenges, parts parts, q []group.Scalar, v *group.Scalar, left []group.Scalar) {
	xi, shift := c.third(parts.response)
	var challenges []group.Scalar
	for sent := range slices.Chunk(parts.halves, 2*group.PointSize) {
		challenges = append(challenges, *c.round(sent))
	}
	e.u, e.w = slices.Concat(c.u, halving.Weights(challenges)), c.w
	e.f = scalars.Times(c.overK, halving.Spread(challenges, left))
	scalars.AddScaled(e.f, scalars.Minus(one), shift)
	weighted := spare.Take(len(shift))
	defer spare.Give(weighted)
	scalars.AddTimes(weighted, c.y, shift)
	e.p.Add(scalars.Dot(c.u, q), scalars.Dot(weighted, shift)).Subtract(&e.p, scalars.Dot(left, left))
	scalars.AddProduct(&e.p, new(group.Scalar).Add(xi, xi), v)
	e.value.Add(v, &c.total)
}
