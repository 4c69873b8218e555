package records

import (
	"io"
	"math"
	"slices"
	"strconv"
)

// A SourceColumn has the text of one of a file's columns. It has no cells if the file holds neither numbers nor text there.
type SourceColumn struct {
	Name string
	Text []byte
	Ends []uint32 // of each cell
}

func (c *SourceColumn) cell(row int) string {
	if row == 0 {
		return string(c.Text[:c.Ends[0]])
	}
	return string(c.Text[c.Ends[row-1]:c.Ends[row]])
}

// Tidy writes a file of records as plain CSV, with the values that [Load] reads from it: names in the schema's spelling, numbers as they are
// before rounding to 32 bits, and nothing for a gap. Columns that the schema does not name keep their text. Stored features are left out.
// It lets another language have those values without a reader of its own. It does not check the labels.
func Tidy(out io.Writer, path string, schema Schema) error {
	schema.KeepSource = true
	set, err := LoadUnlabelled(path, schema)
	if err != nil {
		return err
	}
	if set.Stored != nil {
		defer set.Stored.File.Close()
	}
	var columns []textColumn
	features, inFile := spellingsOf(schema.Features).exact, map[string]bool{}
	for _, c := range set.Source {
		tidy := schema.tidier(c.Name)
		if place, isFeature := features[c.Name]; isFeature {
			tidy = set.featureTidier(place)
		}
		if len(c.Ends) == set.Len() {
			columns, inFile[c.Name] = append(columns, textColumn{c.Name, func(i int) string { return tidy(i, c.cell(i)) }}), true
		}
	}
	// The values of an image have no columns in its file.
	values := slices.DeleteFunc(set.featureCells(), func(c textColumn) bool { return inFile[c.name] })
	return writeColumns(out, append(values, columns...), set.Len())
}

// A tidier gives a cell its one spelling.
type tidier func(row int, cell string) string

func (s *Set) featureTidier(place int) tidier {
	about := s.Schema.Columns[s.Schema.Features[place]]
	return func(row int, cell string) string {
		value := s.Row(row)[place]
		if x, ok := numberIn(cell); ok && float32(x) == value && len(about.Categories) == 0 {
			return formatNumber(x, cell)
		}
		return about.format(value)
	}
}

// formatNumber keeps the point of a whole number that had one, from which a data frame takes its column's type.
func formatNumber(x float64, cell string) string {
	text := strconv.FormatFloat(x, 'f', -1, 64)
	if cell == text+".0" {
		return cell
	}
	return text
}

// tidier returns that of a column that is not a feature.
func (s Schema) tidier(name string) tidier {
	for _, t := range s.Targets {
		switch {
		case name == t.Label:
			return tidierOf(t.Classes, t.Classes)
		case name == t.Event && name != "":
			return tidierOf(eventNames, []string{"0", "1", "0", "1"})
		}
	}
	for _, g := range s.Groupings {
		if name == g.Column && g.Cuts == nil {
			return tidierOf(g.Values, g.Values)
		}
	}
	if s.holdsNumbers(name) {
		return tidierOf(nil, nil)
	}
	return func(_ int, cell string) string { return cell }
}

// tidierOf is for a column that holds one of some names, each to be written in a given way, or with no names, a number.
func tidierOf(names, written []string) tidier {
	known := spellingsOf(names)
	return func(_ int, cell string) string {
		if index, ok := known.find(cell); ok {
			return written[index]
		}
		if x, ok := numberIn(cell); ok && len(names) == 0 {
			return formatNumber(x, cell)
		}
		return cell
	}
}

// sourceColumns returns the columns that fill [Set.Source], if the schema asks for it.
func (b *builder) sourceColumns(header []string) (columns []column) {
	if !b.set.Schema.KeepSource {
		return nil
	}
	b.set.Source = make([]SourceColumn, len(header))
	schema, features := b.set.Schema, spellingsOf(b.set.Schema.Features).exact
	for i, name := range header {
		source := &b.set.Source[i]
		source.Name = name
		_, isFeature := features[name]
		numeric := (isFeature && len(schema.Columns[name].Categories) == 0) || schema.holdsNumbers(name)
		columns = append(columns, column{name: name, index: i, verbatim: true, numeric: numeric, addText: func(text string) error {
			source.Text = append(source.Text, text...)
			if len(source.Text) > math.MaxInt32 {
				return errTooLarge
			}
			source.Ends = append(source.Ends, uint32(len(source.Text)))
			return b.take(4 + len(text))
		}})
	}
	return columns
}
