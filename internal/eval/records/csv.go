package records

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

const csvBufferBytes = 64 << 10

func readCSV(file *io.SectionReader, b *builder) error {
	var lines lineCounter
	if _, err := io.Copy(&lines, io.NewSectionReader(file, 0, file.Size())); err != nil {
		return err
	}
	b.expect(int64(lines), file.Size())

	_, err := readRows(file, b, b.set.Schema.names(), b.columns)
	return err
}

// readRows adds the cells of the columns that find chooses among the names, and returns the number of rows.
func readRows(file io.ReaderAt, b *builder, names []string, find func(header []string) ([]column, error)) (rows int, _ error) {
	if b.overflow == nil { // it may be a stranger's
		if err := checkRowSizes(file, b.mostBytes); err != nil {
			return 0, err
		}
	}
	r, header, err := openCSV(file, names)
	if err != nil {
		return 0, err
	}
	columns, err := find(header)
	if err != nil {
		return 0, explainHeader(err, header, names)
	}
	// A spreadsheet saves rows that were once used as bare separators. Only where every cell may be empty is that a record.
	mayBeBlank := !slices.ContainsFunc(columns, func(c column) bool { return !c.missing && (!c.verbatim || b.isTruth(c.name)) })
	isValue := func(place int, text string) bool { return b.set.Schema.isValue(header[place], text) }
	var decimals decimalMark
	for {
		cells, err := r.Read()
		if err == io.EOF {
			for _, c := range columns {
				if c.ownMark != nil && c.ownMark.doubt() != nil {
					return rows, c.ownMark.doubt()
				}
			}
			return rows, decimals.doubt()
		}
		ragged := errors.Is(err, csv.ErrFieldCount)
		if (ragged || (err == nil && !mayBeBlank)) && isBlank(cells) {
			continue
		}
		rows++
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			if ragged {
				malformed.Err = fmt.Errorf("%w: it has %d, and the header has %d", malformed.Err, len(cells), len(header))
			}
			if ragged && rows == 1 && len(cells) == len(header)+1 {
				malformed.Err = fmt.Errorf("%w; if a number has a decimal comma, write a point; if the first is a row's name, as R's write.table gives, save it with row.names = FALSE", malformed.Err)
			}
			return 0, errors.Join(b.bad.Err(), &RowError{Row: rows, Line: malformed.StartLine, Err: malformed.Err})
		}
		if err != nil {
			return 0, err
		}
		if !b.set.Schema.Version1 && swallowsRows(cells, r.Comma, isValue) {
			line, _ := r.FieldPos(0)
			return 0, &RowError{Row: rows, Line: line, Err: errSwallowed}
		}
		for i := range columns {
			c := &columns[i]
			where := func(err error) *RowError {
				line, _ := r.FieldPos(c.index)
				return &RowError{Row: rows, Line: line, Column: c.name, Err: err}
			}
			cell, err := cells[c.index], error(nil)
			if c.numeric && r.Comma != ',' {
				if c.ownMark != nil {
					_, _ = c.ownMark.withPoint(cell, where) // any error is the whole file's too
				}
				cell, err = decimals.withPoint(cell, where)
			}
			if err == nil {
				err = b.addCell(c, cell)
			}
			if err != nil {
				if err := b.reject(where(err)); err != nil {
					return 0, err
				}
			}
		}
	}
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

type lineCounter int64

func (n *lineCounter) Write(p []byte) (int, error) {
	*n += lineCounter(max(bytes.Count(p, []byte{'\n'}), bytes.Count(p, []byte{'\r'})))
	return len(p), nil
}

func writeCSV(file io.Writer, s *Set) error {
	return writeColumns(file, append(s.featureCells(), s.textColumns()...), s.Len())
}

// featureCells returns the columns that read back as the features.
func (s *Set) featureCells() (columns []textColumn) {
	for place, name := range s.Schema.Features {
		about := s.Schema.Columns[name]
		columns = append(columns, textColumn{name, func(i int) string { return about.format(s.Row(i)[place]) }})
	}
	return columns
}

func writeColumns(file io.Writer, columns []textColumn, rows int) error {
	out := bufio.NewWriterSize(file, csvBufferBytes)
	w, cells := csv.NewWriter(out), make([]string, len(columns))
	for j, c := range columns {
		cells[j] = c.name
	}
	if err := w.Write(cells); err != nil {
		return err
	}
	for i := range rows {
		for j, c := range columns {
			cells[j] = c.cell(i)
		}
		if len(cells) == 1 && cells[0] == "" {
			w.Flush()
			out.WriteString(`""`) // readers skip an empty line; a failure shows at the next write
		}
		if err := w.Write(cells); err != nil {
			return err
		}
	}
	w.Flush()
	return w.Error()
}

// format returns the text of a cell that reads back as the feature v.
func (c Column) format(v float32) string {
	switch {
	case c.Missing && math.IsNaN(float64(v)):
		return ""
	case len(c.Categories) > 0:
		return c.Categories[int(v)]
	}
	return formatFeature(v)
}

// formatFeature returns short text that reads back as v. The shortest text
// almost always does, but reading rounds twice, which moves 7.038531e-26.
func formatFeature(v float32) string {
	text := strconv.FormatFloat(float64(v), 'g', -1, 32)
	if back, _ := strconv.ParseFloat(text, 64); float32(back) != v {
		return strconv.FormatFloat(float64(v), 'g', -1, 64)
	}
	return text
}
