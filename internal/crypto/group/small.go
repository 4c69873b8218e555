package group

import "math/bits"

// VarTimeSmallMult sets v = Σ factors[i]·points[i], in time that grows with the
// length of the largest factor. The lengths must be equal, and the inputs public.
func (v *Point) VarTimeSmallMult(factors []int64, points []Point) *Point {
	mustMatch(len(factors), len(points))
	var used uint64
	for _, factor := range factors {
		plus, minus := nonAdjacentForm(factor)
		used |= plus | minus
	}
	sum := identity
	for bit := bits.Len64(used) - 1; bit >= 0; bit-- {
		sum.double()
		for i, factor := range factors {
			plus, minus := nonAdjacentForm(factor)
			if plus>>bit&1 == 1 {
				sum.add(&sum, points[i].get())
			} else if minus>>bit&1 == 1 {
				var negated extended
				negated.negate(points[i].get())
				sum.add(&sum, &negated)
			}
		}
	}
	return v.put(sum)
}

// nonAdjacentForm writes k as plus − minus, with a third of the bits set on average.
func nonAdjacentForm(k int64) (plus, minus uint64) {
	size := uint64(k)
	if k < 0 {
		size = -size
	}
	half := size >> 1
	differ := half ^ (size + half)
	plus, minus = (size+half)&differ, half&differ
	if k < 0 {
		return minus, plus
	}
	return plus, minus
}
