package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A log loss or a Brier score of more than two classes is a sum, with exact counts too.

// typicalOfBlind is the share of the loss of ignoring the patient that a forecast assumes.
const typicalOfBlind = 0.7

// over returns the metric as these tables have it. A Brier score over classes can pass 1.
func (m *Metric) over(tables ...target.Table) *Metric {
	if !slices.ContainsFunc(tables, func(t target.Table) bool { return m.isOverClasses(t.Target) }) {
		return m
	}
	wider := *m
	wider.unbounded = true
	return &wider
}

// addDigits takes the two tables of such a loss. They do not show how the digits go together, so their spreads are added.
func (c *Counts) addDigits(high, low [][]uint64) {
	l := loss.Of(c.Target)[0]
	var sum, spread float64
	for place, t := range []*table{tableOf(low, nil), tableOf(high, nil)} {
		var digits, squares float64
		for digit, records := range t.columns {
			digits, squares = digits+float64(records*float64(digit)), squares+float64(records*square(float64(digit)))
		}
		worth, records := math.Ldexp(1, place*target.LowBits(c.Target)), max(t.total, 2)
		sum, spread = sum+float64(worth*digits), spread+float64(worth*root((squares-square(digits)/records)/(records-1)))
	}
	c.Totals, c.spread = []Sum{{Figure: l.Figure, Total: int64(sum)}}, new(spread*stepOf(l))
}

// blindLossOverClasses returns the least mean loss of a model that gives every record the same risks.
func (t *table) blindLossOverClasses() (mean float64) {
	terms, shares := t.terms.Loss, make([]float64, len(t.rows))
	for class, records := range t.rows {
		shares[class] = max(records, 0) / t.total
	}
	if terms.Rule == wire.Loss_RULE_BRIER {
		return max(1-dot(shares, shares), 0)
	}
	inAll := max(dot(shares, terms.Weights[:len(shares)]), math.SmallestNonzeroFloat32)
	for class, share := range shares {
		weighted := share * terms.Weights[class]
		mean -= float64(weighted * binning.Log(min(max(weighted/inAll, terms.Clip), 1-terms.Clip)))
	}
	return mean
}
