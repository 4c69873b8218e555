package rowprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/halving"
	"github.com/tallyboard/tallyboard/internal/crypto/halving/halvingprover"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// halve returns the rest of a proof whose whole response would be f, β and ρ.
func halve(c *rowproof.Challenges, f []group.Scalar, beta, rho group.Scalar) []byte {
	proof := appendScalars(nil, *c.Val(f), beta, rho)
	_, shifted := c.Third(proof)
	scalars.AddScaled(shifted, rowproof.One, f)
	n := scalars.Times(c.ByColumn(c.Lambda), shifted)
	rounds, _ := halving.Shape(len(n))
	left := halvingprover.Prove(n, n, &scaledGenerators{slices.Clone(c.OverK), len(n)}, rounds, func(sent []group.Point) *group.Scalar {
		proof = group.AppendPoints(proof, sent)
		return c.Round(proof[len(proof)-2*group.PointSize:])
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
	sums := group.BasisSums(rowproof.Generators.Basis(len(x)), x, y)
	group.AddTableMults(sums, scalars.Scaled(scalars.Minus(rowproof.One), onU), rowproof.TableJ())
	return sums
}

func (g *scaledGenerators) Halve(s *group.Scalar) {
	g.n /= 2
	lessOne := new(group.Scalar).Subtract(s, rowproof.One)
	for c := g.n; c < len(g.factors); c += 2 * g.n {
		scalars.AddScaled(g.factors[c:][:g.n], lessOne, g.factors[c:])
	}
}
