package pedersen

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// Equation says that a sum of public multiples of points is the identity.
type Equation struct {
	// Failure is the verdict on a proof if this is its first false equation.
	Failure error

	scalars []group.Scalar
	points  []*group.Point
	first   group.Scalar // with tensor, the multiples of the generators
	tensor  []group.Scalar
}

// Add adds s·p to the sum. p must not change afterwards.
func (e *Equation) Add(s *group.Scalar, p *group.Point) {
	e.scalars, e.points = append(e.scalars, *s), append(e.points, p)
}

// AddAll adds x·s[i]·points[i] for each of the points.
func (e *Equation) AddAll(x *group.Scalar, s []group.Scalar, points []group.Point) {
	for i := range points {
		e.Add(scalars.Product(x, &s[i]), &points[i])
	}
}

// Scale multiplies the points added so far by x.
func (e *Equation) Scale(x *group.Scalar) { e.scalars = scalars.Scaled(x, e.scalars) }

// SetGenerators gives g_c the multiple scalars.Tensor(first, x)[c].
func (e *Equation) SetGenerators(first *group.Scalar, x []group.Scalar) {
	e.first, e.tensor = *first, x
}

// weighted is an equation with its weight in a batch.
type weighted struct {
	*Equation
	weight *group.Scalar
}

// Check checks the equations of many proofs in one multiplication. Each proof gets
// the verdict that it would get alone: nil, or the Failure of its first false
// equation. A false equation is missed with a chance of about 2^−128.
func Check(proofs [][]*Equation) []error {
	batch := make([][]weighted, len(proofs))
	for i, equations := range proofs {
		for _, e := range equations {
			// Provers who could foresee the weights could make their errors cancel.
			batch[i] = append(batch[i], weighted{e, group.RandomWeight()})
		}
	}
	verdicts := make([]error, len(proofs))
	refuseBad(batch, residue(batch...), verdicts)
	return verdicts
}

// refuseBad halves a batch, whose residue is given, until each bad proof stands
// alone. The second half's residue comes free, by subtraction.
func refuseBad(batch [][]weighted, total *group.Point, verdicts []error) {
	switch {
	case total.IsIdentity():
	case len(batch) == 1:
		verdicts[0] = firstFailure(batch[0])
	default:
		half := len(batch) / 2
		first := residue(batch[:half]...)
		refuseBad(batch[:half], first, verdicts[:half])
		refuseBad(batch[half:], new(group.Point).Sub(total, first), verdicts[half:])
	}
}

// firstFailure is for equations of which one is known to be false.
func firstFailure(equations []weighted) error {
	for len(equations) > 1 && residue(equations[:1]).IsIdentity() {
		equations = equations[1:]
	}
	return equations[0].Failure
}

// residue returns the weighted sum of the equations.
func residue(batch ...[]weighted) *group.Point {
	var sum, part group.Point
	var multiples []group.Scalar // of the generators, which all equations share
	for _, equations := range batch {
		var terms group.Terms
		for _, e := range equations {
			for i := range e.points {
				terms.Add(scalars.Product(e.weight, &e.scalars[i]), e.points[i])
			}
			if e.tensor != nil {
				multiples = add(multiples, scalars.Tensor(scalars.Product(e.weight, &e.first), e.tensor))
			}
		}
		// One proof has enough points to fill the buckets, and they stay in the cache.
		sum.Add(&sum, part.VarTimeSum(&terms))
	}
	return sum.Add(&sum, part.VarTimeMultiScalarMult(multiples, Generators(len(multiples))))
}

// add returns a + b in the memory of the longer.
func add(a, b []group.Scalar) []group.Scalar {
	if len(a) < len(b) {
		a, b = b, a
	}
	for i := range b {
		a[i].Add(&a[i], &b[i])
	}
	return a
}
