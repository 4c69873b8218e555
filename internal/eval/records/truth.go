package records

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	errNegativeTime = errors.New("a time cannot be negative; count it from the start of follow-up")
	errEvent        = errors.New("not 1 or true, for an event, nor 0 or false, for a record that was censored")
)

// eventNames are in turn for a record that was censored, and for an event.
var eventNames = []string{"0", "1", "false", "true"}

// truthColumns returns the columns that add one target's truth to each record's labels.
func (b *builder) truthColumns(t *wire.Target) []column {
	switch {
	case t.Mask != nil:
		return b.maskColumns(t)
	case t.Event != "":
		return b.survivalColumns(t)
	case len(t.Grid) > 0:
		outside := fmt.Errorf("the challenge's values run from %v to %v; check the value and its unit", t.Grid[0], t.Grid[len(t.Grid)-1])
		return []column{{name: t.Label, addText: func(text string) error {
			x, err := parseFinite(text)
			if err != nil {
				return err
			}
			truth, inside := target.Nearest(t.Grid, x)
			if !inside {
				return outside
			}
			b.set.Labels, b.set.Truths = append(b.set.Labels, truth), append(b.set.Truths, x)
			return nil
		}}}
	}
	classes, unknown := spellingsOf(t.Classes), notOneOf("classes", t.Classes)
	return []column{{name: t.Label, addText: func(text string) error {
		class, ok := classes.find(text)
		if !ok {
			return unknown
		}
		b.set.Labels = append(b.set.Labels, class)
		return nil
	}}}
}

// survivalColumns returns the time's column, and then the event's, which completes the record's truth.
func (b *builder) survivalColumns(t *wire.Target) []column {
	var time float32
	events := spellingsOf(eventNames)
	addTime := func(text string) (err error) {
		time, err = parseFinite(text)
		if time < 0 {
			return errNegativeTime
		}
		return err
	}
	addEvent := func(text string) error {
		event, ok := events.find(text)
		if !ok {
			return errEvent
		}
		b.set.Labels = append(b.set.Labels, target.Outcome(t, time, event%2 == 1))
		b.set.Truths = append(b.set.Truths, time)
		return nil
	}
	return []column{{name: t.Label, addText: addTime}, {name: t.Event, addText: addEvent}}
}

// maskColumns returns the column of a mask's files, and then that of its spacing if distances are scored. A mask's label is always 0.
func (b *builder) maskColumns(t *wire.Target) []column {
	files := b.filesColumn(t.Label, false)
	columns := []column{{name: t.Label, addText: func(text string) error {
		b.set.Labels = append(b.set.Labels, 0)
		return files.addText(text)
	}}}
	if !target.HasDistances(t) {
		return columns
	}
	wrong := fmt.Errorf(`give the distance between voxels along each of the mask's %d sides, above 0 and with spaces between, as in "%s"`, t.Mask.Axes, strings.Repeat("1 ", int(t.Mask.Axes)-1)+"2.5")
	return append(columns, column{name: target.SpacingColumn(t), addText: func(text string) error {
		var spacing []float64
		for field := range strings.FieldsSeq(text) {
			step, err := strconv.ParseFloat(field, 64)
			if err != nil || !(target.MinDistance <= step && step <= target.MaxDistance) {
				return wrong
			}
			spacing = append(spacing, step)
		}
		if len(spacing) != int(t.Mask.Axes) {
			return wrong
		}
		b.cells.spacings[t.Label] = append(b.cells.spacings[t.Label], spacing)
		return nil
	}})
}

func parseFinite(text string) (float32, error) {
	x, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil && !errors.Is(err, strconv.ErrRange):
		return 0, notNumber(text)
	case math.IsNaN(x) || math.IsInf(float64(float32(x)), 0):
		return 0, errNotFinite
	}
	return float32(x), nil
}

// truthCells returns the columns that read back as one target's truths. A time or a number becomes a value of its grid.
func (s *Set) truthCells(place int) []textColumn {
	t := s.Schema.Targets[place]
	truth := func(record int) int { return s.Labels[record*len(s.Schema.Targets)+place] }
	switch {
	case t.Event != "":
		times := append(t.Grid[:len(t.Grid):len(t.Grid)], 2*t.Grid[len(t.Grid)-1])
		return []textColumn{
			{t.Label, func(i int) string { return formatFeature(times[truth(i)/2]) }},
			{t.Event, func(i int) string { return strconv.Itoa(truth(i) % 2) }},
		}
	case len(t.Grid) > 0:
		return []textColumn{{t.Label, func(i int) string { return formatFeature(t.Grid[truth(i)]) }}}
	}
	return []textColumn{{t.Label, func(i int) string { return t.Classes[truth(i)] }}}
}

// Kinds returns each record's kind in each of its targets' tables, which is stratum·rows + row. It is nil without labels.
func (s *Set) Kinds() []int { return s.kindsIn(target.Counted(s.Schema.Targets)) }

func (s *Set) kindsIn(tables []target.Table) []int {
	targets := len(s.Schema.Targets)
	if s.Labels == nil || (s.Strata == nil && len(tables) == targets) {
		return s.Labels
	}
	kinds := make([]int, 0, len(s.Labels)/targets*len(tables))
	for record := range len(s.Labels) / targets {
		stratum := 0
		if s.Strata != nil {
			stratum = s.Strata[record]
		}
		for _, table := range tables {
			kinds = append(kinds, stratum*table.Rows+table.Row(s.Labels[record*targets+table.Of]))
		}
	}
	return kinds
}

// Rows is [Set.Kinds] without the subgroups. It is nil without labels, or if s is.
func (s *Set) Rows() []int {
	if s == nil {
		return nil
	}
	return (&Set{Schema: s.Schema, Labels: s.Labels}).kindsIn(target.Tables(s.Schema.Targets))
}

// TruthsOf returns each record's truth as it was read, for the target at this place. That of a class is its number.
func (s *Set) TruthsOf(place int) (values []float32) {
	if s.Schema.Targets[place].Classes != nil {
		for i := place; i < len(s.Labels); i += len(s.Schema.Targets) {
			values = append(values, float32(s.Labels[i]))
		}
		return values
	}
	first, width := 0, 0
	for i, t := range s.Schema.Targets {
		if i == place {
			first = width
		}
		if len(t.Grid) > 0 {
			width++
		}
	}
	for i := first; i < len(s.Truths); i += width {
		values = append(values, s.Truths[i])
	}
	return values
}

// isTruth reports whether a column is one of a target's.
func (b *builder) isTruth(name string) bool {
	return slices.Contains(target.Columns(b.set.Schema.Targets), name)
}
