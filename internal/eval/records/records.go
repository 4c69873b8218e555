// Package records reads and writes the tables that models are scored on.
//
// A [Schema] names the columns. [Load] reads a labelled test set from CSV, Parquet
// or NumPy's .npz, and [LoadUnlabelled] reads sample data. Columns are found by name,
// in any order, and other columns are ignored. All formats give the same
// [Set] for the same table, and so the same [Set.Commitment].
//
// Errors name a row and a column but never quote a cell, since a cell is a
// patient's data and errors end up in logs.
package records

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IDColumn is the optional column that says which record a row is. It lets
// [Overlap] recognise a record whose features differ from one set to the next.
const IDColumn = "id"

// A Schema names the columns of a table.
type Schema struct {
	Features []string // in the order in which a model takes them
	Label    string   // the column that holds the true class
	Classes  []string // a class's index is its position here
	// Shape is that of an image, whose values are the features in order. It is nil for a table.
	Shape []int
	// Groupings are read only with labels.
	Groupings []Grouping
	// Columns say, by name, which features may be missing or hold categories.
	Columns map[string]Column
	// Scales, if set, has one for each feature, and a value that is off it is refused.
	Scales []*wire.Scale
}

// A Column says what a feature's cells may hold, other than numbers.
type Column struct {
	// Missing allows a cell to be empty, NaN, NA, N/A or null. The feature is then NaN.
	Missing bool
	// Categories are the names that a cell may hold. The feature is the name's index.
	Categories []string
}

// Validate reports whether labelled records can be read with s.
func (s Schema) Validate() error {
	if len(s.Features) == 0 {
		return errors.New("the schema names no features")
	}
	if len(s.Classes) < 2 {
		return errors.New("the schema needs at least two classes")
	}
	if err := distinct("column", append([]string{IDColumn, s.Label}, s.Features...)); err != nil {
		return err
	}
	columns := []string{IDColumn, s.Label}
	for _, g := range s.Groupings {
		columns = append(columns, g.Column)
	}
	return errors.Join(distinct("column", columns), distinct("class", s.Classes))
}

func distinct(kind string, names []string) error {
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		switch {
		case name == "":
			return fmt.Errorf("the schema has a %s with no name", kind)
		case seen[name]:
			return fmt.Errorf("the %s name %q is taken; choose another", kind, name)
		}
		seen[name] = true
	}
	return nil
}

// A Set is a table in memory.
type Set struct {
	Schema   Schema
	Features []float32 // row-major: len(Schema.Features) values for each record
	Labels   []int     // indices into Schema.Classes; nil if unlabelled
	Strata   []int     // each record's subgroups as one number, the first grouping highest; nil without groupings
	IDs      []string  // nil if the table has no [IDColumn]
}

// Len returns the number of records.
func (s *Set) Len() int { return len(s.Features) / len(s.Schema.Features) }

// Row returns the features of record i, counted from 0, without copying them.
func (s *Set) Row(i int) []float32 {
	width := len(s.Schema.Features)
	return s.Features[i*width : (i+1)*width]
}

// ClassCounts returns how many records each class has.
func (s *Set) ClassCounts() []int {
	counts := make([]int, len(s.Schema.Classes))
	for _, label := range s.Labels {
		counts[label]++
	}
	return counts
}

// A RowError says where a table is wrong.
type RowError struct {
	Row    int    // counted from 1, without the header
	Line   int    // in a CSV file; otherwise 0
	Column string // empty if the row as a whole is malformed
	Err    error
}

func (e *RowError) Error() string {
	where := fmt.Sprintf("row %d", e.Row)
	if e.Line > 0 {
		where += fmt.Sprintf(" (line %d)", e.Line)
	}
	if e.Column != "" {
		where += fmt.Sprintf(", column %q", e.Column)
	}
	return fmt.Sprintf("%s: %v", where, e.Err)
}

func (e *RowError) Unwrap() error { return e.Err }
