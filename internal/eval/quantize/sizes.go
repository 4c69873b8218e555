package quantize

import (
	"math"
)

// The file computes in floating point, and the integer model with the file's formulas multiplied
// out. Where large terms cancel, the two can be unrelated: (x + 2^40) − 2^40 is x in one, and 0 in
// the other. So tracing keeps a running error bound beside each form, as in Higham's "Accuracy and
// Stability of Numerical Algorithms", section 3.3, and this file adds up what those do to
// the scores, together with the integer model's own rounding. docs/reference/models.md says what that does and does not show.

// A bound holds for two sets of records. Most scales are far wider than real records, so a bound
// for all of the box between their ends is large, and can only be judged beside the scores' spread
// there. The bound at the origin, where every feature is 0, shows what the file's constants do.
type bound struct{ box, origin float64 }

func everywhere(x float64) bound { return bound{x, x} }

// plus returns b + |factor|·c.
func (b bound) plus(factor float64, c bound) bound {
	factor = math.Abs(factor)
	return bound{b.box + float64(factor*c.box), b.origin + float64(factor*c.origin)}
}

const (
	roundoff    = 0x1p-24  // the greatest relative error of one float32 operation
	leastNormal = 0x1p-126 // below which a processor may put 0 for a float32
	// wideRoundoff stands for that of a float64. It is 2^16 times the true one, since it must cover tracing's own rounding too.
	wideRoundoff = 0x1p-37
)

// probabilityNoise is the difference in logits that a float32 probability near one half cannot show.
var probabilityNoise = everywhere(8 * roundoff)

// roundingError bounds the error of a sum of so many products, in any order, whose sizes add up to magnitude.
func roundingError(magnitude bound, products int) bound {
	return roundingErrorAt(roundoff, magnitude, products)
}

func roundingErrorAt(roundoff float64, magnitude bound, products int) bound {
	if magnitude.box == 0 {
		return bound{}
	}
	return bound{}.plus(float64(products+1), everywhere(leastNormal).plus(roundoff, magnitude))
}

// usualSize returns the size of a ReLU of f. In the first hidden layer that is the worst case. Beyond it, worst cases
// would multiply from layer to layer, so it is the bias plus the root of the sum of the terms' squares, as if they
// were independent, and a share of them were not 0. The origin can be far from real records, so there only what no record could cancel counts.
func (n *network) usualSize(f form) bound {
	var reach, squares float64
	depth := 0
	for _, t := range f.terms {
		size := float64(math.Abs(t.weight) * n.units[t.unit].size.box)
		reach, squares, depth = reach+size, squares+float64(size*size), max(depth, n.units[t.unit].depth)
	}
	size := bound{math.Abs(f.bias) + reach, max(f.bias-reach, 0)}
	if depth > 0 {
		size.box = math.Abs(f.bias) + math.Sqrt(n.openShare*squares)
	}
	return size
}
