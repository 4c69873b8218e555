package quantize

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// MaxWork bounds tracing's time and memory. A multiplication counts 1, and things that are kept count about their bytes.
// A convolution is multiplied out here, though not in its circuit, so a network with one may take more.
const MaxWork, maxConvolvedWork = 1 << 27, 1<<31 - 1

const termWork, elementWork = 16, 256

var (
	// ErrTooLarge means that tracing a model would take more work than was allowed.
	ErrTooLarge  = intmodel.ErrTooLarge
	errNotFinite = errors.New("a number in it can be NaN or infinite, or too large for a float32")
)

// A network is a model as real numbers. Its methods note the first error in err, and go on with harmless results.
type network struct {
	edition
	units []unit // the features, and then the rest in the order in which the graph needs them
	heads []head

	// openShare is the share of a deep layer's units that are taken to be above 0 at once.
	openShare float64

	// roundoff is that of the node which is being traced, or 0 for that of a float32.
	roundoff float64
	// comparesSums is whether rounding might decide some comparison.
	comparesSums   bool
	hasConvolution bool

	work int64
	err  error
	// combine adds weights up here, by unit.
	totals  []float64
	touched []bool
	terms   []term
}

// A unit is a feature, or becomes a unit of the integer model.
type unit struct {
	kind   intmodel.Kind
	sum    form
	curve  *curve  // of a Lookup
	forest *forest // of a Forest, whose units are neighbours
	bits   int     // that a Linear unit keeps, unless it is whole or a score
	// A whole unit's sum has integer weights, which apply to its inputs' integers. Its value is an integer too.
	whole bool
	// A unit that copies has one term with a weight above 0, and no bias. That weight goes into its step, and is not rounded.
	copies bool

	size    bound   // that its value usually stays within
	depth   int     // the most ReLUs and curves on the way from a feature, with its own
	readers readers // once the layers are known
}

// readers describes the sums that read a unit.
type readers struct {
	longest   int // in terms
	leastSize float64
	share     float64 // the most of any one's size that comes from this unit
}

// noteReader is for a sum that the model needs.
func (n *network) noteReader(sum form) {
	for _, t := range sum.terms {
		u := &n.units[t.unit]
		r := &u.readers
		if size := sum.size.box; size > 0 {
			r.leastSize, r.share = min(cmp.Or(r.leastSize, size), size), max(r.share, min(float64(math.Abs(t.weight)*u.size.box)/size, 1))
		}
		r.longest = max(r.longest, len(sum.terms))
	}
}

// A form is a weighted sum of units, plus a bias. It is never changed once made.
type form struct {
	terms []term // in order of unit, and none with a weight of 0
	bias  float64
	// The file reaches this number through float32 operations that each round. If they were given
	// the units' exact values, their result would usually stay within size, and noise bounds its distance from the form's.
	size, noise bound
}

type term struct {
	unit   int
	weight float64
}

func constantForm(x float64) form { return form{bias: x, size: everywhere(math.Abs(x))} }

// spend counts work, and reports whether to go on.
func (n *network) spend(work int) bool {
	most := int64(n.maxWork)
	if n.hasConvolution {
		most = maxConvolvedWork
	}
	n.work += int64(work)
	if work < 0 || int64(work) > most || n.work > most {
		n.fail(ErrTooLarge)
	}
	return n.err == nil
}

func (n *network) fail(err error) { n.err = cmp.Or(n.err, err) }

// add appends a unit, and returns the form of its value.
func (n *network) add(u unit) form {
	n.spend(elementWork)
	for _, t := range u.sum.terms {
		u.depth = max(u.depth, n.units[t.unit].depth)
	}
	n.units, n.totals, n.touched = append(n.units, u), append(n.totals, 0), append(n.touched, false)
	return n.formOf(len(n.units) - 1)
}

func (n *network) formOf(unit int) form {
	return form{terms: []term{{unit, 1}}, size: n.units[unit].size}
}

// hidden adds a unit that counts towards the network's depth.
func (n *network) hidden(u unit) form {
	f := n.add(u)
	n.units[len(n.units)-1].depth++
	return f
}

func (n *network) relu(f form) form {
	return n.hidden(unit{kind: intmodel.ReLU, sum: f, size: n.usualSize(f)})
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

func (n *network) curved(c *curve, f form) form {
	return n.hidden(unit{kind: intmodel.Lookup, sum: f, curve: c, size: everywhere(c.size)})
}

// greater returns the greater of a and b, as b + ReLU(a − b).
func (n *network) greater(a, b form) form {
	return n.plus(b, n.relu(n.minus(a, b)))
}

// combine returns the sum of factors[i]·forms[i]. Each weight, and the bias, is added up from 0 in that order.
func (n *network) combine(forms []form, factors []float64) (sum form) {
	products, magnitude := 0, bound{}
	for i := range forms {
		if factors[i] != 0 {
			products += len(forms[i].terms)
		}
	}
	if !n.spend(4*len(forms) + products) {
		return form{}
	}
	terms := n.terms[:0]
	for i := range forms {
		f, factor := &forms[i], factors[i]
		if factor == 0 {
			continue
		}
		for _, t := range f.terms {
			if !n.touched[t.unit] {
				n.touched[t.unit], terms = true, append(terms, term{unit: t.unit})
			}
			n.totals[t.unit] += float64(factor * t.weight)
		}
		sum.bias += float64(factor * f.bias)
		magnitude = magnitude.plus(factor, f.size)
	}
	sum.noise, n.terms = n.noiseOfSum(forms, factors, terms, magnitude), terms
	n.collect(&sum, terms)
	if !(magnitude.box < math.MaxFloat32/2) {
		n.fail(errNotFinite)
	}
	return sum
}

// collect moves the weights that combine has added up into a form, and sets its size.
func (n *network) collect(sum *form, terms []term) {
	n.spend(termWork * len(terms))
	slices.SortFunc(terms, func(a, b term) int { return a.unit - b.unit })
	sum.terms, sum.size = make([]term, 0, len(terms)), sum.noise.plus(1, everywhere(math.Abs(sum.bias)))
	for _, t := range terms {
		weight := n.totals[t.unit]
		n.totals[t.unit], n.touched[t.unit] = 0, false
		if weight != 0 {
			sum.terms, sum.size = append(sum.terms, term{t.unit, weight}), sum.size.plus(weight, n.units[t.unit].size)
		}
	}
}

func (n *network) plus(f, g form) form  { return n.combine([]form{f, g}, []float64{1, 1}) }
func (n *network) minus(f, g form) form { return n.combine([]form{f, g}, []float64{1, -1}) }

func (n *network) times(f form, factor float64) form { return n.combine([]form{f}, []float64{factor}) }

// line returns slope·f + offset.
func (n *network) line(f form, slope, offset float64) form {
	return n.combine([]form{f, constantForm(offset)}, []float64{slope, 1})
}

// isMultiple reports whether each weight of f is exactly factor times that of g.
func (f form) isMultiple(g form, factor float64) bool {
	return slices.EqualFunc(f.terms, g.terms, func(a, b term) bool { return a.unit == b.unit && a.weight == factor*b.weight })
}

func (f form) isOpposite(g form) bool { return f.bias == -g.bias && f.isMultiple(g, -1) }
