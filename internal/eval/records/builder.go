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
	errNotNumber = errors.New("not a number")
	errNotFinite = errors.New("not a finite number within the range of float32")
	errDamaged   = errors.New("damaged Parquet file")
	errTooLarge  = errors.New("the table takes too much memory for a file of its size; use fewer records, or save it as CSV or without compression")
)

// A builder collects cells into a Set. It holds every rule about what a cell
// may contain, so that the formats cannot disagree.
type builder struct {
	set      *Set
	labelled bool
	room     int64 // how many more bytes the set may take
	bad      BadCells
	mostTime time.Duration // for the reader of a Parquet file that may be a stranger's

	path      string   // of the file
	overflow  Overflow // or nil
	overflows bool     // it takes this table, so the set has only the features that follow those flushed
	flushed   int
}

func newBuilder(schema Schema, labelled bool, fileBytes int64) *builder {
	b := &builder{set: &Set{Schema: schema}, labelled: labelled, room: mostBytes(fileBytes)}
	b.mostTime = time.Duration(b.room) * timePerByte
	if schema.IsStored() && schema.Scratch != "" {
		b.room *= 8
	}
	return b
}

// mostBytes bounds the memory of the set that a file gives. A compressed file of a few kilobytes can
// describe gigabytes, and a challenge's sample comes from a stranger. No CSV file comes near the bound.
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

// spellings are the names of some classes, subgroups or categories, each with its index. An index is never taken
// for a name, since each hospital numbers them in its own way: one's 0 may be another's 1.
type spellings map[string]int

func spellingsOf(names []string) spellings {
	s := spellings{}
	for i, name := range names {
		s[name] = i
	}
	return s
}

// notOneOf returns the error for a cell that has none of some names.
func notOneOf(kind string, names []string) error {
	return fmt.Errorf("not one of the %s %q; write the name itself, and no code of your own", kind, names)
}

func (s spellings) find(text string) (index int, ok bool) {
	index, ok = s[text]
	if !ok {
		// Data frames often hold whole numbers as floats.
		index, ok = s[strings.TrimSuffix(text, ".0")]
	}
	if word := strings.ToLower(text); !ok && (word == "true" || word == "false") {
		// Parquet, pandas and R each spell a truth value in their own way.
		for _, name := range []string{word, strings.ToUpper(word[:1]) + word[1:], strings.ToUpper(word)} {
			if index, ok := s[name]; ok {
				return index, true
			}
		}
	}
	return index, ok
}

// A column is one that the builder wants from a file.
type column struct {
	name  string
	index int // in the file's header
	// addText takes the column's next cell if it is a target's, the id or a grouping's.
	// It is nil for a feature.
	addText func(string) error

	// These are a feature's.
	missing    bool
	categories spellings
	unknown    error // for a cell that is none of the categories
	scale      *wire.Scale
}

// featureColumn returns the column of the schema's i-th feature.
func (b *builder) featureColumn(i int) column {
	schema := &b.set.Schema
	about := schema.Columns[schema.Features[i]]
	c := column{name: schema.Features[i], missing: about.Missing}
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

// columns finds the wanted columns in a header. The caller adds each row's
// cells in the order returned.
func (b *builder) columns(header []string) ([]column, error) {
	var wanted []column
	for i := range b.set.Schema.Features {
		wanted = append(wanted, b.featureColumn(i))
	}
	return locate(append(wanted, b.textColumns(header)...), header)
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
	if slices.Contains(header, IDColumn) {
		wanted = append(wanted, column{name: IDColumn, addText: b.addID})
	}
	return wanted
}

func locate(wanted []column, header []string) ([]column, error) {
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
		if len(found) == 0 {
			return nil, fmt.Errorf("there is no column named %q; name the columns as \"tallyboard challenge show\" does", c.name)
		}
		if len(found) > 1 {
			return nil, fmt.Errorf("two columns are named %q", c.name)
		}
		wanted[i].index = found[0]
	}
	return wanted, nil
}

// reserve makes room for the expected rows, so that the features are not copied
// as they grow. A file may overstate its rows, so its size caps the room.
func (b *builder) reserve(rows, fileBytes int64) { b.expect(rows, fileBytes) }

// addCell takes the next cell of a column as text.
func (b *builder) addCell(c *column, text string) error {
	text = strings.TrimSpace(text)
	if c.categories != nil {
		if index, ok := c.categories.find(text); ok {
			return b.addFeature(c, float64(index))
		}
	}
	switch {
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
	return slices.ContainsFunc([]string{"", "nan", "na", "n/a", "null"}, func(word string) bool { return strings.EqualFold(text, word) })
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
