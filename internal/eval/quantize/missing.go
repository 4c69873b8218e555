package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A missing value is the integer just below its feature's scale, and a category is its place in a list. The integer
// model knows nothing of either: this file turns what the file does with them into steps and sums of those integers.

// maxTabulated bounds the integers of a feature whose values are looked up one by one.
const maxTabulated = 1024

var errMissing = errors.New("it computes with a feature that may be missing; put an imputer before that")

// takesMissing has the operators whose rules follow a NaN. What others make of one may depend on the runtime.
var takesMissing = []string{
	"Identity", "Flatten", "Reshape", "Squeeze", "Unsqueeze", "Transpose", "Slice", "Gather", "ArrayFeatureExtractor", "Concat", "Cast",
	"Add", "Sub", "Mul", "Div", "Neg", "Log", "Sqrt", "Scaler", "Imputer", "LabelEncoder", "IsNaN", "IsInf", "Where", "Expand", "Tile", "Pad",
	"Greater", "GreaterOrEqual", "Less", "LessOrEqual", "Equal", ensemble.ClassifierOp, ensemble.RegressorOp,
}

func (t tensor) mayBeNaN() bool {
	return slices.ContainsFunc(t.elements, func(e element) bool { return e.kind == optional })
}

// allowMissing makes a feature optional. Its form becomes that of a unit that is 0 where the value is missing.
// The feature's own integer is far from 0 there, and to cancel that in a real sum would add to the drift.
func (t *tracer) allowMissing(e element, s *wire.Scale) element {
	e.source.missing = true
	zeroed := t.moveMissing(e.source, 0)
	step := scale.Value(&wire.Scale{Decimals: s.Decimals}, 1)
	t.units[zeroed].size = bound{box: e.form.size.box / step}
	e.kind, e.form.terms = optional, []term{{zeroed, step}}
	return e
}

// moveMissing returns a whole unit that is a feature's integer, except that it is another where the feature is missing.
func (t *tracer) moveMissing(from *source, to int64) int {
	key := [2]int64{int64(from.unit), to}
	if _, known := t.moved[key]; !known {
		sum := form{terms: []term{{from.unit, 1}, {t.isMissing(from).source.unit, float64(to - from.least())}}}
		t.add(unit{kind: intmodel.Linear, sum: sum, whole: true, size: everywhere(float64(max(-from.low, from.high) + 1))})
		t.moved[key] = len(t.units) - 1
	}
	return t.moved[key]
}

// isMissing returns the number that is 1 where a source's feature is missing, and else 0.
func (t *tracer) isMissing(from *source) element {
	return t.within(from, []intmodel.Interval{{Min: from.least(), Max: from.least()}})
}

// derive returns what an operation with a constant makes of a: change is its effect on a form, and op on a number.
func (s step) derive(a element, change func(form) form, op func(float64) float64) element {
	if a.kind != optional {
		return element{form: change(s.number(a)), source: s.then(a.source, op)}.narrowed()
	}
	result := element{kind: optional, form: change(a.form), source: s.then(a.source, op)}
	if result.source == nil {
		s.fail(errMissing)
		return element{}
	}
	return result
}

// narrowed bounds an element's size by what the file gives at the ends of its scale. A year is small once it has been
// centred, and the operations after that round it by little. What it lost on the way stays in its noise.
func (e element) narrowed() element {
	if s := e.source; s != nil && !s.tabulated {
		if size := max(math.Abs(s.at(s.least())), math.Abs(s.at(s.low)), math.Abs(s.at(s.high))) + e.form.noise.box; size < e.form.size.box {
			e.form.size.box = size
		}
	}
	return e
}

// impute returns an element with a constant in place of NaN.
func (t *tracer) impute(e element, fill float64) element {
	if e.kind != optional {
		return e
	}
	filled := e.source.then(func(x float64) float64 {
		if math.IsNaN(x) {
			return fill
		}
		return x
	})
	switch {
	case filled == nil || math.IsNaN(fill):
		t.fail(errMissing)
		return element{}
	case filled.tabulated:
		return t.tabulate(filled)
	}
	// Where the feature is missing, the form is its bias.
	return element{form: t.combine([]form{e.form, t.isMissing(filled).form}, []float64{1, fill - e.form.bias}), source: filled}
}

func imputer(s step) []element {
	fills := s.floats("imputed_value_floats")
	if !math.IsNaN(s.float("replaced_value_float", 0)) || len(fills) == 0 {
		s.fail(errors.New("it replaces a value other than NaN"))
		return nil
	}
	if len(fills) != len(s.in[0].elements) {
		fills = fills[:1]
	}
	return s.each(func(i int, e element) element { return s.impute(e, fills[i%len(fills)]) })
}

// isNaN finds NaN only in an optional element, since tracing refuses a model that could make another.
func isNaN(s step) []element {
	return s.each(func(_ int, e element) element {
		if e.kind != optional {
			return constantElement(0)
		}
		return isGap(e.source)
	})
}

func isGap(from *source) element {
	return element{kind: class, test: &test{source: from, mode: never, ifNaN: true}}
}

// labelEncoder looks a feature's value up in a table, as to code its categories in a model's own way.
func labelEncoder(s step) []element {
	keys, values, otherwise := s.floats("keys_floats"), s.floats("values_floats"), s.float("default_float", 0)
	s.spend(termWork * len(keys))
	table := make(map[float64]float64, len(keys))
	for i, key := range keys {
		table[key] = values[i]
	}
	return s.each(func(_ int, e element) element {
		if e.test != nil {
			e = s.truth(e)
		}
		found := e.source.then(func(x float64) float64 {
			if value, ok := table[x]; ok {
				return value
			}
			return otherwise
		})
		if found == nil || found.high-found.low >= maxTabulated {
			s.fail(errors.New("it looks up something other than a feature's categories"))
			return element{}
		}
		found.tabulated = true
		return s.tabulate(found)
	})
}

// tabulate returns a source as the sum, over its unit's integers, of its value there times the test for that integer.
func (t *tracer) tabulate(from *source) element {
	e := element{source: from}
	if !t.spendOnTable(from) {
		return e
	}
	var tests []form
	var values []float64
	for n := from.least(); n <= from.high; n++ {
		switch value := from.at(n); {
		case math.IsNaN(value):
			e.kind = optional
		case value != 0:
			tests, values = append(tests, t.within(from, []intmodel.Interval{{Min: n, Max: n}}).form), append(values, value)
		}
	}
	e.form = t.combine(tests, values)
	return e
}

// spendOnTable counts the work of trying each of a source's integers.
func (n *network) spendOnTable(from *source) bool {
	return n.spend(32 * int(from.high-from.least()+1) * (from.length + 1))
}

// passes reports whether a number passes a test.
func (t test) passes(x float64) bool {
	switch {
	case math.IsNaN(x):
		return t.ifNaN
	case x < t.threshold:
		return t.mode == ensemble.AtMost || t.mode == ensemble.Below
	case x > t.threshold:
		return t.mode == ensemble.AtLeast || t.mode == ensemble.Above
	}
	return t.mode == ensemble.AtMost || t.mode == ensemble.AtLeast || t.mode == ensemble.Equal
}

// allPassing returns every integer that passes a test with one of some thresholds, that of a missing value included.
func (n *network) allPassing(t test, thresholds []float64) (intervals []intmodel.Interval) {
	last := t.low - 1 // of those that are tried one by one
	switch {
	case slices.ContainsFunc(thresholds, math.IsNaN):
		n.fail(errNotFinite)
	case t.tabulated && n.spendOnTable(t.source) && n.spend(int(t.high-t.low)*len(thresholds)):
		last = t.high
	case !t.tabulated && t.mode != never:
		for _, t.threshold = range thresholds {
			if passing := n.passing(t); passing.Min <= passing.Max {
				intervals = append(intervals, passing)
			}
		}
	}
	for i := t.least(); i <= last; i++ {
		x := t.at(i)
		for _, t.threshold = range thresholds {
			if t.passes(x) {
				intervals = append(intervals, intmodel.Interval{Min: i, Max: i})
				break
			}
		}
	}
	return intervals
}
