package native

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

// The functions in this file take the runtime's steps in its order, and so round as it does.
// Its networks use approximations of its own, and its trees the C library's expf.

// packedInputs is how many products the runtime adds up before it adds their sum to a unit's total.
const packedInputs = 256

// dense returns a layer's units. The weight of an input in a unit is weight(input, unit).
func (a *assembler) dense(inputs []value, weight func(input, unit int) float32, biases []float32) []value {
	var totals []value
	for start := 0; start < len(inputs); start += packedInputs {
		some := inputs[start:min(start+packedInputs, len(inputs))]
		units := len(biases) + len(biases)%2
		weights := make([]float32, units*(len(some)+1))
		for unit, bias := range biases {
			pair := weights[unit/2*2*(len(some)+1)+unit%2:]
			for i := range some {
				pair[2*i] = weight(start+i, unit)
			}
			if start == 0 {
				pair[2*len(some)] = bias
			}
		}
		run := func(m *memory, in, out []value) {
			for lane := 0; lane < lanes; lane += strip {
				denseStrip(&m.columns[0][lane], in, out, weights)
			}
		}
		sums := a.emit(run, some, units, int64(len(weights))*perMultiply)[:len(biases)]
		for unit, total := range totals {
			sums[unit] = a.op(add, total, sums[unit])
		}
		totals = sums
	}
	return totals
}

func mapped(xs []value, f func(value) value) []value {
	results := make([]value, len(xs))
	for i, x := range xs {
		results[i] = f(x)
	}
	return results
}

// fold combines some values from the left.
func (a *assembler) fold(op laneOp, xs []value) value {
	result := xs[0]
	for _, x := range xs[1:] {
		result = a.op(op, result, x)
	}
	return result
}

func (a *assembler) negative(x value) value { return a.op(multiply, x, a.constant(-1)) }
func (a *assembler) relu(x value) value     { return a.op(maximum, a.constant(0), x) }

// unlessNaN returns y where x is a number, and otherwise instead.
func (a *assembler) unlessNaN(x, y, instead value) value {
	return a.op(choose, a.op(equal, x, x), y, instead)
}

// clamp leaves NaN as it is.
func (a *assembler) clamp(x value, least, most float32) value {
	return a.op(minimum, a.constant(most), a.op(maximum, a.constant(least), x))
}

// toInteger converts as the processor does, which gives the least int64 for whatever does not fit.
func (a *assembler) toInteger(x value) value {
	fits := a.op(greater, a.constant(-math.MinInt64), a.op(absolute, x))
	return a.op(choose, fits, a.op(add, a.op(truncate, x), a.constant(0)), a.constant(math.MinInt64))
}

// argMax returns the place of the first of the greatest.
func (a *assembler) argMax(xs []value) value {
	place, greatest := a.constant(0), xs[0]
	for i, x := range xs[1:] {
		place = a.op(choose, a.op(greater, x, greatest), a.constant(float32(i+1)), place)
		greatest = a.op(maximum, x, greatest)
	}
	return place
}

// polynomial takes the coefficient of the highest power first.
func (a *assembler) polynomial(x value, coefficients ...float32) value {
	result := a.constant(coefficients[0])
	for _, c := range coefficients[1:] {
		result = a.op(multiplyAdd, result, x, a.constant(c))
	}
	return result
}

// oddRatio returns x·p(x²) / q(x²), with x held within a limit.
func (a *assembler) oddRatio(x value, limit float32, p, q []float32) value {
	x = a.clamp(x, -limit, limit)
	square := a.op(multiply, x, x)
	return a.op(divide, a.op(multiply, x, a.polynomial(square, p...)), a.polynomial(square, q...))
}

func (a *assembler) tanh(x value) value {
	return a.oddRatio(x, 9,
		[]float32{-2.76076847742355e-16, 2.00018790482477e-13, -8.60467152213735e-11, 5.12229709037114e-08, 1.48572235717979e-05, 6.37261928875436e-04, 4.89352455891786e-03},
		[]float32{1.19825839466702e-06, 1.18534705686654e-04, 2.26843463243900e-03, 4.89352518554385e-03})
}

func (a *assembler) sigmoid(x value) value {
	ratio := a.oddRatio(x, 18,
		[]float32{4.37031012579801e-11, 1.15627324459942e-07, 6.08574864600143e-05, 8.51377133304701e-03, 2.48287947061529e-01},
		[]float32{6.10247389755681e-13, 5.76102136993427e-09, 6.29106785017040e-06, 1.70198817374094e-03, 1.16817656904453e-01, 9.93151921023180e-01})
	return a.relu(a.op(add, ratio, a.constant(0.5)))
}

// exp is for x of at most 0. It writes x as n·ln 2 + r, and multiplies a polynomial in r by 2ⁿ.
func (a *assembler) exp(x value) value {
	const (
		least           = -88.3762626647949
		rounder         = 3 << 22 // to add this leaves a whole number in the low bits
		ln2High, ln2Low = 6.93145752e-1, 1.42860677e-6
	)
	x = a.op(maximum, a.constant(least), x)
	shifted := a.op(multiplyAdd, x, a.constant(math.Log2E), a.constant(rounder))
	n := a.op(subtract, shifted, a.constant(rounder))
	r := a.op(multiplyAdd, n, a.constant(-ln2Low), a.op(multiplyAdd, n, a.constant(-ln2High), x))
	power := a.polynomial(r, 0x1.694000p-10, 0x1.125edcp-7, 0x1.555b5ap-5, 0x1.555450p-3, 0x1.fffff6p-2, 1, 1)
	return a.op(multiply, power, a.op(powerOfTwo, shifted))
}

// lessGreatest subtracts the greatest of some values from each.
func (a *assembler) lessGreatest(xs []value) []value {
	greatest := a.constant(-math.MaxFloat32)
	for _, x := range xs {
		greatest = a.op(maximum, x, greatest)
	}
	return mapped(xs, func(x value) value { return a.op(subtract, x, greatest) })
}

func (a *assembler) softmax(xs []value) []value {
	powers := mapped(a.lessGreatest(xs), a.exp)
	share := a.op(divide, a.constant(1), a.vectorSum(powers))
	return mapped(powers, func(x value) value { return a.op(multiply, x, share) })
}

// vectorSum adds as a vector unit does: whole vectors first, and then neighbours within the one that is left.
func (a *assembler) vectorSum(xs []value) value {
	wrap := func(width int) {
		sums := slices.Clone(xs[:min(width, len(xs))])
		for i := width; i < len(xs); i++ {
			sums[i%width] = a.op(add, sums[i%width], xs[i])
		}
		xs = sums
	}
	if wideVectors {
		wrap(16)
	}
	wrap(8)
	for len(xs) > 1 {
		var sums []value
		for pair := range slices.Chunk(xs, 2) {
			sums = append(sums, a.fold(add, pair))
		}
		xs = sums
	}
	return xs[0]
}

// expf is for x of at most 0. The C library takes a slower way for NaN and below -88, so it is given neither.
func (a *assembler) expf(x value) value {
	const denormal = -87.5 // its power is flushed to zero, as is that of anything less
	run := func(m *memory, in, out []value) {
		m.columns[out[0]] = m.columns[in[0]]
		ort.Exp(m.columns[out[0]][:lanes])
	}
	return a.unlessNaN(x, a.emit(run, []value{a.op(maximum, x, a.constant(denormal))}, 1, perExpf)[0], x)
}

// classicalSigmoid is the transform LOGISTIC of a tree ensemble.
func (a *assembler) classicalSigmoid(x value) value {
	one := a.constant(1)
	upper := a.op(divide, one, a.op(add, one, a.expf(a.negative(a.op(absolute, x)))))
	return a.op(choose, a.op(greater, a.constant(0), x), a.op(subtract, one, upper), upper)
}

// classicalSoftmax is its transform SOFTMAX.
func (a *assembler) classicalSoftmax(xs []value) []value {
	powers := mapped(a.lessGreatest(xs), a.expf)
	total := a.fold(add, powers)
	return mapped(powers, func(x value) value { return a.op(divide, x, total) })
}
