package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// In a challenge with noise, a report ends with one more ciphertext for each noised count. The counts
// before them are the true ones, under the same constraints and the same proof of inference as without noise.
//
// The noised counts are the histograms, the matrices of tables without bins, and then the sums. Only they are decrypted, and
// only with their noise. A matrix follows from its histogram, so decrypting both would cost twice as much privacy.
// A table of errors or digits is never decrypted: its sums take its place.

// NoisyBins is the most bins that a challenge with noise has by default. Each further bin adds noise to every figure.
const NoisyBins = 32

// CountsPerRecord returns in how many of the noised counts each record is: one in each table, for all the records and for one
// subgroup of each grouping. The noise's variance must grow with it. A loss is charged as so many tables as it has parts.
func (l Layout) CountsPerRecord() int {
	tables := len(l.shown())
	for _, table := range l.Tables {
		if table.GivesLoss() {
			tables += int(table.Loss.Parts)
		}
	}
	return tables * (1 + len(l.Groupings))
}

// Noised returns how many counts get noise, which is how many ciphertexts hold it.
func (l Layout) Noised() int {
	if !l.Noisy {
		return 0
	}
	return l.noisedInPart()*(1+l.Subgroups()) + len(l.Sums())
}

func (l Layout) noisedInPart() int {
	return lists.SumOf(l.shown(), func(table section) int { return table.noised })
}

// NoisedPlaces returns the places in a report of the counts that get noise, or nil if none does.
func (l Layout) NoisedPlaces() (places []int) {
	if !l.Noisy {
		return nil
	}
	sections, part := l.shown(), l.part()
	for first := 0; first < l.Decrypted(); first += part {
		for _, s := range sections {
			for place := s.firstNoised; place < s.firstNoised+s.noised; place++ {
				places = append(places, first+place)
			}
		}
	}
	for sum := range l.Sums() {
		places = append(places, l.Decrypted()+sum)
	}
	return places
}

// Published returns how many counts a score has on the ledger.
func (l Layout) Published() int {
	if l.Noisy {
		return l.Noised()
	}
	return l.Decrypted()
}

// NoiseWidths returns the width of each noised count's noise, in a tally that has this one.
func (l Layout) NoiseWidths(width privacy.Width) (widths []privacy.Width) {
	if !l.Noisy {
		return nil
	}
	for _, s := range l.shown() {
		own := width
		if sharesItsCost(s.Table) {
			own = width.AtHalfCost()
		}
		widths = append(widths, slices.Repeat([]privacy.Width{own}, s.noised)...)
	}
	return append(slices.Repeat(widths, 1+l.Subgroups()), l.SumWidths(width)...)
}

// Width returns the noise of a tally that states this width.
func (l Layout) Width(stated uint32) privacy.Width {
	if l.Study {
		return privacy.StudyWidth(stated)
	}
	return privacy.Width(stated)
}

// Units returns by how much each noised count is multiplied before its noise is added, or nil if none is.
func (l Layout) Units(width privacy.Width) []uint64 {
	if !l.Study {
		return nil
	}
	return lists.Map(l.NoiseWidths(width), privacy.Width.Unit)
}

// AddNoise extends a report's statement to its noise, in a tally that has this width.
func (l Layout) AddNoise(s *tally.Statement, width privacy.Width) {
	for _, own := range l.NoiseWidths(width) {
		s.Bounds = append(s.Bounds, own.Bound())
	}
}

// NoisyPart is a [Part] with noise, so a count may be negative.
type NoisyPart struct{ Matrix, Histogram [][]int64 }

// SplitNoisy is [Layout.Split] for the counts of a score with noise, once the noise's mean has been taken off.
// It needs the submission's bins. It leaves out the sums, which are the last counts.
func (l Layout) SplitNoisy(signed []int64) (parts [][]NoisyPart, _ error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	if len(signed) != l.Noised() || !l.Noisy {
		return nil, fmt.Errorf("a score in this challenge has %d counts with noise, not %d", l.Noised(), len(signed))
	}
	sections := l.shown()
	for counts := range slices.Chunk(signed[:len(signed)-len(l.Sums())], l.noisedInPart()) {
		byTable := make([]NoisyPart, len(sections))
		for t, s := range sections {
			cells := s.Rows * s.Columns
			byTable[t], counts = s.noisyPart(rowsOf(counts[:cells], s.Columns)), counts[cells:]
		}
		parts = append(parts, byTable)
	}
	return parts, nil
}

// noisyPart works out the matrix of a table of risk from its histogram.
func (s *section) noisyPart(rows [][]int64) NoisyPart {
	switch {
	case s.Kind == target.Class:
		return NoisyPart{Matrix: rows}
	case !s.HasClasses():
		return NoisyPart{Histogram: rows}
	}
	part := NoisyPart{Matrix: [][]int64{{0, 0}, {0, 0}}, Histogram: rows}
	for label, row := range rows {
		for bin, count := range row {
			part.Matrix[label][s.classOf(bin)] += count
		}
	}
	return part
}
