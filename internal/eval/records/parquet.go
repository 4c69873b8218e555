package records

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

const (
	// cursorValues is how far ahead each column is read.
	cursorValues = 256
	// Small pages and row groups keep a writer's and a reader's memory small.
	pageBytes                   = 64 << 10
	rowGroupRows, rowGroupCells = 1 << 16, 1 << 25
	// A file's footer describes every column of every row group, and takes a reader some ten times its size.
	// mostDenseFooterBytes bounds it for a table that may overflow, since nothing else bounds that table.
	// Most of the footer of a wide, short file from pandas is text about its columns, which takes far less. So with at most
	// fewChunks columns in all its row groups together, a footer may have mostFooterBytes.
	mostDenseFooterBytes, mostFooterBytes, fewChunks = 8 << 20, 16 << 20, 1 << 15
)

// readParquet can take any amount of memory, so it runs under [readInChild].
func readParquet(file *io.SectionReader, b *builder) (err error) {
	// The library panics on some damaged files.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("damaged Parquet file: %v", r)
		}
	}()
	if b.overflow != nil && footerIsTooLarge(file) {
		return errors.New("with so many columns and row groups, reading it would take too much memory; " +
			"save the same table as CSV, or with only the columns that are needed, or with a larger row_group_size")
	}
	table, err := parquet.OpenFile(file, file.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return fmt.Errorf("not a Parquet file: %w", err)
	}
	fields := table.Root().Columns()
	header := lists.Map(fields, (*parquet.Column).Name)
	columns, err := b.columns(respell(header, b.set.Schema.names()))
	if err != nil {
		return err
	}
	cursors, err := newCursors(table, columns)
	if err != nil {
		return err
	}
	b.expect(table.NumRows(), file.Size())
	first := 1
	for _, group := range table.RowGroups() {
		if err := readRowGroup(group, first, cursors, b); err != nil {
			return err
		}
		first += int(group.NumRows())
	}
	if err := b.bad.Err(); err != nil {
		return err
	}
	if rows := int64(b.rows()); rows != table.NumRows() {
		return fmt.Errorf("damaged Parquet file: it holds %d of its %d rows", rows, table.NumRows())
	}
	return nil
}

// newCursors refuses a column whose stored values are not what they stand for.
func newCursors(table *parquet.File, columns []column) (cursors []cursor, _ error) {
	fields, spans, intervals := table.Root().Columns(), durations(table), sparkIntervals(table)
	for _, c := range columns {
		next, err := newCursor(c, fields[c.index])
		switch name := fields[c.index].Name(); {
		case slices.Contains(spans, name):
			err = fmt.Errorf("column %q holds durations or periods; convert them to numbers in the challenge's unit", c.name)
		case slices.Contains(intervals, name):
			err = fmt.Errorf("column %q holds durations, by Spark's note in the file; convert them to numbers in the challenge's unit, "+
				"and if that is done already, save the table without its metadata, or as CSV", c.name)
		case err == nil && hasWideDeltas(table.Metadata(), next.leaf):
			err = fmt.Errorf("column %q has 32-bit integers too far apart for DuckDB's encoding of them; cast it to BIGINT, or save it with PARQUET_VERSION v1", c.name)
		}
		if err == nil {
			cursors = append(cursors, next)
		} else if !c.verbatim {
			return nil, err
		}
	}
	return cursors, nil
}

// footerIsTooLarge is false for a file that does not end as a Parquet file does, which the library then refuses.
func footerIsTooLarge(file *io.SectionReader) bool {
	var end [8]byte
	if _, err := file.ReadAt(end[:], file.Size()-8); err != nil || string(end[4:]) != "PAR1" {
		return false
	}
	size := int64(binary.LittleEndian.Uint32(end[:]))
	if size <= mostDenseFooterBytes || size > mostFooterBytes {
		return size > mostFooterBytes
	}
	var outline struct { // of a [format.FileMetaData], whose other fields are skipped
		RowGroups []struct {
			Columns []struct{} `thrift:"1"`
		} `thrift:"4"`
	}
	footer := bufio.NewReader(io.NewSectionReader(file, file.Size()-8-size, size))
	err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(footer)).Decode(&outline)
	chunks := 0
	for _, group := range outline.RowGroups {
		chunks += len(group.Columns)
	}
	return err != nil || chunks > fewChunks
}

// hasWideDeltas reports whether DuckDB may have given 33 bits to the differences between a column's 32-bit integers.
// The format forbids that, and the library would silently read other numbers. Values that are under 2^31 apart never need it.
func hasWideDeltas(file *format.FileMetaData, leaf int) bool {
	return strings.HasPrefix(file.CreatedBy, "DuckDB") && slices.ContainsFunc(file.RowGroups, func(group format.RowGroup) bool {
		chunk := &group.Columns[leaf].MetaData
		if chunk.Type != format.Int32 || !slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) {
			return false
		}
		low, high := chunk.Statistics.MinValue, chunk.Statistics.MaxValue
		if len(low) != 4 || len(high) != 4 {
			return chunk.Statistics.NullCount != chunk.NumValues
		}
		return binary.LittleEndian.Uint32(high)-binary.LittleEndian.Uint32(low) >= 1<<31 // with or without a sign
	})
}

func readRowGroup(group parquet.RowGroup, first int, cursors []cursor, b *builder) error {
	chunks, unstaged := group.ColumnChunks(), cursors
	if width := len(b.set.Schema.Features); b.stages(group.NumRows(), len(cursors)) {
		file, err := b.stage(group.NumRows(), chunks, cursors[:width])
		if err != nil {
			return err
		}
		defer file.Close()
		unstaged = cursors[width:]
	}
	for i := range unstaged {
		unstaged[i].open(chunks)
		defer unstaged[i].values.Close()
	}
	for row := range int(group.NumRows()) {
		for i := range cursors {
			if err := cursors[i].addNext(b); err != nil {
				if err := b.reject(&RowError{Row: first + row, Column: cursors[i].name, Err: err}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// A cursor walks down one column of a row group.
type cursor struct {
	column
	leaf     int // the column's index among a row group's chunks
	unsigned bool
	values   parquet.ColumnChunkValueReader
	buffer   []parquet.Value
	ahead    []parquet.Value // the part of buffer not yet used
	staged   *stagedColumn   // or nil; it takes the place of those
}

func newCursor(c column, field *parquet.Column) (cursor, error) {
	if !field.Leaf() || field.Repeated() {
		return cursor{}, fmt.Errorf("column %q must hold one value in each row", c.name)
	}
	unsigned, ok := plainType(field.Type())
	if !ok {
		return cursor{}, fmt.Errorf("column %q has type %v; convert it to float, integer or text", c.name, field.Type())
	}
	return cursor{column: c, leaf: field.Index(), unsigned: unsigned}, nil
}

// plainType reports whether a column's values are what is stored. A decimal or
// a date is stored as some other number, which would be silently wrong.
func plainType(t parquet.Type) (unsigned, ok bool) {
	if t.LogicalType() == nil {
		return false, t.Kind() != parquet.Int96 && t.Kind() != parquet.FixedLenByteArray
	}
	switch logical := t.LogicalType().Value.(type) {
	case *format.IntType:
		return !logical.IsSigned, true
	case *format.StringType, *format.EnumType, *format.NullType:
		return false, true
	}
	return false, false
}

func (c *cursor) open(chunks []parquet.ColumnChunk) {
	c.values, c.ahead, c.staged = parquet.NewColumnChunkValueReader(chunks[c.leaf]), nil, nil
	if c.buffer == nil {
		c.buffer = make([]parquet.Value, cursorValues)
	}
}

func (c *cursor) addNext(b *builder) error {
	if c.staged != nil {
		return c.staged.addNext(b)
	}
	if len(c.ahead) == 0 {
		n, err := c.values.ReadValues(c.buffer)
		if n == 0 {
			return unreadablePage(err)
		}
		c.ahead = c.buffer[:n]
	}
	v := c.ahead[0]
	c.ahead = c.ahead[1:]
	switch {
	case v.IsNull():
		return b.addCell(&c.column, "")
	case c.addText == nil && v.Kind() == parquet.Float:
		return b.addNumber(&c.column, float64(v.Float()))
	case c.addText == nil && v.Kind() == parquet.Double:
		return b.addNumber(&c.column, v.Double())
	}
	return b.addCell(&c.column, c.text(v))
}

// unreadablePage passes on only what the system said, since the library's words can quote a cell.
func unreadablePage(err error) error {
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return errors.Join(errDamaged, failed)
	}
	return fmt.Errorf("%w, or an encoding that cannot be read; save the table again with pandas, or as CSV", errDamaged)
}

// text returns a value as a CSV file would hold it.
func (c *cursor) text(v parquet.Value) string {
	switch kind := v.Kind(); {
	case kind == parquet.Int32 && c.unsigned:
		return strconv.FormatUint(uint64(v.Uint32()), 10)
	case kind == parquet.Int64 && c.unsigned:
		return strconv.FormatUint(v.Uint64(), 10)
	case kind == parquet.Double:
		return strconv.FormatFloat(v.Double(), 'f', -1, 64)
	}
	return v.String()
}

func writeParquet(file io.Writer, s *Set) error {
	fields := parquet.Group{}
	for _, name := range s.Schema.Features {
		fields[name] = parquet.Leaf(parquet.FloatType)
		if len(s.Schema.Columns[name].Categories) > 0 {
			fields[name] = parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
		}
	}
	texts := s.textColumns()
	for _, c := range texts {
		fields[c.name] = parquet.String()
		if c.name != s.Schema.idColumn() {
			fields[c.name] = parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
		}
	}
	schema := parquet.NewSchema("records", fields)
	leaves := make(map[string]int) // a group sorts its fields by name
	for i, field := range schema.Fields() {
		leaves[field.Name()] = i
	}
	row := make(parquet.Row, len(leaves))
	put := func(name string, v parquet.Value) {
		leaf := leaves[name]
		row[leaf] = v.Level(0, 0, leaf)
	}

	w := parquet.NewWriter(file, schema, parquet.PageBufferSize(pageBytes), parquet.MaxRowsPerRowGroup(int64(min(rowGroupRows, rowGroupCells/len(fields)))))
	for i := range s.Len() {
		for j, v := range s.Row(i) {
			name, value := s.Schema.Features[j], parquet.FloatValue(v)
			if c := s.Schema.Columns[name]; len(c.Categories) > 0 {
				value = parquet.ByteArrayValue([]byte(c.format(v)))
			}
			put(name, value)
		}
		for _, c := range texts {
			put(c.name, parquet.ByteArrayValue([]byte(c.cell(i))))
		}
		if _, err := w.WriteRows([]parquet.Row{row}); err != nil {
			return err
		}
	}
	return w.Close()
}
