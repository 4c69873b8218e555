// Package counts says what a hospital's report on a model holds, and what its
// proof must show, so that it is tied to the committed test set.
//
// A report's counts are, in order:
//
//   - for each of the challenge's tables (see package target), row by row: its confusion
//     matrix if it has classes, and then its histogram if it has bins or errors, or for a region of a mask its records and totals;
//   - the same again for each subgroup, if the challenge has any;
//   - with noise, the sums of any losses: see sums.go;
//   - the lanes. Record i is in lane i mod the number of lanes, and a lane counts
//     how many of its records the model gave the right class in the first table;
//   - the adjustments, if patients may withdraw: see withdrawal.go;
//   - from format 3 on, the slack in any inequalities: see slack.go;
//   - the noise, if the challenge has any: see noise.go.
//
// A pair of models has tables and sums of its own, in the same order: see pair.go.
//
// The matrices and the histograms are decrypted, as sums over a cohort. Lanes never are.
//
// A record has a kind in each table, which is its row with its subgroups, and a model gives it an outcome
// there, which is its column. Lists of these hold one record after another, each with an entry for every table.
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
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Layout is the shape of every report in one challenge, and the bins of one submission.
type Layout struct {
	Tables    []target.Table
	Lanes     int  // may be 0, and must be if PerRecord is set
	PerRecord bool // a lane for each record, so a report's size follows the hospital's
	Noisy     bool // reports carry noise, and no count is decrypted without it
	Study     bool // that noise is Gaussian: see [privacy.StudyWidth]

	// Withdrawals is how many records each hospital may leave out, which takes noise. Withdrawn has the places
	// of one hospital's among its records, and only counting needs them.
	Withdrawals uint64
	Withdrawn   []int
	// Private is for a hospital's own results, whose tables simply lack those. No report can hold such counts.
	Private bool

	Groupings       []int  // how many subgroups each has
	LeastInSubgroup uint64 // how many records every hospital must hold of each

	// Stated has one hospital's rounded size of each subgroup: see sizes.go. Only an enrolment needs them,
	// and without them it proves no more than LeastInSubgroup.
	Stated []uint64

	// Binning has the submission's bins for each table, or nil for a table that has none.
	// Only counting and a report's statement need them.
	Binning []*binning.Bins
	// Second is the same for the second model of a pair: see pair.go.
	Second []*binning.Bins
	// Integers are the scores of a model's masks, which only counting needs: each record's in turn, for each loss of each region.
	Integers []uint32
}

// Fit returns the layout for one label with exactly this many ciphertexts: the matrix, then for
// two classes as many bins as fit, then any noise, then lanes.
func Fit(classes, ciphertexts int, noisy bool) (Layout, error) {
	targets := []*wire.Target{target.Numbered(classes, 0)}
	if err := target.Check(targets); err != nil {
		return Layout{}, err
	}
	l := Layout{Tables: target.Tables(targets), Noisy: noisy}
	if least := l.Decrypted() + l.Noised(); ciphertexts < least {
		return Layout{}, fmt.Errorf("%d classes need at least %d ciphertexts, not %d", classes, least, ciphertexts)
	}
	switch room := ciphertexts - l.Decrypted(); {
	case classes == 2 && noisy:
		targets[0].Bins = uint32(min(room/4, NoisyBins) &^ 1)
	case classes == 2:
		targets[0].Bins = uint32(min(room/2, target.MaxBins) &^ 1)
	}
	l.Tables = target.Tables(targets)
	l.Lanes = ciphertexts - l.Decrypted() - l.Noised()
	return l, l.Validate()
}

// Validate says what is wrong with the layout, if anything. Its tables must be those of targets that passed [target.Check].
func (l Layout) Validate() error {
	if len(l.Tables) == 0 {
		return errors.New("a challenge has at least one target")
	}
	switch err := l.validateGroupings(); {
	case err != nil:
		return err
	case l.Noisy && slices.ContainsFunc(l.Tables, func(t target.Table) bool { return t.Kind == target.Error && t.Loss == nil }):
		return errors.New("with noise, a number's errors must be clipped, since noise in the columns of the largest would swamp the rest")
	case l.Withdrawals > 0 && l.maxLanes() < 0:
		return errors.New("a report has no room for withdrawals; use fewer subgroups or bins, or leave withdrawals out")
	case l.Lanes < 0 || l.Lanes > l.maxLanes():
		return fmt.Errorf("lanes must be from 0 to %d, not %d", l.maxLanes(), l.Lanes)
	case l.PerRecord && l.Lanes != 0:
		return errors.New("a per-record challenge has a lane for each record: leave lanes at 0")
	case (l.PerRecord || l.Lanes > 0) && !l.Tables[0].HasClasses():
		return errors.New("lanes count the records that got the right class, and the first target has no classes: leave out lanes and per_record")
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
	case records > l.MostSummed(tally.MaxBound, 0, 0):
		return fmt.Errorf("a test set in this challenge has at most %d records, for the steps of its loss", l.MostSummed(tally.MaxBound, 0, 0))
	case l.PerRecord && records > uint64(l.maxLanes()):
		return fmt.Errorf("a test set in this per-record challenge has at most %d records", l.maxLanes())
	}
	return nil
}

// admitsReport is [Layout.Admits] for a report, which also needs its submission's bins.
func (l Layout) admitsReport(records uint64) error {
	for t, table := range l.Tables {
		if table.HasBins() && (t >= len(l.Binning) || l.Binning[t].Len() != table.Columns) {
			return fmt.Errorf("the submission lacks the %d bins of %s", table.Columns, table.Name())
		}
	}
	if l.IsPair() && (len(l.Binning) != len(l.Tables) || len(l.Second) != len(l.Tables)) {
		return errors.New("the pair lacks its bins")
	}
	return l.Admits(records)
}

// Predicted returns the tables for which a model gives a prediction. They come first, before those of regions, errors and digits.
func (l Layout) Predicted() []target.Table {
	return l.Each()[0].before(target.Region, target.Error, target.Digit)
}

// shown returns the tables that are decrypted with noise too.
func (l Layout) shown() (shown []section) {
	return slices.DeleteFunc(l.sections(), func(s section) bool { return s.noised == 0 })
}

func (l Layout) before(kinds ...target.Kind) []target.Table {
	if first := slices.IndexFunc(l.Tables, func(t target.Table) bool { return slices.Contains(kinds, t.Kind) }); first >= 0 {
		return l.Tables[:first:first]
	}
	return l.Tables
}

// Decrypted returns how many of a report's counts, from the first, are decrypted.
func (l Layout) Decrypted() int { return l.part() * (1 + l.Subgroups()) }

// Part is one table's decrypted counts of all the records, or of one subgroup's, by row and then by column.
// The matrix is nil if the table has no classes, and the histogram if it has only classes. Only a region has totals.
type Part struct {
	Matrix, Histogram [][]uint64
	Totals            []uint64
}

// Split divides decrypted counts into the parts for all the records, and then those for each subgroup.
// Each of these lists has a part for each table. They share decrypted's memory.
func (l Layout) Split(decrypted []uint64) (parts [][]Part, _ error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	if len(decrypted) != l.Decrypted() {
		return nil, fmt.Errorf("a score in this challenge has %d counts, not %d", l.Decrypted(), len(decrypted))
	}
	sections := l.sections()
	for counts := range slices.Chunk(decrypted, l.part()) {
		byTable := make([]Part, len(sections))
		for t, s := range sections {
			byTable[t] = Part{rowsOf(counts[s.matrix:s.histogram], s.width()), rowsOf(counts[s.histogram:s.totals], s.Columns), nil}
			if s.Kind == target.Region {
				byTable[t].Totals = counts[s.totals:s.end]
			}
		}
		parts = append(parts, byTable)
	}
	return parts, nil
}

func rowsOf[C any](cells []C, width int) [][]C { return slices.Collect(slices.Chunk(cells, width)) }

// A section is a table, with the places of its counts among those of all the records.
// A subgroup's counts lie at the same places in a later part of the report.
type section struct {
	target.Table
	bins, second *binning.Bins
	// The matrix ends where the histogram begins, and that where the totals do. Any may be empty.
	matrix, histogram, totals, end int
	// With noise, so many of its counts are decrypted, from firstNoised on.
	firstNoised, noised int
	// firstRow is the place of its first row's count in an enrolment.
	firstRow int
}

func (l Layout) sections() []section {
	sections, at, rows := make([]section, len(l.Tables)), 0, 0
	for t, table := range l.Tables {
		matrix, histogram := cellsOf(table)
		sections[t] = section{Table: table, matrix: at, histogram: at + matrix, totals: at + matrix + histogram, end: at + matrix + histogram + totalsOf(table), firstRow: rows}
		if t < len(l.Binning) {
			sections[t].bins = l.Binning[t]
		}
		if t < len(l.Second) {
			sections[t].second = l.Second[t]
		}
		switch s := &sections[t]; {
		case table.ReadsTruth() || (table.Alone != nil && table.Alone.ReadsTruth()):
		case table.Kind == target.Class || table.Kind == target.Joint:
			s.firstNoised, s.noised = s.matrix, matrix
		default:
			s.firstNoised, s.noised = s.histogram, histogram
		}
		at, rows = sections[t].end, rows+table.Rows
	}
	return sections
}

func cellsOf(t target.Table) (matrix, histogram int) {
	if t.HasClasses() {
		matrix = t.Rows * t.Rows
	}
	if hasAgreement(t) {
		matrix = t.Rows * Agreements
	}
	if t.Kind != target.Class {
		histogram = t.Rows * t.Columns
	}
	return matrix, histogram
}

// These give a count's place in a part.
func (s *section) cell(row, class int) int { return s.matrix + row*s.width() + class }
func (s *section) bin(row, bin int) int    { return s.histogram + row*s.Columns + bin }

// classOf returns the class that an outcome predicts, in a table that has classes.
func (s *section) classOf(outcome int) int {
	if s.HasBins() {
		return s.bins.Class(outcome)
	}
	return outcome
}

// part returns how many counts the tables of all the records have, which is how many those of each subgroup have.
func (l Layout) part() (counts int) {
	for _, table := range l.Tables {
		matrix, histogram := cellsOf(table)
		counts += matrix + histogram + totalsOf(table)
	}
	return counts
}

// rows returns how many rows the tables have together.
func (l Layout) rows() int {
	return lists.SumOf(l.Tables, func(table target.Table) int { return table.Rows })
}

func (l Layout) maxLanes() int { return tally.MaxCiphertexts - l.BeforeLanes() - l.AfterLanes() }

func (l Layout) lanes(records uint64) int {
	if l.PerRecord {
		return int(records)
	}
	return l.Lanes
}

// BeforeLanes returns how many of a report's counts are those of its tables and its sums.
func (l Layout) BeforeLanes() int {
	if l.IsPair() { // each of whose sums has a remainder
		return l.Decrypted() + 2*len(l.Sums())
	}
	return l.Decrypted() + len(l.Sums())
}

// lane returns a lane's place in a report.
func (l Layout) lane(lane int) int { return l.BeforeLanes() + lane }
