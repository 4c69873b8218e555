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

type halved struct{}

func (halved) protocol() string { return "row-proof/2" }

// layOut takes more columns, since they cost only the prover's time. Those that fill it up are in no slot.
func (halved) layOut(bounds []uint64) *Layout {
	l := layOut(bounds, 8)
	rounds, left := halving.Shape(l.Columns)
	l.Columns, l.Format = left<<rounds, Halved
	return l
}

func (halved) tail(l *Layout) (response, halves, left int) {
	rounds, left := halving.Shape(l.Columns)
	return 3, 2 * rounds, left
}

func (halved) weighColumns(c *Challenges) {
	c.Lambda = c.Transcript.Challenge("lambda")
	c.Y = c.ByColumn(scalars.Product(c.Lambda, c.Lambda))
}

func (halved) derive(e *Equations, c *Challenges, sent parts, q, response, left []group.Scalar) {
	e.DeriveHalved(c, sent, q, &response[0], left)
}

var minusHalf = scalars.Minus(new(group.Scalar).Invert(group.ScalarFromUint64(2)))

// ByColumn returns x^(c+1) for each column. With λ for x, those are the k_c.
func (c *Challenges) ByColumn(x *group.Scalar) []group.Scalar {
	return scalars.Powers(x, c.Layout.Columns+1)[1:]
}

// Third hashes v, β and ρ, and returns ξ and the shift. It also sets the inverses of the k_c.
func (c *Challenges) Third(response []byte) (xi *group.Scalar, shift []group.Scalar) {
	c.Transcript.Append("response", response)
	xi, c.OverK = c.Transcript.Challenge("xi"), c.ByColumn(&c.overLambda)
	weights, halfway := spare.Take(c.Layout.Columns), spare.Take(c.Layout.Columns)
	defer spare.Give(weights)
	defer spare.Give(halfway)
	for t, e := range scalars.Scaled(xi, c.E) {
		s := c.Layout.Slots[t]
		scalars.AddProduct(&weights[s.First+s.Width-1], &e, group.ScalarFromUint64(s.Weight(s.Width-1)))
		for k := range s.Width - 1 {
			weights[s.First+k] = e
			e.Add(&e, &e)
		}
	}
	shift = slices.Repeat([]group.Scalar{*scalars.Product(minusHalf, scalars.Total(c.U[1:]))}, len(weights))
	scalars.AddTimes(halfway, c.OverK, weights)
	scalars.AddTimes(shift, c.OverK, halfway)
	return xi, shift
}

// Round hashes the points of one halving.
func (c *Challenges) Round(sent []byte) *group.Scalar {
	c.Transcript.Append("halves", sent)
	return c.Transcript.Challenge("h")
}

// DeriveHalved is derive for a proof with this v. It brings the halvings' last equation into the form of the first:
// their points follow the commitments, and f stands for the multiples of the g_c.
func (e *Equations) DeriveHalved(c *Challenges, parts parts, q []group.Scalar, v *group.Scalar, left []group.Scalar) {
	xi, shift := c.Third(parts.Response)
	var challenges []group.Scalar
	for sent := range slices.Chunk(parts.Halves, 2*group.PointSize) {
		challenges = append(challenges, *c.Round(sent))
	}
	e.U, e.W = slices.Concat(c.U, halving.Weights(challenges)), c.W
	e.F = scalars.Times(c.OverK, halving.Spread(challenges, left))
	scalars.AddScaled(e.F, scalars.Minus(One), shift)
	weighted := spare.Take(len(shift))
	defer spare.Give(weighted)
	scalars.AddTimes(weighted, c.Y, shift)
	e.P.Add(scalars.Dot(c.U, q), scalars.Dot(weighted, shift)).Subtract(&e.P, scalars.Dot(left, left))
	scalars.AddProduct(&e.P, new(group.Scalar).Add(xi, xi), v)
	e.Value.Add(v, &c.total)
}
