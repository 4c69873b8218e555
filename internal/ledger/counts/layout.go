// Package counts says what a hospital's report on a model holds, and what its
// proof must show, so that it is tied to the committed test set.
//
// A report's counts are, in order:
//
//   - the confusion matrix, row by row: a row for each true class, a column for
//     each predicted one;
//   - for two classes, the histogram of predicted risk: the bins of class 0's
//     records, then those of class 1's;
//   - the same two again for each subgroup, if the challenge has any;
//   - the lanes. Record i is in lane i mod the number of lanes, and a lane counts
//     how many of its records the model got right;
//   - the noise, if the challenge has any: see noise.go.
//
// The matrices and the histograms are decrypted, as sums over a cohort. Lanes never are.
//
// A hospital enrols with [Layout.EnrolmentCounts] and [Layout.EnrolmentStatement], and reports with
// [Layout.Count] and [Layout.Statement]. Members build the same statements from
// the ledger, and read a decrypted sum with [Layout.Split].
package counts

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// The limits of a layout.
const (
	MaxClasses = 100
	MaxBins    = binning.Max
)

// Layout is the shape of every report in one challenge, and the bins of one submission.
type Layout struct {
	Classes   int
	Bins      int  // of each class's histogram: 0, or for two classes an even number
	Lanes     int  // may be 0, and must be if PerRecord is set
	PerRecord bool // a lane for each record, so a report's size follows the hospital's
	Noisy     bool // reports carry noise, and no count is decrypted without it

	Groupings       []int  // how many subgroups each has
	LeastInSubgroup uint64 // how many records every hospital must hold of each

	// Binning is the submission's bins. Only counting and a report's statement need them.
	Binning *binning.Bins
}

// Fit returns the layout with exactly this many ciphertexts: the matrix, then for
// two classes as many bins as fit, then any noise, then lanes.
func Fit(classes, ciphertexts int, noisy bool) (Layout, error) {
	l := Layout{Classes: classes, Noisy: noisy}
	if err := l.Validate(); err != nil {
		return Layout{}, err
	}
	if least := l.Decrypted() + l.Noised(); ciphertexts < least {
		return Layout{}, fmt.Errorf("%d classes need at least %d ciphertexts, not %d", classes, least, ciphertexts)
	}
	switch room := ciphertexts - l.Decrypted(); {
	case classes == 2 && noisy:
		l.Bins = min(room/4, NoisyBins) &^ 1
	case classes == 2:
		l.Bins = min(room/2, MaxBins) &^ 1
	}
	l.Lanes = ciphertexts - l.Decrypted() - l.Noised()
	return l, l.Validate()
}

// Validate says what is wrong with the layout, if anything.
func (l Layout) Validate() error {
	switch {
	case l.Classes < 2 || l.Classes > MaxClasses:
		return fmt.Errorf("a challenge has 2 to %d classes, not %d", MaxClasses, l.Classes)
	case l.Bins < 0 || l.Bins > MaxBins || l.Bins%2 != 0:
		return fmt.Errorf("bins must be an even number from 0 to %d, not %d", MaxBins, l.Bins)
	case l.Bins > 0 && l.Classes != 2:
		return errors.New("only a challenge with two classes can have bins")
	case l.validateGroupings() != nil:
		return l.validateGroupings()
	case l.Lanes < 0 || l.Lanes > l.maxLanes():
		return fmt.Errorf("lanes must be from 0 to %d, not %d", l.maxLanes(), l.Lanes)
	case l.PerRecord && l.Lanes != 0:
		return errors.New("a per-record challenge has a lane for each record: leave lanes at 0")
	}
	return nil
}

// Admits says why a hospital with this many records cannot report, if it cannot.
// Ask at enrolment, so that every enrolled hospital has a statement.
func (l Layout) Admits(records uint64) error {
	switch err := l.Validate(); {
	case err != nil:
		return err
	case records == 0 || records > tally.MaxBound:
		return fmt.Errorf("a test set has 1 to %d records", uint64(tally.MaxBound))
	case l.PerRecord && records > uint64(l.maxLanes()):
		return fmt.Errorf("a test set in this per-record challenge has at most %d records", l.maxLanes())
	}
	return nil
}

// admitsReport is [Layout.Admits] for a report, which also needs its submission's bins.
func (l Layout) admitsReport(records uint64) error {
	if l.Binning.Len() != l.Bins {
		return fmt.Errorf("the challenge has %d bins, and the submission %d", l.Bins, l.Binning.Len())
	}
	return l.Admits(records)
}

// Decrypted returns how many of a report's counts, from the first, are decrypted.
func (l Layout) Decrypted() int { return l.part() * (1 + l.Subgroups()) }

// Part is the decrypted counts of all the records, or of one subgroup's. Both tables
// are indexed first by true class. The histogram is nil without bins.
type Part struct{ Matrix, Histogram [][]uint64 }

// Split divides decrypted counts into the part for all the records, and then one for each subgroup.
// They share decrypted's memory.
func (l Layout) Split(decrypted []uint64) (parts []Part, _ error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	if len(decrypted) != l.Decrypted() {
		return nil, fmt.Errorf("a score in this challenge has %d counts, not %d", l.Decrypted(), len(decrypted))
	}
	cells := l.Classes * l.Classes
	for counts := range slices.Chunk(decrypted, l.part()) {
		part := Part{Matrix: slices.Collect(slices.Chunk(counts[:cells], l.Classes))}
		if l.Bins > 0 {
			part.Histogram = slices.Collect(slices.Chunk(counts[cells:], l.Bins))
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// part returns how many counts a [Part] has.
func (l Layout) part() int { return l.Classes * (l.Classes + l.Bins) }

func (l Layout) maxLanes() int { return tally.MaxCiphertexts - l.Decrypted() - l.Noised() }

func (l Layout) lanes(records uint64) int {
	if l.PerRecord {
		return int(records)
	}
	return l.Lanes
}

// These give a count's place in a report.
func (l Layout) cell(label, predicted int) int { return label*l.Classes + predicted }
func (l Layout) bin(label, bin int) int        { return l.Classes*l.Classes + label*l.Bins + bin }
func (l Layout) lane(lane int) int             { return l.Decrypted() + lane }
