package metrics

import "maps"

// Class holds the figures of one class against all the others.
type Class struct {
	Sensitivity *float64 `json:"sensitivity"`
	Specificity *float64 `json:"specificity"`
	PPV         *float64 `json:"ppv"`
	NPV         *float64 `json:"npv"`
	F1          *float64 `json:"f1"`
	// AUROC is set if there are more than two classes, and each has a table of risk.
	AUROC *float64 `json:"auroc,omitempty"`
	// These are as in [Metrics]. Version 1 of the figures has neither.
	Intervals map[string]Interval `json:"intervals,omitempty"`
	LeftOut   map[string]string   `json:"left_out,omitempty"`
}

// classOf gives a class the figures of the matrix in which it is the positive one, so they are left out on the same terms as a score's own.
func classOf(t *table, c int) Class {
	side := func(class int) int { return int(one(class == c)) }
	s := samples{t.merged(side, side), t.merged(side, side)}
	if t.noise.draws == nil || !t.method.IgnoresUnseen {
		padMatrix(s.padded)
	}
	m, doubts := compute(map[source]samples{binaryMatrix: s})
	m = m.withheld(doubts)
	if len(m.Intervals) == 0 {
		m.Intervals = nil
	}
	return Class{Sensitivity: m.Sensitivity, Specificity: m.Specificity, PPV: m.PPV, NPV: m.NPV, F1: m.F1, Intervals: m.Intervals, LeftOut: m.LeftOut}
}

// Figures returns the class's figures in the form that a score's have.
func (c Class) Figures() *Metrics {
	return &Metrics{Sensitivity: c.Sensitivity, Specificity: c.Specificity, PPV: c.PPV, NPV: c.NPV, F1: c.F1, AUROC: c.AUROC, Intervals: c.Intervals, LeftOut: c.LeftOut}
}

// withAUROC returns a copy that has the AUROC of the class's own table of risk.
func (c Class) withAUROC(risk *Metrics) Class {
	const name = "auroc"
	c.AUROC = risk.AUROC
	if ends, found := risk.Intervals[name]; found {
		c.Intervals = with(c.Intervals, name, ends)
	}
	if reason, found := risk.LeftOut[name]; found {
		c.LeftOut = with(c.LeftOut, name, reason)
	}
	return c
}

// with returns a copy of a map that has one more entry.
func with[V any](entries map[string]V, name string, value V) map[string]V {
	more := map[string]V{name: value}
	maps.Copy(more, entries)
	return more
}
