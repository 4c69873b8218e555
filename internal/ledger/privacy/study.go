package privacy

import (
	"math"
	"math/big"
	"sort"
)

// A study has so few scores that each takes a large part of the budget. Sums of uniform integers cannot pay for that: their
// tails are too light, and their least width is more than is needed. So a study's scores get the discrete Gaussian
// of training, whose cost is a theorem. Each count is first multiplied by StudyUnit, so that its noise can be less than one record.

const (
	// StudyUnit is what one record adds to a count of a study, as that is decrypted.
	StudyUnit = 1 << 10
	// MinStudySigma is the least σ that a hospital adds in a study.
	MinStudySigma = minSigma
	maxStudySigma = 1 << 30 // no report could prove its bound

	// These lie above the 32 bits of a width that a tally states.
	gaussian Width = 1 << 32
	inUnits  Width = 1 << 33
)

// StudyWidth returns the width of a study's counts, where each hospital's noise has this σ.
func StudyWidth(sigma uint32) Width { return Width(sigma) | gaussian | inUnits }

// GaussianWidth returns the width of sums whose steps are fine enough as they are, where each hospital's noise has this σ.
func GaussianWidth(sigma uint32) Width { return Width(sigma) | gaussian }

// GaussianCost is the converse of [Sigma]: what a sum costs if each of so many parties adds noise of this σ.
func GaussianCost(sensitivity, sigma uint64, parties int) uint64 {
	return gaussianCost(product(sensitivity, sensitivity), sigma, parties)
}

// CostOfSums returns what so many sums with this noise cost together, if a record moves each by up to so many steps.
func (w Width) CostOfSums(sums int, steps uint64, hospitals int) uint64 {
	return gaussianCost(product(uint64(sums), steps, steps), uint64(w.Stated()), hospitals-1)
}

// gaussianCost is ρ = Δ² / (2 · parties · σ²), given Δ².
func gaussianCost(squared *big.Int, sigma uint64, parties int) uint64 {
	if sigma == 0 || parties < 1 {
		return math.MaxUint64
	}
	cost := divideUp(squared.Mul(squared, big.NewInt(costUnit/2)), product(uint64(parties), sigma, sigma))
	if !cost.IsUint64() {
		return math.MaxUint64
	}
	return cost.Uint64()
}

// StudyWidthFor is [WidthFor] in a study.
func StudyWidthFor(cost uint64, tables, hospitals int) Width {
	least := StudyWidth(MinStudySigma)
	return least + Width(sort.Search(maxStudySigma, func(i int) bool { return (least+Width(i)).Cost(tables, hospitals) <= cost }))
}

// Stated returns the number that a tally states: the σ in a study, and otherwise the width itself.
func (w Width) Stated() uint32 { return uint32(w) }

// Unit returns by how much a count is multiplied before this noise is added.
func (w Width) Unit() uint64 {
	if w&inUnits != 0 {
		return StudyUnit
	}
	return 1
}

// Signed returns a count, given its plaintext over so many hospitals: without the noise's mean, and to the nearest record.
func (w Width) Signed(plaintext uint64, hospitals int) int64 {
	unit, mean := w.Unit(), w.Mean()*uint64(hospitals)
	// Whole units are added and taken off again, so that what is divided is not negative.
	return int64((plaintext+unit-mean%unit+unit/2)/unit) - int64(mean/unit) - 1
}

func (w Width) isGaussian() bool { return w&gaussian != 0 }

func product(factors ...uint64) *big.Int {
	p := big.NewInt(1)
	for _, factor := range factors {
		p.Mul(p, new(big.Int).SetUint64(factor))
	}
	return p
}

func divideUp(above, below *big.Int) *big.Int {
	return above.Add(above, below).Sub(above, big.NewInt(1)).Div(above, below)
}

// Root returns the square root of a product over a divisor, rounded up.
func Root(divisor uint64, factors ...uint64) uint64 {
	square := divideUp(product(factors...), product(max(divisor, 1)))
	root := new(big.Int).Sqrt(square).Uint64()
	if product(root, root).Cmp(square) < 0 {
		root++
	}
	return root
}

func (w Width) studyCost(tables, hospitals int) uint64 {
	return gaussianCost(product(2, uint64(tables), StudyUnit, StudyUnit), uint64(w.Stated()), hospitals-1)
}

// studyForSums leaves the sums as they are, since a record's steps are fine enough.
func (w Width) studyForSums(moved int, steps uint64, tables int) Width {
	sigma := uint64(w.Stated())
	least := Root(2*uint64(tables)*StudyUnit*StudyUnit, uint64(moved), steps, steps, sigma, sigma)
	return Width(min(max(least, MinStudySigma), maxStudySigma)) | gaussian
}

// studySigma includes the rounding in [Width.Signed].
func (w Width) studySigma(hospitals int) float64 {
	sigma := float64(w.Stated()) / float64(w.Unit())
	variance := float64(hospitals) * sigma * sigma
	if w.Unit() > 1 {
		variance += 1.0 / 12
	}
	return math.Sqrt(variance)
}
