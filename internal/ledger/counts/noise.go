package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// In a challenge with noise, a report ends with one more ciphertext for each noised count. The counts
// before them are the true ones, under the same constraints and the same proof of inference as without noise.
//
// The noised counts are the histograms, or the matrices if there are no bins. Only they are decrypted, and
// only with their noise. A matrix follows from its histogram, so decrypting both would cost twice as much privacy.

// NoisyBins is how many bins a challenge with noise has by default. Each further bin adds noise to every figure.
const NoisyBins = 32

// Tables returns in how many of the noised counts each record is.
func (l Layout) Tables() int { return 1 + len(l.Groupings) }

// Noised returns how many counts get noise, which is how many ciphertexts hold it.
func (l Layout) Noised() int {
	if !l.Noisy {
		return 0
	}
	return l.noisedInPart() * (1 + l.Subgroups())
}

func (l Layout) noisedInPart() int {
	if l.Bins > 0 {
		return l.Classes * l.Bins
	}
	return l.Classes * l.Classes
}

// NoisedPlaces returns the places in a report of the counts that get noise, or nil if none does.
func (l Layout) NoisedPlaces() (places []int) {
	if !l.Noisy {
		return nil
	}
	for end := l.part(); end <= l.Decrypted(); end += l.part() {
		for place := end - l.noisedInPart(); place < end; place++ {
			places = append(places, place)
		}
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

// AddNoise extends a report's statement to its noise, each of which must be from 0 to bound.
func (l Layout) AddNoise(s *tally.Statement, bound uint64) {
	s.Bounds = append(s.Bounds, slices.Repeat([]uint64{bound}, l.Noised())...)
}

// NoisyPart is a [Part] with noise, so a count may be negative.
type NoisyPart struct{ Matrix, Histogram [][]int64 }

// SplitNoisy is [Layout.Split] for the counts of a score with noise, once the noise's mean has been taken off.
// It needs the submission's bins.
func (l Layout) SplitNoisy(signed []int64) (parts []NoisyPart, _ error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	if len(signed) != l.Noised() || !l.Noisy {
		return nil, fmt.Errorf("a score in this challenge has %d counts with noise, not %d", l.Noised(), len(signed))
	}
	for counts := range slices.Chunk(signed, l.noisedInPart()) {
		rows := slices.Collect(slices.Chunk(counts, len(counts)/l.Classes))
		if l.Bins == 0 {
			parts = append(parts, NoisyPart{Matrix: rows})
			continue
		}
		part := NoisyPart{Matrix: [][]int64{{0, 0}, {0, 0}}, Histogram: rows}
		for label, row := range rows {
			for bin, count := range row {
				part.Matrix[label][l.Binning.Class(bin)] += count
			}
		}
		parts = append(parts, part)
	}
	return parts, nil
}
