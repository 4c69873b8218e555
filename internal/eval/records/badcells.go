package records

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// shownRuns is how many runs of neighbouring rows are listed for one fault of one column. The rest are counted.
const shownRuns = 50

// BadCells lists every cell of a table that is wrong, so that all can be corrected at once. It groups them by
// column and fault, since one mistake, such as another spelling of a category, usually spoils many rows.
type BadCells struct {
	Count  int
	Faults []*Fault // in the order in which they were first seen

	byKind map[[2]string]*Fault
}

// A Fault is one thing that is wrong with some cells of one column.
type Fault struct {
	Column, Problem string
	Line            int      // of the first cell, in a CSV file
	Rows            [][2]int // the first and the last row of each run
	Unlisted        int      // how many further rows have it

	err error
}

// Add notes a bad cell. Rows must come in order.
func (b *BadCells) Add(cell *RowError) {
	b.Count++
	kind := [2]string{cell.Column, cell.Err.Error()}
	f := b.byKind[kind]
	if f == nil {
		f = &Fault{Column: kind[0], Problem: kind[1], Line: cell.Line, err: cell.Err}
		lists.Put(&b.byKind, kind, f)
		b.Faults = append(b.Faults, f)
	}
	switch last := len(f.Rows) - 1; {
	case last >= 0 && cell.Row <= f.Rows[last][1]+1:
		f.Rows[last][1] = cell.Row
	case len(f.Rows) < shownRuns:
		f.Rows = append(f.Rows, [2]int{cell.Row, cell.Row})
	default:
		f.Unlisted++
	}
}

// Err returns b, or nil if no cell is bad.
func (b *BadCells) Err() error {
	if b.Count == 0 {
		return nil
	}
	return b
}

func (b *BadCells) Error() string {
	if b.Count == 1 {
		return b.Faults[0].String()
	}
	lines := []string{fmt.Sprintf("%d cells are wrong:", b.Count)}
	for _, f := range b.Faults {
		lines = append(lines, f.String())
	}
	return strings.Join(lines, "\n  ")
}

// Unwrap returns the first cell of each fault, as a [*RowError].
func (b *BadCells) Unwrap() []error {
	return lists.Map(b.Faults, func(f *Fault) error { return f.first() })
}

func (f *Fault) first() *RowError {
	first := &RowError{Row: f.Rows[0][0], Line: f.Line, Column: f.Column, Err: f.err}
	if f.err == nil { // it came from another process
		first.Err = errors.New(f.Problem)
	}
	return first
}

func (f *Fault) String() string {
	if len(f.Rows) == 1 && f.Rows[0][0] == f.Rows[0][1] {
		return f.first().Error()
	}
	runs := lists.Map(f.Rows, func(run [2]int) string {
		return strings.Join(slices.Compact([]string{strconv.Itoa(run[0]), strconv.Itoa(run[1])}), "-")
	})
	if f.Unlisted > 0 {
		runs = append(runs, fmt.Sprintf("and %d more", f.Unlisted))
	}
	return fmt.Sprintf("rows %s, column %q: %s", strings.Join(runs, ", "), f.Column, f.Problem)
}
