package quantize

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
)

// A source gives a number exactly as the file computes it, as a monotonic function of one unit's
// integer. A comparison of such a number with a constant is then a comparison of that integer,
// which agrees with the file's even for a record that lies on the threshold.
type source struct {
	unit      int
	low, high int64
	at        func(n int64) float64
	length    int  // of the chain of operations
	missing   bool // the integer below low stands for a missing value, at which the function need not be monotonic
	tabulated bool // the function is not monotonic at all, and has few enough integers to try each
}

// least returns the least integer that the source's unit can have.
func (s *source) least() int64 {
	if s.missing {
		return s.low - 1
	}
	return s.low
}

// maxChain bounds the time of one call of a source. A scaler takes two operations.
const maxChain = 16

// then returns the source of op's result. Like s, it may be nil.
func (s *source) then(op func(float64) float64) *source {
	if s == nil || s.length == maxChain {
		return nil
	}
	next := *s
	next.at, next.length = func(n int64) float64 { return op(s.at(n)) }, s.length+1
	return &next
}

// A test compares a source with a constant.
type test struct {
	*source
	mode      ensemble.Mode // not NotEqual
	threshold float64
	ifNaN     bool // whether NaN passes
}

// never is the mode of a test that no number passes.
const never = ensemble.Leaf

// mirrored has the mode that gives the same answer if the two sides change places, or both change sign.
var mirrored = [...]ensemble.Mode{
	ensemble.AtMost: ensemble.AtLeast, ensemble.AtLeast: ensemble.AtMost, ensemble.Below: ensemble.Above, ensemble.Above: ensemble.Below, ensemble.Equal: ensemble.Equal,
}

// passing returns the integers on the scale that pass a test of a monotonic source. The interval's Max is 1 below its Min if there are none.
func (n *network) passing(t test) intmodel.Interval {
	if math.IsNaN(t.threshold) {
		n.fail(errNotFinite)
	}
	n.spend(16 * (t.length + 1))
	sign := 1.0
	if t.at(t.low) > t.at(t.high) {
		sign, t.mode = -1, mirrored[t.mode]
	}
	first := func(orEqual bool) int64 { // to be above the threshold
		return t.low + int64(sort.Search(int(t.high-t.low)+1, func(i int) bool {
			x := t.at(t.low + int64(i))
			return sign*x > sign*t.threshold || (orEqual && x == t.threshold)
		}))
	}
	switch t.mode {
	case ensemble.AtMost, ensemble.Below:
		return intmodel.Interval{Min: t.low, Max: first(t.mode == ensemble.Below) - 1}
	case ensemble.AtLeast, ensemble.Above:
		return intmodel.Interval{Min: first(t.mode == ensemble.AtLeast), Max: t.high}
	}
	return intmodel.Interval{Min: first(true), Max: first(false) - 1}
}

// anyOf returns the number that is 1 if a source passes a test with one of some thresholds, and else 0.
// There may be several only for a test of equality.
func (t *tracer) anyOf(each test, thresholds ...float64) element {
	return t.within(each.source, t.allPassing(each, thresholds))
}

// within returns the number that is 1 if a source's integer is in one of some intervals, which are equal or apart, and else 0.
func (t *tracer) within(from *source, intervals []intmodel.Interval) element {
	slices.SortFunc(intervals, func(a, b intmodel.Interval) int { return cmp.Compare(a.Min, b.Min) })
	intervals = slices.Compact(intervals)
	key := fmt.Sprint(from.unit, intervals)
	if _, known := t.sets[key]; !known {
		var steps []form
		var signs []float64
		for _, i := range intervals {
			steps, signs = append(steps, t.isAbove(from, i.Min-1), t.isAbove(from, i.Max)), append(signs, 1, -1)
		}
		t.add(unit{kind: intmodel.Linear, sum: t.combine(steps, signs), whole: true, size: everywhere(1)})
		t.sets[key] = len(t.units) - 1
	}
	return element{form: t.formOf(t.sets[key]), source: &source{unit: t.sets[key], high: 1, at: func(n int64) float64 { return float64(n) }}}
}

// isAbove returns the form that is 1 if a source's integer is above a threshold, and else 0.
func (t *tracer) isAbove(from *source, threshold int64) form {
	switch {
	case threshold < from.least():
		return constantForm(1)
	case threshold >= from.high:
		return form{}
	}
	key := [2]int64{int64(from.unit), threshold}
	if _, known := t.steps[key]; !known {
		t.add(unit{kind: intmodel.Step, sum: form{terms: []term{{from.unit, 1}}, bias: float64(-threshold)}, whole: true, size: everywhere(1)})
		t.steps[key] = len(t.units) - 1
	}
	return t.formOf(t.steps[key])
}

// truth returns a test, or a class among two, as the number 0 or 1.
func (t *tracer) truth(e element) element {
	if e.test != nil {
		return t.anyOf(*e.test, e.test.threshold)
	}
	return element{form: t.add(unit{kind: intmodel.Step, sum: t.testable(t.minus(e.among[1], e.among[0])), size: everywhere(1)})}
}

// testable returns a sum that is about to be compared with a threshold, and fails unless it is made of features and
// exact tests of them. An activation or a tree gives one value for a whole region of records. If that value is on
// the threshold, a rounding error decides for all of them at once, where the drift allows only for a threshold that moves a little.
func (t *tracer) testable(sum form) form {
	t.comparesSums = true
	if slices.ContainsFunc(sum.terms, func(term term) bool { return term.unit >= t.features && !t.units[term.unit].whole }) {
		t.fail(errors.New("it compares what an activation, a tree or a comparison of sums gave, which rounding could change for many records at once; test features, or sums of them"))
	}
	return sum
}

func compare(mode ensemble.Mode) func(s step, a, b element) element {
	return func(s step, a, b element) element {
		if mode == ensemble.Equal && a.source != nil && a.source == b.source {
			return isPresent(a.source)
		}
		mode, result := mode, element{kind: class}
		if a.kind == constant || (b.kind != constant && mode == ensemble.Below) {
			a, b, mode = b, a, mirrored[mode]
		}
		if a.source != nil && b.kind == constant {
			result.test = &test{source: a.source, mode: mode, threshold: b.form.bias}
		}
		switch {
		case (a.kind == truncated || a.kind == optional) && result.test != nil:
		case mode == ensemble.Above:
			result.among = s.contest(b, a)
		case mode == ensemble.Below:
			result.among = s.contest(a, b)
		case result.test == nil:
			s.fail(errors.New("it asks whether a sum is equal to something, which rounding could change; use Greater or Less"))
		}
		return result
	}
}

// contest returns two forms, of which the second is the greater just when b is above a.
func (t *tracer) contest(a, b element) []form {
	logit := func(e element) form {
		if e.kind == constant {
			// The runtime's sigmoid is off by up to 2.4 roundoffs, and the flatter it is at the threshold, the more of a logit that hides.
			risk := e.form.bias
			return t.noisy(constantForm(logitOf(risk)), everywhere(4*roundoff/(risk*(1-risk))))
		}
		return e.form
	}
	isRisk := func(e element) bool { return e.kind == constant && e.form.bias > 0.001 && e.form.bias < 0.999 }
	if (a.kind == sigmoid && isRisk(b)) || (isRisk(a) && b.kind == sigmoid) {
		return []form{logit(a), logit(b)}
	}
	return []form{t.number(a), t.number(b)}
}

func where(s step) []element {
	out, yes, no := s.spread(0), s.spread(1), s.spread(2)
	for i := 0; i < len(out) && s.err == nil; i++ {
		switch condition := out[i]; {
		case condition.kind == constant && condition.form.bias != 0:
			out[i] = yes[i]
		case condition.kind == constant:
			out[i] = no[i]
		case yes[i].kind == constant && condition.test.isForGap() && condition.test.sharesGaps(no[i]):
			out[i] = s.impute(no[i], yes[i].form.bias)
		case no[i].kind == constant && condition.test.isForPresence() && condition.test.sharesGaps(yes[i]):
			out[i] = s.impute(yes[i], no[i].form.bias)
		case yes[i].kind == constant && no[i].kind == constant && isReal(s.elem):
			out[i] = element{form: s.line(s.number(condition), yes[i].form.bias-no[i].form.bias, no[i].form.bias)}
		default:
			s.fail(errors.New("it chooses between things that depend on the record"))
		}
	}
	return out
}

func oneHot(s step) (out []element) {
	for _, e := range s.in[0].elements {
		if e.source == nil || !(e.form.size.box < math.MaxInt32) {
			s.fail(errors.New("it encodes something other than one feature"))
			return nil
		}
		whole := e.source.then(math.Trunc)
		for _, category := range s.attribute("cats_int64s").GetInts() {
			if whole != nil && s.err == nil {
				out = append(out, s.anyOf(test{source: whole, mode: ensemble.Equal}, float64(category)))
			}
		}
	}
	return out
}
