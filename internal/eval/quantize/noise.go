package quantize

import (
	"cmp"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// The file computes in floating point, and the integer model with the file's formulas multiplied
// out. Where large terms cancel, the two can be unrelated: (x + 2^40) − 2^40 is x in one, and 0 in
// the other. So version 1 keeps a running error bound beside each form, its noise, as in Higham's "Accuracy and
// Stability of Numerical Algorithms", section 3.3. Today nobody relies on the two being close, and all noise is 0.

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

func (b bound) max(c bound) bound { return bound{max(b.box, c.box), max(b.origin, c.origin)} }

const (
	roundoff    = 0x1p-24  // the greatest relative error of one float32 operation
	leastNormal = 0x1p-126 // below which a processor may put 0 for a float32
	// wideRoundoff stands for that of a float64. It is 2^16 times the true one, since it must cover tracing's own rounding too.
	wideRoundoff = 0x1p-37
)

// probabilityNoise is the difference in logits that a float32 probability near one half cannot show.
var probabilityNoise = everywhere(8 * roundoff)

// roundingError bounds the error of a sum of so many products, in any order, whose sizes add up to magnitude.
func roundingError(roundoff float64, magnitude bound, products int) bound {
	if magnitude.box == 0 {
		return bound{}
	}
	return bound{}.plus(float64(products+1), everywhere(leastNormal).plus(roundoff, magnitude))
}

// noisy returns f with more noise.
func (n *network) noisy(f form, more bound) form {
	if n.tracksNoise {
		f.noise = f.noise.plus(1, more)
	}
	return f
}

// noiseOfSum is for [network.combine], whose sum has these terms, and operands whose sizes add up to magnitude.
func (n *network) noiseOfSum(forms []form, factors []float64, terms []term, magnitude bound) (noise bound) {
	if !n.tracksNoise {
		return bound{}
	}
	operands, depth := 0, 0
	for i := range forms {
		if factors[i] == 0 {
			continue
		}
		operands, noise = operands+1, noise.plus(factors[i], forms[i].noise)
		if math.Abs(factors[i]) < leastNormal { // a processor may read it as 0
			noise = noise.plus(factors[i], forms[i].size)
		}
	}
	for _, t := range terms {
		depth = max(depth, n.units[t.unit].depth)
	}
	if depth > 1 { // in a deep network, errors are taken to be independent
		operands = int(math.Sqrt(float64(operands))) + 1
	}
	return noise.plus(1, roundingError(cmp.Or(n.roundoff, roundoff), magnitude, operands))
}

// readUncast returns the tensors that some node reads, other than a Cast to float32.
func readUncast(m *model.Model) map[string]bool {
	read := map[string]bool{}
	for _, n := range m.Nodes {
		if n.OpType != "Cast" || m.TensorType(n.Output[0]) != onnx.DataType_FLOAT {
			for _, name := range n.Input {
				read[name] = true
			}
		}
	}
	return read
}
