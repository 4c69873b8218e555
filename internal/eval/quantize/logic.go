package quantize

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
)

// Exporters fill a gap in many ways, with tests for infinity and for NaN that they negate and join. The rules here
// work out what is certain, so that [where] is left with a constant or a plain test for a gap.

func truthElement(holds bool) element {
	if holds {
		return constantElement(1)
	}
	return constantElement(0)
}

// isInf finds infinity only in a constant, since features are finite and a model that could overflow is refused.
func isInf(s step) []element {
	detects := func(name string) bool { return s.attribute(name) == nil || s.attribute(name).GetI() != 0 }
	return s.each(func(_ int, e element) element {
		if e.kind == exponential || e.kind == logShare {
			s.number(e) // these have no bound, and this says why they are refused
		}
		x := e.form.bias
		return truthElement(e.kind == constant && ((math.IsInf(x, 1) && detects("detect_positive")) || (math.IsInf(x, -1) && detects("detect_negative"))))
	})
}

// isPresent returns the test that every number passes, and NaN does not.
func isPresent(from *source) element {
	return element{kind: class, test: &test{source: from, mode: ensemble.AtLeast, threshold: math.Inf(-1)}}
}

func (t *test) isForGap() bool { return t != nil && t.mode == never }

func (t *test) isForPresence() bool {
	return t != nil && t.mode == ensemble.AtLeast && math.IsInf(t.threshold, -1)
}

// sharesGaps reports whether an element is NaN for just those records for which a test's own number is.
func (t *test) sharesGaps(e element) bool {
	if t.source == e.source {
		return true
	}
	return e.kind == optional && t.unit == e.source.unit && !t.tabulated && !e.source.tabulated && math.IsNaN(t.at(t.least()))
}

func not(s step) []element {
	return s.each(func(_ int, e element) element {
		switch {
		case e.kind == constant:
			return truthElement(e.form.bias == 0)
		case e.test.isForGap():
			return isPresent(e.test.source)
		case e.test.isForPresence():
			return isGap(e.test.source)
		}
		return element{kind: class, among: []form{s.number(e), constantForm(0.5)}}
	})
}

// atLeast returns the rule that so many of two conditions hold: 1 for Or, and 2 for And.
func atLeast(count float64) func(s step, a, b element) element {
	return func(s step, a, b element) element {
		if a.kind == constant {
			a, b = b, a
		}
		switch {
		case b.kind != constant:
			return element{kind: class, among: []form{constantForm(count - 0.5), s.plus(s.number(a), s.number(b))}}
		case count-b.form.bias == 1:
			return a
		}
		return b
	}
}
