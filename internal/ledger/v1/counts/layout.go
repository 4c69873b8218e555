// Package counts is as much of ledger/counts as version 1 of the rules uses, frozen with them.
package counts

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/v1/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/v1/target"
)

// Layout is the shape of every report in one challenge, and the bins of one submission.
type Layout struct {
	Tables    []target.Table
	Lanes     int  // may be 0, and must be if PerRecord is set
	PerRecord bool // a lane for each record, so a report's size follows the hospital's
	Noisy     bool // reports carry noise, and no count is decrypted without it

	Groupings       []int  // how many subgroups each has
	LeastInSubgroup uint64 // how many records every hospital must hold of each

	// Stated has one hospital's rounded size of each subgroup: see sizes.go. Only an enrolment needs them,
	// and without them it proves no more than LeastInSubgroup.
	Stated []uint64

	// Binning has the submission's bins for each table, or nil for a table that has none.
	// Only counting and a report's statement need them.
	Binning []*binning.Bins
}

// Validate says what is wrong with the layout, if anything. Its tables must be those of targets that passed [target.Check].
func (l Layout) Validate() error {
	if len(l.Tables) == 0 {
		return errors.New("a challenge has at least one target")
	}
	switch err := l.validateGroupings(); {
	case err != nil:
		return err
	case l.Lanes < 0 || l.Lanes > l.maxLanes():
		return fmt.Errorf("lanes must be from 0 to %d, not %d", l.maxLanes(), l.Lanes)
	case l.PerRecord && l.Lanes != 0:
		return errors.New("a per-record challenge has a lane for each record: leave lanes at 0")
	case (l.PerRecord || l.Lanes > 0) && !l.Tables[0].HasClasses():
		return errors.New("lanes count the records that got the right class, and the first target has no classes: leave out lanes and per_record")
	}
	return nil
}

// Decrypted returns how many of a report's counts, from the first, are decrypted.
func (l Layout) Decrypted() int { return l.part() * (1 + l.Subgroups()) }

func cellsOf(t target.Table) (matrix, histogram int) {
	if t.HasClasses() {
		matrix = t.Rows * t.Rows
	}
	if t.HasBins() {
		histogram = t.Rows * t.Columns
	}
	return matrix, histogram
}

// part returns how many counts the tables of all the records have, which is how many those of each subgroup have.
func (l Layout) part() (counts int) {
	for _, table := range l.Tables {
		matrix, histogram := cellsOf(table)
		counts += matrix + histogram
	}
	return counts
}

// rows returns how many rows the tables have together.
func (l Layout) rows() (rows int) {
	for _, table := range l.Tables {
		rows += table.Rows
	}
	return rows
}

func (l Layout) maxLanes() int { return tally.MaxCiphertexts - l.Decrypted() - l.Noised() }
