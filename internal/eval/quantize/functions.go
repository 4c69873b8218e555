package quantize

import (
	"errors"
	"math"
	"sort"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// A function of one feature gets a table of its own, whose cuts are on that feature's integers.
// One table for all could not be fine enough over the eight million steps of a scale.

// A function rises and is concave, for the numbers that pass a test against 0.
type function struct {
	at     func(float64) float64
	domain ensemble.Mode
}

var (
	logarithm  = function{binning.Log, ensemble.Above}
	squareRoot = function{math.Sqrt, ensemble.AtLeast}
)

func applying(f function) func(step) []element {
	return func(s step) []element {
		return s.each(func(_ int, e element) element { return s.function(e, f) })
	}
}

// function applies one to a feature, which may have been scaled or imputed. A scale usually reaches below where
// the function is defined. The file has no number there, and this has that of the least value for which it is.
func (s step) function(e element, f function) element {
	if e.source == nil || e.source.tabulated || (e.kind != linear && e.kind != optional) {
		s.fail(errors.New("it takes a logarithm or a root of something other than one feature"))
		return element{}
	}
	defined := s.passing(test{source: e.source, mode: f.domain})
	least := min(e.source.at(defined.Min), e.source.at(defined.Max))
	from := s.then(e.source, func(x float64) float64 {
		if x > 0 || math.IsNaN(x) { // as a fill for a missing value may be, which is off the scale
			return f.at(x)
		}
		return f.at(least)
	})
	if defined.Min > defined.Max || from == nil || !(e.form.size.box < math.MaxFloat32/2) {
		s.fail(errNotFinite)
	}
	if !s.spend(1 << 16 * (e.source.length + 1) / 4) {
		return element{}
	}
	c := fitCurve(from, defined)
	integer := s.add(unit{kind: intmodel.Lookup, sum: form{terms: []term{{from.unit, 1}}}, whole: true, curve: c, size: everywhere(math.Ldexp(c.size, c.outBits))})
	value := s.add(unit{kind: intmodel.Linear, sum: s.times(integer, math.Ldexp(1, -c.outBits)), size: everywhere(c.size), bits: leastActivationBits, copies: true})
	return element{kind: e.kind, form: value, source: from}
}

// fitCurve joins a source's values by as few straight pieces as a table holds. It is flat outside an interval, and 0 for NaN.
func fitCurve(from *source, within intmodel.Interval) *curve {
	missing := from.at(from.least())
	if math.IsNaN(missing) {
		missing = 0
	}
	first, last := from.at(within.Min), from.at(within.Max)
	c := &curve{size: max(math.Abs(first), math.Abs(last), math.Abs(missing))}
	var knots []int64
	for tolerance := max(c.size, math.SmallestNonzeroFloat32) / (1 << 22); knots == nil; tolerance *= 1.5 {
		knots = knotsWithin(tolerance, from, within)
	}
	// A piece's slope times its integers must fit too, however far those are from 0.
	largest, slopes := c.size, make([]float64, len(knots))
	for i := 1; i < len(knots); i++ {
		slopes[i] = (from.at(knots[i]) - from.at(knots[i-1])) / float64(knots[i]-knots[i-1])
		largest = max(largest, float64(math.Abs(slopes[i])*float64(max(-knots[i-1], knots[i]))))
	}
	c.outBits = exponentBelow(largest, mostSumBits-2)
	add := func(end int64, slope, value float64) {
		whole := nearest(slope, c.outBits)
		t := &c.table
		t.Cuts, t.Slopes, t.Intercepts = append(t.Cuts, end), append(t.Slopes, whole), append(t.Intercepts, nearest(value, c.outBits)-whole*end)
	}
	if from.missing {
		add(from.least(), 0, missing)
	}
	for i, knot := range knots {
		add(knot, slopes[i], from.at(knot))
	}
	c.table.Slopes, c.table.Intercepts = append(c.table.Slopes, 0), append(c.table.Intercepts, nearest(last, c.outBits))
	return c
}

// knotsWithin makes each piece as long as it can be, with its middle within a tolerance. It returns nil if that takes too many.
func knotsWithin(tolerance float64, from *source, within intmodel.Interval) []int64 {
	knots := []int64{within.Min}
	for start := within.Min; start < within.Max; start = knots[len(knots)-1] {
		if len(knots) == intmodel.MaxPieces-2 {
			return nil
		}
		value := from.at(start)
		further := sort.Search(int(within.Max-start-1), func(more int) bool {
			length := int64(more) + 2
			chord := value + float64(float64((from.at(start+length)-value)/float64(length))*float64(length/2))
			return math.Abs(from.at(start+length/2)-chord) > tolerance
		})
		knots = append(knots, start+1+int64(further))
	}
	return knots
}
