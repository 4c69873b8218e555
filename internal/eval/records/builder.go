package records

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	errEmpty     = errors.New("the cell is empty; fill it in or remove the row")
	errNotNumber = errors.New("not a number; write plain digits, with any minus sign as a hyphen in front, and no thousands separator, unit or other text")
	errComma     = errors.New("not a number, because of its comma; write a decimal point, and no thousands separator")
	errGapOrName = errors.New("this may be a gap or a category; leave the cell empty, or spell the category exactly as the challenge does")
	errNotFinite = errors.New("not a finite number within the range of float32")
	errDamaged   = errors.New("damaged Parquet file")
	errTooLarge  = errors.New("the table takes too much memory for a file of its size; use fewer records, or save it as CSV or without compression")
)

// A builder collects cells into a Set. It holds every rule about what a cell
// may contain, so that the formats cannot disagree.
type builder struct {
	set       *Set
	labelled  bool
	room      int64 // how many more bytes the set may take
	bad       BadCells
	mostTime  time.Duration // for the reader of an archive, or of a Parquet file that may be a stranger's
	mostBytes int64         // see [mostBytes]

	path      string   // of the file
	overflow  Overflow // or nil
	overflows bool     // it takes this table, so the set has only the features that follow those flushed
	flushed   int

	cells cellsOfBundles
}

func newBuilder(schema Schema, labelled bool, fileBytes int64) *builder {
	b := &builder{set: &Set{Schema: schema}, labelled: labelled, room: mostBytes(fileBytes)}
	b.mostBytes, b.mostTime = b.room, time.Duration(b.room)*timePerByte
	if schema.IsStored() && schema.Scratch != "" {
		b.room *= 8
	}
	return b
}

// mostBytes bounds the memory of the set that a file gives. A compressed file of a few kilobytes can
// describe gigabytes, and a challenge's sample comes from a stranger.
func mostBytes(fileBytes int64) int64 { return max(128<<20, 32*fileBytes) }

// timePerByte is for each byte of that bound, which makes 67 s for a sample. An honest table that fills it takes seconds, or tens of them.
const timePerByte = 500 * time.Nanosecond

// take makes room for one more cell.
func (b *builder) take(bytes int) error {
	b.room -= int64(bytes)
	if b.room < 0 {
		return errTooLarge
	}
	return nil
}

// reject notes a bad cell, so that reading can go on to find the others. The set is of no use after that.
// It returns an error if reading must stop.
func (b *builder) reject(cell *RowError) error {
	if errors.Is(cell.Err, errTooLarge) || errors.Is(cell.Err, errDamaged) {
		return cell
	}
	b.bad.Add(cell)
	if b.take(rejectedBytes) != nil {
		return &b.bad
	}
	return nil
}

// rejectedBytes is the room that a bad cell is charged, which ends the reading of a small file that claims endless ones.
const rejectedBytes = 32

// A column is one that the builder wants from a file.
type column struct {
	name  string
	index int // in the file's header
	// addText takes the column's next cell if it is a target's, the id or a grouping's.
	// It is nil for a feature.
	addText  func(string) error
	numeric  bool  // its cells are numbers, and not names
	verbatim bool  // it takes any text, even none, and is left out if the file holds something else there
	ifAbsent error // says what to do, where the column's name does not
	// ownMark is set where nothing says which columns are used, so that no other may show what this one's decimal mark means.
	ownMark *decimalMark

	// These are a feature's.
	missing    bool
	gapsFirst  bool // see [Schema.Version1]
	categories *spellings
	unknown    error // for a cell that is none of the categories
	scale      *wire.Scale
}

// featureColumn returns the column of the schema's i-th feature.
func (b *builder) featureColumn(i int) column {
	schema := &b.set.Schema
	about := schema.Columns[schema.Features[i]]
	c := column{name: schema.Features[i], missing: about.Missing, numeric: len(about.Categories) == 0, gapsFirst: schema.Version1}
	if schema.Scales != nil {
		c.scale = schema.Scales[i]
	}
	if names := about.Categories; len(names) > 0 {
		c.categories, c.unknown = spellingsOf(names), fmt.Errorf("not one of the categories %q", names)
		if len(names) > 20 {
			c.unknown = fmt.Errorf("not one of the %d categories that \"tallyboard challenge show\" lists", len(names))
		}
	}
	return c
}

// columns finds the wanted columns in a header that has been through [respell]. The caller adds each row's
// cells in the order returned.
func (b *builder) columns(header []string) ([]column, error) {
	var wanted []column
	for i := range b.set.Schema.Features {
		wanted = append(wanted, b.featureColumn(i))
	}
	for _, in := range b.set.Schema.arrays() {
		wanted = append(wanted, b.filesColumn(in.Name, in.Missing))
		if len(in.Channels) > 0 {
			wanted = append(wanted, b.channelsColumn(in))
		}
	}
	return b.locate(append(wanted, b.textColumns(header)...), header)
}

// textColumns returns the wanted columns that are not features.
func (b *builder) textColumns(header []string) (wanted []column) {
	if b.labelled {
		for _, t := range b.set.Schema.Targets {
			wanted = append(wanted, b.truthColumns(t)...)
		}
		for i, g := range b.set.Schema.Groupings {
			wanted = append(wanted, b.subgroupColumn(g, i == 0))
		}
	}
	for i := range wanted {
		wanted[i].numeric = b.set.Schema.holdsNumbers(wanted[i].name)
	}
	if s := b.set.Schema; s.IDColumn != "" || slices.Contains(header, IDColumn) {
		wanted = append(wanted, column{name: s.idColumn(), addText: b.addID, verbatim: b.readsOnlyIDs()})
	}
	b.set.RivalIDs = b.set.Schema.rivalIDs(header)
	return wanted
}

func (b *builder) locate(wanted []column, header []string) ([]column, error) {
	places := map[string][]int{} // the first two of each name
	for _, c := range wanted {
		places[c.name] = nil
	}
	for index, name := range header {
		if found, isWanted := places[name]; isWanted && len(found) < 2 {
			places[name] = append(found, index)
		}
	}
	for i, c := range wanted {
		found := places[c.name]
		switch {
		case len(found) == 0 && c.name == b.set.Schema.IDColumn:
			return nil, fmt.Errorf("there is no column named %q, which was given as the column of patients' ids", c.name)
		case len(found) == 0 && c.ifAbsent != nil:
			return nil, c.ifAbsent
		case len(found) == 0:
			return nil, absent(c.name, header, b.set.Schema.names())
		case len(found) > 1:
			return nil, fmt.Errorf("two columns are named %q, apart from case and spaces; rename or remove one", c.name)
		}
		wanted[i].index = found[0]
	}
	return append(wanted, b.sourceColumns(header)...), nil
}

// addCell takes the next cell of a column as text.
func (b *builder) addCell(c *column, text string) error {
	err := b.addTrimmed(c, strings.TrimSpace(text))
	if err != nil && !errors.Is(err, errTooLarge) && isGarbled(text) {
		return errEncoding
	}
	return err
}

func (b *builder) addTrimmed(c *column, text string) error {
	if c.categories != nil {
		if index, ok := c.categories.findExact(text); ok {
			return b.addFeature(c, float64(index))
		}
		switch index, resembles := c.categories.findFolded(text); {
		case resembles && !(c.missing && meansMissing(text)):
			return b.addFeature(c, float64(index))
		case resembles && !c.gapsFirst:
			return errGapOrName
		}
	}
	switch {
	case c.verbatim:
		return c.addText(text)
	case c.missing && meansMissing(text):
		return b.addFeature(c, math.NaN())
	case text == "":
		return errEmpty
	case c.addText != nil:
		return cmp.Or(b.take(8), c.addText(text))
	case c.categories != nil:
		return c.unknown
	}
	if x, ok := numberIn(text); ok {
		return b.addFeature(c, x)
	}
	return notNumber(text)
}

// notNumber returns the error for a cell that should have been a number.
func notNumber(text string) error {
	switch {
	case meansMissing(text):
		return errors.New("not a number but a gap, which this column may not have; fill it in or remove the row")
	case strings.Contains(text, ","):
		return errComma
	}
	return errNotNumber
}

// numberIn reads a cell of a feature that has no categories.
func numberIn(text string) (x float64, ok bool) {
	x, err := strconv.ParseFloat(text, 64)
	switch {
	case err == nil || errors.Is(err, strconv.ErrRange):
		return x, true
	case strings.EqualFold(text, "true"):
		return 1, true
	}
	return 0, strings.EqualFold(text, "false")
}

func meansMissing(text string) bool {
	return slices.ContainsFunc([]string{"", "nan", "na", "n/a", "#n/a", "<na>", "null", "."}, func(word string) bool { return strings.EqualFold(text, word) })
}

// addNumber takes the next cell of a feature from a file that stores numbers. Categories may be named by numbers.
func (b *builder) addNumber(c *column, x float64) error {
	if c.categories != nil {
		return b.addCell(c, strconv.FormatFloat(x, 'f', -1, 64))
	}
	return b.addFeature(c, x)
}

// OffScale returns the error for a value that is off its scale.
func OffScale(s *wire.Scale) error {
	return fmt.Errorf("the challenge's scale runs from %v to %v; check the value and its unit", scale.Value(s, s.Low), scale.Value(s, s.High))
}

// addFeature takes a float64 even from text: rounding text straight to float32
// would now and then differ from rounding the same number in a Parquet double.
func (b *builder) addFeature(c *column, x float64) error {
	v := float32(x)
	if (math.IsNaN(x) && !c.missing) || math.IsInf(float64(v), 0) {
		return errNotFinite
	}
	if c.scale != nil {
		if _, inside := scale.Round(c.scale, v); !inside {
			return OffScale(c.scale)
		}
	}
	b.addValues(canonical(v))
	return b.take(4)
}

// canonical turns -0 into 0, and every NaN into the same one, so that equal values have equal bits.
func canonical(v float32) float32 {
	switch {
	case v == 0:
		return 0
	case math.IsNaN(float64(v)):
		return math.Float32frombits(0x7fc00000)
	}
	return v
}

func (b *builder) addID(text string) error {
	// Without the copy, an id would keep its whole line in memory.
	b.set.IDs = append(b.set.IDs, strings.Clone(text))
	return b.take(16 + len(text))
}
