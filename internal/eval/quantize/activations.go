package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A curve is a bounded function of one number, as a table of straight pieces.
type curve struct {
	table intmodel.Table
	// The table takes steps of 2^-inBits, and gives steps of 2^-outBits.
	inBits, outBits int
	// These bound the function's size and slope, and the table's distance from it.
	size, slope, error float64
}

var (
	tanhCurve = interpolate(math.Tanh, knots(), 14, 14, 1, 1)
	// A GELU is a ReLU plus a small dip, which is all that needs a table.
	geluCurve     = interpolate(func(x float64) float64 { return exactGELU(x) - max(x, 0) }, knots(), 10, 12, 0.171, 0.5)
	tanhGELUCurve = interpolate(func(x float64) float64 { return tanhGELU(x) - max(x, 0) }, knots(), 10, 12, 0.171, 0.5)
	// bumpCurve is what log(1 + exp(x)) adds to a ReLU.
	bumpCurve = interpolate(bump, bumpKnots(), 12, 14, 0.694, 0.5)
	// rampCurves hold a number between 0 and 1, in so many binary places.
	rampCurves = func() (curves [rampBits + 1]*curve) {
		for places := range curves {
			curves[places] = &curve{clampTable(1 << places), places, places, 1, 1, 0}
		}
		return curves
	}()
)

const rampBits = 22

// ramp has fewer places if it is very steep, as those of an isotonic calibration are. Its sum would not fit otherwise.
func (n *network) ramp(f form) form {
	return n.curved(rampCurves[min(max(exponentBelow(f.size.box, mostSumBits-1), n.leastRampBits), rampBits)], f)
}

// saturated makes a tanh exactly ±1 from where a float64's sigmoid is 1, and no sooner. A soft vote of a very
// steep curve and a tree then ties where its library does, and nowhere else.
func saturated(c curve) *curve {
	t, end, one := &c.table, nearest(53*math.Ln2/2, c.inBits), int64(1)<<c.outBits
	t.Cuts, t.Slopes = slices.Concat([]int64{-end}, t.Cuts, []int64{end}), slices.Concat([]int64{0}, t.Slopes, []int64{0})
	t.Intercepts = slices.Concat([]int64{-one}, t.Intercepts, []int64{one})
	return &c
}

func exactGELU(x float64) float64 { return x / 2 * (1 + math.Erf(x/math.Sqrt2)) }

func tanhGELU(x float64) float64 {
	return x / 2 * (1 + math.Tanh(math.Sqrt(2/math.Pi)*(x+0.044715*x*x*x)))
}

func clampTable(most int64) intmodel.Table {
	return intmodel.Table{Cuts: []int64{0, most}, Slopes: []int64{0, 1, 0}, Intercepts: []int64{0, 0, most}}
}

// knots returns where the pieces of a curve meet. They are closest where the curves bend most.
func knots() []float64 { return spaced([]knotRun{{2, 1.0 / 16}, {3, 1.0 / 8}, {4, 1.0 / 4}, {5, 1}}) }

func bumpKnots() []float64 {
	return spaced([]knotRun{{3, 1.0 / 8}, {5, 1.0 / 4}, {6, 1.0 / 2}, {9, 1}})
}

// A knotRun has evenly spaced knots, from the end of the last run up to some distance from 0.
type knotRun struct{ to, spacing float64 }

func spaced(runs []knotRun) []float64 {
	xs := []float64{0}
	for _, run := range runs {
		for xs[len(xs)-1] < run.to {
			x := xs[len(xs)-1] + run.spacing
			xs = append(slices.Insert(xs, 0, -x), x)
		}
	}
	return xs
}

// interpolate joins a function's values at the knots by straight lines, and is flat beyond them.
// Every spacing is a power of two of at most 1, so every slope is a whole number.
//
// The values are rounded to knotBits binary places. Machines differ in the last bits of functions
// such as math.Tanh, but no value is near enough to a tie for that to show, as a test confirms.
func interpolate(f func(float64) float64, knots []float64, inBits, knotBits int, size, slope float64) *curve {
	c := &curve{inBits: inBits, outBits: knotBits + inBits, size: size, slope: slope, error: 5.5e-4}
	var lastT, lastValue int64
	for i, x := range knots {
		t, value, slope := nearest(x, inBits), nearest(f(x), knotBits)<<inBits, int64(0)
		if i > 0 {
			slope = (value - lastValue) / (t - lastT)
		}
		c.table.Cuts, c.table.Slopes, c.table.Intercepts = append(c.table.Cuts, t), append(c.table.Slopes, slope), append(c.table.Intercepts, value-slope*t)
		lastT, lastValue = t, value
	}
	c.table.Slopes, c.table.Intercepts = append(c.table.Slopes, 0), append(c.table.Intercepts, lastValue)
	return c
}

// activate returns what a function makes of each number of the first input.
func (s step) activate(f func(form) form) []element {
	return s.each(func(_ int, e element) element { return element{form: f(s.number(e))} })
}

func relu(s step) []element { return s.activate(s.relu) }

func leakyRelu(s step) []element {
	slope := s.float("alpha", 0.01)
	return s.activate(func(f form) form { return s.leaky(f, slope) })
}

func pRelu(s step, x, slope element) element {
	if slope.kind != constant {
		s.fail(errNotLinear)
	}
	return element{form: s.leaky(s.number(x), slope.form.bias)}
}

func absolute(s step) []element { return s.activate(func(f form) form { return s.leaky(f, -1) }) }

func (s step) leaky(f form, slope float64) form {
	return s.combine([]form{s.relu(f), s.relu(s.times(f, -1))}, []float64{1, -slope})
}

func tanh(s step) []element { return s.activate(func(f form) form { return s.curved(s.tanh, f) }) }

func gelu(s step) []element {
	dip := geluCurve
	if s.text("approximate") == "tanh" {
		dip = tanhGELUCurve
	}
	return s.activate(func(f form) form { return s.gelu(dip, f) })
}

// gelu cuts the dip down to the bits that it needs. The next layer adds it to ReLUs that
// can be millions of times larger, and with more bits it would get very coarse weights.
func (n *network) gelu(dip *curve, f form) form {
	const dipBits = 10
	positive, exact := n.relu(f), n.curved(dip, f)
	return n.plus(positive, n.add(unit{kind: intmodel.Linear, sum: exact, size: exact.size, bits: dipBits}))
}

func errorFunction(s step) []element {
	return s.each(func(_ int, e element) element { return element{kind: erf, form: s.number(e), gain: 1} })
}

// geluOfErf returns the product by which exporters write a GELU before opset 20: a multiple
// of y times a multiple of 1 + erf(y). With x = √2·y, y·(1 + erf(y)) is √2·GELU(x).
func (s step) geluOfErf(e element, other form) element {
	y, ratio := e.form, 0.0
	if len(y.terms) > 0 && len(other.terms) > 0 {
		ratio = other.terms[0].weight / y.terms[0].weight
	} else if y.bias != 0 {
		ratio = other.bias / y.bias
	}
	rest := s.combine([]form{other, y}, []float64{1, -ratio})
	if e.gain != e.lift || !(rest.size.box <= other.size.box/1024) {
		s.fail(notNumbers[erf])
	}
	x := s.times(y, math.Sqrt2)
	product := s.times(s.gelu(geluCurve, x), float64(e.gain*ratio)*math.Sqrt2)
	return element{form: s.noisy(product, bound{}.plus(2*e.gain, rest.size))}
}

func logistic(s step) []element {
	return s.each(func(_ int, e element) element { return s.sigmoidOf(s.number(e)) })
}

func exponentials(s step) []element {
	return s.each(func(_ int, e element) element {
		return element{kind: exponential, form: s.noisy(s.number(e), probabilityNoise)}
	})
}

func (n *network) sigmoidOf(logit form) element {
	return element{kind: sigmoid, form: n.noisy(logit, probabilityNoise), tanh: new(form)}
}

// complement returns 1 less a sigmoid.
func (t *tracer) complement(e element) element {
	e.form, e.flipped = t.times(e.form, -1), !e.flipped
	return e
}

// applySigmoid returns ½ + ½·tanh(logit/2).
func (t *tracer) applySigmoid(e element) form {
	half := 0.5
	if e.flipped {
		half = -half
	}
	if e.tanh.terms == nil {
		*e.tanh = t.curved(t.tanh, t.times(e.form, half))
	}
	return t.line(*e.tanh, half, 0.5)
}

// clip is a ReLU if it has one bound. The models that hospitals train together begin with one that has both.
func clip(s step) []element {
	low, high := s.float("min", -math.MaxFloat32), s.float("max", math.MaxFloat32)
	for i, limit := range []*float64{&low, &high} {
		if i+1 < len(s.in) && s.in[i+1].numbers != nil {
			*limit = s.in[i+1].numbers[0]
		}
	}
	if !(low < high) {
		s.fail(errors.New("its bounds are not in order"))
	}
	return s.each(func(_ int, e element) element {
		f := s.number(e)
		switch hasLow, hasHigh := low > -math.MaxFloat32, high < math.MaxFloat32; {
		case hasLow && hasHigh:
			// Only tracing computes here: the file just compares. But bounds on one side of 0 can be as close as x's own
			// rounding at that place, and only the charge for x − low shows that at the origin.
			if low <= 0 && high >= 0 {
				s.roundoff = wideRoundoff
			}
			f = s.line(s.ramp(s.times(s.line(f, 1, -low), 1/(high-low))), high-low, low)
			f.size, s.roundoff = everywhere(max(-low, high)), 0
		case hasLow:
			f = s.line(s.relu(s.line(f, 1, -low)), 1, low)
		case hasHigh:
			f = s.line(s.relu(s.line(f, -1, high)), -1, high)
		}
		return element{form: f, source: s.then(e.source, func(x float64) float64 { return min(max(x, low), high) })}
	})
}
