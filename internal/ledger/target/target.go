// Package target says what a challenge asks models to predict, and turns each such target into
// tables of truth against prediction.
//
// A table has a row for each truth and a column for each prediction, and every record adds 1 to one
// cell of every table. That is all that counting, proofs and noise need to know, so they treat a
// class, the time to an event and a number alike. Only reading records and computing metrics tell them apart.
//
// [Check] refuses targets that could not be counted. The other functions take only those that it passed.
package target

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The limits on a challenge's targets.
const (
	MaxTables  = 32
	MaxClasses = 100
	MaxBins    = 64
	MaxGrid    = 128
	// MaxLoneBins takes the place of MaxBins for a challenge's only target, if that has two classes or is a number.
	MaxLoneBins = 128
)

// Type says what a target asks models to predict.
type Type int

const (
	// Categorical is one of several classes.
	Categorical Type = iota
	// TimeToEvent is a time that may be censored.
	TimeToEvent
	// Numeric is a number.
	Numeric
	// Mask is the outline of some regions in an image or a volume.
	Mask
)

// TypeOf is the one place that reads a target's type from the fields that it sets.
func TypeOf(t *wire.Target) Type {
	switch {
	case t.Mask != nil:
		return Mask
	case t.Event != "":
		return TimeToEvent
	case len(t.Grid) > 0:
		return Numeric
	}
	return Categorical
}

// Kind says what a table's rows and columns stand for.
type Kind int

const (
	// Class is a confusion matrix: the true class against the predicted one.
	Class Kind = iota
	// Risk has a row for the records that are not of one class and a row for those that are,
	// against bins of the predicted risk of that class.
	Risk
	// Survival has two rows for each interval of time: the records censored in it, and then those with
	// the event in it. Its columns are bins of predicted risk, where higher means an earlier event.
	Survival
	// Number has a row for each value of the grid, against bins of the predicted number.
	Number
	// Error has one row. Its columns are ranges of a number's prediction, clipped to its error scale, less its truth: see [ErrorCuts].
	Error
	// Region has one cell, which counts the records. It stands for one region of a mask, whose scores are totalled beside it.
	Region
	// Digit has one row. Two such tables hold the high and the low digit of each record's loss over several classes: see [HasLossOverClasses].
	Digit
	// Joint, Gap and Idle are the kinds that only a pair of models has: see [Paired].
	Joint
	Gap
	Idle
)

// Table is one table of truth against prediction.
type Table struct {
	*wire.Target
	// Of is the target's place among the challenge's.
	Of   int
	Kind Kind
	// Positive is the class of row 1 in a table of [Risk]. AgainstRest means that row 0 holds several classes.
	Positive    int
	AgainstRest bool
	// InMask is the place of a [Region] among its mask's.
	InMask int
	// IsLow marks the second of a target's tables of [Digit].
	IsLow bool
	// Alone is set in the tables of a pair. It is the one that each model would have here by itself.
	Alone *Table

	Rows, Columns int
}

// Tables returns the tables of some targets, in order. A target has one table, except that with bins
// and more than two classes, its confusion matrix is followed by a table of risk for each class. A mask has one for each region.
func Tables(targets []*wire.Target) []Table {
	tables := make([]Table, 0, len(targets))
	for of, t := range targets {
		classes, bins := len(t.Classes), int(t.Bins)
		switch {
		case TypeOf(t) == Mask:
			for region := range t.Mask.Regions {
				tables = append(tables, Table{Target: t, Of: of, Kind: Region, InMask: region, Rows: 1, Columns: 1})
			}
		case TypeOf(t) == TimeToEvent:
			tables = append(tables, Table{Target: t, Of: of, Kind: Survival, Rows: 2 * (len(t.Grid) + 1), Columns: bins})
		case TypeOf(t) == Numeric:
			tables = append(tables, Table{Target: t, Of: of, Kind: Number, Rows: len(t.Grid), Columns: bins})
		case classes == 2 && bins > 0:
			tables = append(tables, Table{Target: t, Of: of, Kind: Risk, Positive: 1, Rows: 2, Columns: bins})
		default:
			tables = append(tables, Table{Target: t, Of: of, Kind: Class, Rows: classes, Columns: classes})
			for class := 0; bins > 0 && class < classes; class++ {
				tables = append(tables, Table{Target: t, Of: of, Kind: Risk, Positive: class, AgainstRest: true, Rows: 2, Columns: bins})
			}
		}
	}
	return tables
}

// Classification returns the targets of a challenge that has one label, with these classes and no bins.
func Classification(label string, classes ...string) []*wire.Target {
	return []*wire.Target{{Label: label, Classes: classes}}
}

// Numbered returns a target with so many bins, whose classes are named 0, 1 and so on.
func Numbered(classes, bins int) *wire.Target {
	t := &wire.Target{Label: "label", Bins: uint32(bins)}
	for class := range min(classes, MaxClasses+1) {
		t.Classes = append(t.Classes, strconv.Itoa(class))
	}
	return t
}

// OnlyClasses returns the classes of a challenge whose only target is a class, and otherwise nil.
func OnlyClasses(targets []*wire.Target) []string {
	if len(targets) != 1 {
		return nil
	}
	return targets[0].Classes
}

// Columns returns the names of the columns that hold the targets' truths.
func Columns(targets []*wire.Target) (names []string) {
	for _, t := range targets {
		names = append(names, t.Label)
		if TypeOf(t) == TimeToEvent {
			names = append(names, t.Event)
		}
		if HasDistances(t) {
			names = append(names, SpacingColumn(t))
		}
	}
	return names
}

// WithBins returns how many of the tables have bins.
func WithBins(tables []Table) int {
	return lists.Count(tables, func(t Table) bool { return t.HasBins() })
}

// IsOneLabel reports whether these are the tables of a challenge whose only target is a class.
func IsOneLabel(tables []Table) bool { return tables[0].HasClasses() && tables[len(tables)-1].Of == 0 }

// Name returns the target's label, with the class if the table sets one against the rest, or with its region.
func (t Table) Name() string {
	if t.Kind == Region {
		return t.Label + "=" + t.Mask.Regions[t.InMask].Name
	}
	if t.AgainstRest {
		return t.Label + "=" + t.Classes[t.Positive]
	}
	return t.Label
}

// Heading returns the target's label with its unit, if it has one, as in "stay (days)".
func (t Table) Heading() string {
	if t.Unit == "" || t.Unit == t.Label {
		return t.Label
	}
	return t.Label + " (" + t.Unit + ")"
}

// ClippedPrefix begins the name of each figure of a number whose target is clipped.
const ClippedPrefix = "clipped_"

// Figure returns the name under which the table has an error of a number, such as "mae".
func (t Table) Figure(plain string) string {
	if t.Clipped {
		return ClippedPrefix + plain
	}
	return plain
}

// HasBins reports whether the table's columns are bins, which each submission places.
func (t Table) HasBins() bool { return t.Kind == Risk || t.Kind == Survival || t.Kind == Number }

// HasClasses reports whether each of the table's columns predicts one of its rows, so that it has a confusion matrix.
func (t Table) HasClasses() bool { return t.Kind == Class || t.Kind == Risk }

// GivesLoss reports whether its target has a loss, which follows from a record's cell in this table, or is totalled beside it.
func (t Table) GivesLoss() bool {
	if HasLossOverClasses(t.Target) {
		return t.Kind == Digit && !t.IsLow
	}
	return t.Loss != nil && t.Kind != Number && !t.AgainstRest
}

// ReadsTruth reports whether a record's column depends on its truth. With noise, such a table is never decrypted.
func (t Table) ReadsTruth() bool { return t.Kind == Error || t.Kind == Digit }

// Row returns the row of a record with this truth, which is its class, or comes from [Nearest] or [Outcome].
func (t Table) Row(truth int) int {
	switch {
	case t.ReadsTruth():
		return 0
	case !t.AgainstRest:
		return truth
	case truth == t.Positive:
		return 1
	}
	return 0
}

// Fallback returns the class and the risk or number that stand in for a model's failure on a record.
func (t Table) Fallback() (class int, value float32) {
	class = t.Row(int(t.DefaultClass))
	return class, float32(class)
}

// Nearest returns the place in a grid of the value nearest to x, or the lower of two that are as near.
// It returns false if x lies outside the grid.
func Nearest(grid []float32, x float32) (truth int, inside bool) {
	if !(grid[0] <= x && x <= grid[len(grid)-1]) {
		return 0, false
	}
	above, _ := slices.BinarySearch(grid, x)
	if above > 0 && float64(x)-float64(grid[above-1]) <= float64(grid[above])-float64(x) {
		return above - 1, true
	}
	return above, true
}

// IsOnGrid reports whether a target is a number of which hospitals enrolled only the grid's nearest values, as they did in version 1.
func IsOnGrid(t *wire.Target) bool { return t != nil && TypeOf(t) == Numeric && t.ErrorScale == nil }

// Predicted returns what a step model predicts in a bin that has this value. Where truths are known only on the grid, so are predictions:
// otherwise a team that chose the grid's own values would hide the truths' rounding, and pass one that did not.
func Predicted(t *wire.Target, value float32) float32 {
	if !IsOnGrid(t) {
		return value
	}
	return OnGrid(t.Grid, value)
}

// OnGrid returns the grid's value that is nearest to x, wherever that lies.
func OnGrid(grid []float32, x float32) float32 {
	place, _ := Nearest(grid, min(max(x, grid[0]), grid[len(grid)-1]))
	return grid[place]
}

// Outcome returns the truth of a record that was followed until some time, and then had the event or was censored.
func Outcome(t *wire.Target, time float32, event bool) (truth int) {
	interval, isEnd := slices.BinarySearch(t.Grid, time)
	switch {
	case event:
		return 2*interval + 1
	case isEnd && t.ClosedGrid:
		return 2 * (interval + 1)
	}
	return 2 * interval
}

// Check says what is wrong with a challenge's targets, other than with their names.
func Check(targets []*wire.Target) error {
	if len(targets) < 1 || len(targets) > MaxTables {
		return fmt.Errorf("give 1 to %d targets, not %d", MaxTables, len(targets))
	}
	for i, t := range targets {
		check := checkGrid
		switch {
		case TypeOf(t) == Mask:
			check = checkMask
		case i >= len(WithoutMasks(targets)):
			return fmt.Errorf("the target %.64q follows a mask; put the masks last", t.Label)
		case TypeOf(t) == Categorical:
			check = checkClass
		}
		err := check(t, len(targets) == 1)
		if err == nil {
			err = checkErrorScale(t)
		}
		if err != nil {
			return fmt.Errorf("the target %.64q: %w", t.Label, err)
		}
	}
	if tables := len(Counted(targets)); tables > MaxTables {
		return fmt.Errorf("the targets make %d tables, and a challenge may have %d; with bins, each of more than two classes adds one, as does each number whose error is counted, and each region of a mask. A log loss or Brier score of such classes adds two", tables, MaxTables)
	}
	return nil
}

const maxSpecificity = 0.9999

var errClosedGrid = errors.New("only the time to an event has a closed grid")

func checkClass(t *wire.Target, isAlone bool) error {
	mostBins := uint32(MaxBins)
	if isAlone && len(t.Classes) == 2 {
		mostBins = MaxLoneBins
	}
	switch {
	case len(t.Classes) < 2 || len(t.Classes) > MaxClasses:
		return fmt.Errorf("give 2 to %d classes, not %d", MaxClasses, len(t.Classes))
	case t.Bins > mostBins || t.Bins%2 != 0:
		return fmt.Errorf("bins must be an even number from 0 to %d, not %d", mostBins, t.Bins)
	case t.DefaultClass >= uint32(len(t.Classes)):
		return errors.New("the default class must be one of the classes")
	case t.Threshold != 0 && (t.Bins == 0 || len(t.Classes) != 2):
		return errors.New("a threshold needs two classes and bins of risk")
	case !(t.Threshold < 1) || math.Signbit(float64(t.Threshold)):
		return fmt.Errorf("the threshold is a risk between 0 and 1, such as 0.05, not %v", t.Threshold)
	case t.AtSpecificity != 0 && (t.Bins == 0 || len(t.Classes) != 2):
		return errors.New("at_specificity needs two classes and bins of risk")
	case !(t.AtSpecificity <= maxSpecificity) || math.Signbit(t.AtSpecificity):
		return fmt.Errorf("at_specificity is a share of up to %v, such as 0.95, not %v", maxSpecificity, t.AtSpecificity)
	case t.Unit != "" || t.Resolution != 0 || t.Clipped || t.Heaped:
		return errors.New("a class has no unit or resolution, and is not clipped or heaped")
	case t.ClosedGrid:
		return errClosedGrid
	}
	return nil
}

// maxGridValue leaves room for sums and squares of a grid's values in a float32.
const maxGridValue = 1e15

// checkGrid writes each comparison so that NaN fails it.
func checkGrid(t *wire.Target, isAlone bool) error {
	mostBins := uint32(MaxBins)
	if isAlone && TypeOf(t) == Numeric {
		mostBins = MaxLoneBins
	}
	switch {
	case len(t.Classes) > 0 || t.DefaultClass != 0 || t.Threshold != 0:
		return errors.New("classes, default_class and threshold are for a class, and not for a time or a number")
	case t.AtSpecificity != 0 || t.Ordered:
		return errors.New("at_specificity and ordered are for a class, and not for a time or a number")
	case t.Bins < 2 || t.Bins > mostBins:
		return fmt.Errorf("bins must be from 2 to %d, not %d", mostBins, t.Bins)
	case len(t.Grid) < 2 || len(t.Grid) > MaxGrid:
		return fmt.Errorf("its grid must have 2 to %d values, not %d", MaxGrid, len(t.Grid))
	case !(0 <= t.Resolution && t.Resolution <= maxGridValue):
		return fmt.Errorf("its resolution is a step such as 1, or 0 for none, and not %v", t.Resolution)
	case TypeOf(t) != TimeToEvent && t.ClosedGrid:
		return errClosedGrid
	case TypeOf(t) == TimeToEvent && t.Clipped:
		return errors.New("only a number is clipped, and not a time")
	case TypeOf(t) == TimeToEvent && t.Grid[0] < 0:
		return errors.New("a time cannot be negative, so neither can the end of an interval")
	}
	for i, value := range t.Grid {
		if !(-maxGridValue <= value && value <= maxGridValue) || (i > 0 && !(value > t.Grid[i-1])) {
			return fmt.Errorf("its grid must rise, and stay within ±%g; value %d, which is %v, does not", maxGridValue, i+1, value)
		}
	}
	return nil
}
