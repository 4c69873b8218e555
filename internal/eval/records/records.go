// Package records reads and writes the tables that models are scored on.
//
// A [Schema] names the columns. [Load] reads a labelled test set from CSV, Parquet
// or NumPy's .npz, or from a folder of images or of bundles, and [LoadUnlabelled] reads sample data. Columns are found by name,
// in any order, and other columns are ignored. A name may differ in case, spaces or Unicode form. All formats give the same
// [Set] for the same table, and so the same [Set.Commitment].
//
// Errors name a row and a column but never quote a cell, since a cell is a
// patient's data and errors end up in logs.
package records

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IDColumn is the optional column that says which record a row is. It lets
// [Overlap] recognise a record whose features differ from one set to the next.
const IDColumn = "id"

// A Schema names the columns of a table.
type Schema struct {
	Features []string // in the order in which a model takes them
	// Targets say which columns hold the truth, and how that is read.
	Targets []*wire.Target
	// Shape is that of an image, whose values are the features in order. It is nil for a table.
	// With a shape and no Features, the records are kept on disk: see [Stored].
	Shape []int
	// Inputs are set in place of a shape if each patient is a bundle of them. Those are kept on disk, and any features in memory too.
	Inputs []bundle.Input
	// Scratch is the folder for those. A caller that names one trusts the files further, and lets them grow eight times as much.
	// With an [Overflow], it also takes the large row groups of a Parquet file while they are read.
	Scratch string
	// Groupings are read only with labels.
	Groupings []Grouping
	// Columns say, by name, which features may be missing or hold categories.
	Columns map[string]Column
	// Scales, if set, has one for each feature, and a value that is off it is refused.
	Scales []*wire.Scale

	// IDColumn names a column of ids that the file must have. If it is empty, the column [IDColumn] is read where there is one.
	IDColumn string
	// Version1 is for a set that version 1 enrolled, and gives the values that it committed to. Only a column spelt exactly
	// as [IDColumn] has ids, a word for a gap is one even if it resembles a category, and JPEG files that are not stored have Go's pixels.
	Version1 bool
	// FirstPixels gives Go's pixels to stored JPEG files too, as version 1 did.
	FirstPixels bool
	// OnLedger is for a set or a sample that is already there, and reads it as it was read then: the first of two files of one name in an archive,
	// and a mask with a palette by its grey levels if those are labels, or else by its indices. A new one is refused for either.
	OnLedger bool
	// SampleTime is set for a file that may be a stranger's. Whatever its form, that is read by a process with limits on memory and time.
	// Each reading adds the processor time that it took, so several of one file share the limit.
	SampleTime *time.Duration
	// InProcess reads Parquet and samples without starting this program again, and so without that reader's limits.
	// It is for someone else's program, and a file that is known to have been read within them.
	InProcess bool
	// KeepSource fills [Set.Source].
	KeepSource bool
}

func (s Schema) idColumn() string { return cmp.Or(s.IDColumn, IDColumn) }

// names returns those of all the columns that a file may spell in its own way.
func (s Schema) names() []string {
	names := slices.Concat(s.Features, target.Columns(s.Targets))
	for _, in := range s.arrays() {
		names = append(names, in.Name)
		if len(in.Channels) > 0 {
			names = append(names, bundle.ChannelsColumn(in.Name))
		}
	}
	for _, g := range s.Groupings {
		names = append(names, g.Column)
	}
	if !s.Version1 || s.IDColumn != "" {
		names = append(names, s.idColumn())
	}
	return names
}

// holdsNumbers reports whether a column is a target's or a grouping's, and holds numbers and not names.
func (s Schema) holdsNumbers(name string) bool {
	return slices.ContainsFunc(s.Targets, func(t *wire.Target) bool { return t.Label == name && len(t.Grid) > 0 }) ||
		slices.ContainsFunc(s.Groupings, func(g Grouping) bool { return g.Column == name && g.Cuts != nil })
}

// A Column says what a feature's cells may hold, other than numbers.
type Column struct {
	// Missing allows a cell to be empty, NaN, NA, N/A, #N/A, <NA>, null or a lone point. The feature is then NaN.
	Missing bool
	// Categories are the names that a cell may hold. The feature is the name's index.
	Categories []string
}

// IsStored reports whether records with this schema are kept on disk.
func (s Schema) IsStored() bool { return s.HasBundles() || (len(s.Features) == 0 && len(s.Shape) > 0) }

// Width returns the number of features in a record. Of a bundle, it counts only the row.
func (s Schema) Width() int {
	if !s.IsStored() || s.HasBundles() {
		return len(s.Features)
	}
	return bundle.Values(s.Shape)
}

// Validate reports whether labelled records can be read with s.
func (s Schema) Validate() error {
	if s.Width() == 0 && !s.HasBundles() {
		return errors.New("the schema names no features")
	}
	if err := target.Check(s.Targets); err != nil {
		return err
	}
	for _, t := range s.Targets {
		if err := distinct("class", t.Classes); err != nil {
			return err
		}
	}
	columns := append([]string{s.idColumn()}, target.Columns(s.Targets)...)
	if err := distinct("column", slices.Concat(columns, s.Features)); err != nil {
		return err
	}
	for _, g := range s.Groupings {
		columns = append(columns, g.Column)
	}
	return distinct("column", columns)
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

// A Set is a table in memory, or the labels of records whose features are on disk.
type Set struct {
	Schema   Schema
	Features []float32      // row-major: Schema.Width values for each record
	Stored   *Stored        // in place of those, if the schema says so
	Labels   []int          // each record's truth for each target, such as a class's index: see package target; nil if unlabelled
	Truths   []float32      // for each target that is a time or a number, each record's truth before it was put on the grid: see [Set.TruthsOf]
	Strata   []int          // each record's subgroups as one number, the first grouping highest; nil without groupings
	IDs      []string       // nil if no column of ids was read
	RivalIDs []string       // other columns that are named like the patients' ids
	Source   []SourceColumn // each of the file's columns, if the schema asks for them
	// IDHashes may take the place of the IDs in a set that has its commitment, and is only compared from then on: see [Set.AppendIDHashes].
	IDHashes [][sha256.Size]byte
}

// Len returns the number of records.
func (s *Set) Len() int {
	if s.Stored != nil {
		return len(s.Stored.digests)
	}
	return len(s.Features) / max(s.Schema.Width(), 1)
}

// Row returns the features of record i, counted from 0, without copying them. They must not be stored.
func (s *Set) Row(i int) []float32 {
	width := s.Schema.Width()
	return s.Features[i*width : (i+1)*width]
}

// ClassCounts returns how many records each class has, in a set whose only target is a class.
func (s *Set) ClassCounts() []int {
	counts := make([]int, len(s.Schema.Targets[0].Classes))
	for _, label := range s.Labels {
		counts[label]++
	}
	return counts
}

// NoColumn is the error for a file that lacks a column.
type NoColumn struct{ Name string }

func (e *NoColumn) Error() string {
	return fmt.Sprintf("there is no column named %q; name the columns as \"tallyboard challenge show\" does", e.Name)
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
