package privacy

import (
	"sort"
)

// A Width says how much noise each hospital adds to each count of a score: the sum of four
// integers, each uniform from 0 to twice the width.
//
// Training's Gaussian noise must be allowed to reach 14σ, and this reaches 3.5σ. That matters for
// a score, since a hospital that cheats can send the extremes. The sum over a cohort is at least
// 16 uniform integers, and so close enough to a Gaussian to be charged as one, with 2% added.
type Width uint32

const (
	// MinWidth keeps the ends of the sum's range, where a record would show, far less likely than δ.
	MinWidth Width = 2
	// FewestScores is among how many scores a budget must be shared at least. Narrow noise has lighter tails than a
	// Gaussian, and only the sum of several scores' losses is close enough to one: a single score would exceed δ.
	FewestScores = 16
	// MinScoreDelta is the least δ for which the tests confirm that charge by an exact convolution.
	MinScoreDelta = 1e-8

	maxWidth         = 1 << 20
	uniforms         = 4
	surchargePercent = 102
)

// WidthFor returns the least width at which a score over so many hospitals costs at most cost, which must be positive.
func WidthFor(cost uint64, tables, hospitals int) Width {
	return MinWidth + Width(sort.Search(maxWidth, func(i int) bool { return (MinWidth+Width(i)).Cost(tables, hospitals) <= cost }))
}

// Cost returns the cost of a score over at least two hospitals, if each record counts in one cell of so many tables.
//
// Replacing a record moves two cells of each table by one, so ρ = tables / variance. The variance leaves one
// hospital's noise out, so that the guarantee holds against any one hospital, which knows its own.
func (w Width) Cost(tables, hospitals int) uint64 {
	above := 3 * uint64(tables) * costUnit / 100 * surchargePercent
	below := uint64(hospitals-1) * w.tripleVariance()
	return (above + below - 1) / below
}

// tripleVariance is three times the variance of one hospital's noise, which makes it an integer.
func (w Width) tripleVariance() uint64 { return uniforms * uint64(w) * uint64(w+1) }
