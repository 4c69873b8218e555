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

const (
	csvBufferBytes = 64 << 10
	byteOrderMark  = "\uFEFF" // spreadsheets start a file with it
)

func readCSV(file *io.SectionReader, b *builder) error {
	var lines lineCounter
	if _, err := io.Copy(&lines, io.NewSectionReader(file, 0, file.Size())); err != nil {
		return err
	}
	b.reserve(int64(lines), file.Size())

	_, err := readRows(file, b, b.columns)
	return err
}

// openCSV returns a reader of the rows, and the columns' names.
func openCSV(file io.Reader) (*csv.Reader, []string, error) {
	buffered := bufio.NewReaderSize(file, csvBufferBytes)
	if start, _ := buffered.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		buffered.Discard(len(byteOrderMark))
	}
	r := csv.NewReader(buffered)
	r.ReuseRecord = true
	header, err := r.Read()
	if err != nil {
		return nil, nil, fmt.Errorf("the first line must name the columns: %w", err)
	}
	for i := range header {
		header[i] = strings.TrimSpace(header[i])
	}
	return r, header, nil
}

// readRows adds the cells of the columns that find chooses, and returns the number of rows.
func readRows(file io.Reader, b *builder, find func(header []string) ([]column, error)) (rows int, _ error) {
	r, header, err := openCSV(file)
	if err != nil {
		return 0, err
	}
	columns, err := find(header)
	if err != nil {
		return 0, err
	}
	for row := 1; ; row++ {
		cells, err := r.Read()
		if err == io.EOF {
			return row - 1, nil
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return 0, errors.Join(b.bad.Err(), &RowError{Row: row, Line: malformed.StartLine, Err: malformed.Err})
		}
		if err != nil {
			return 0, err
		}
		for i := range columns {
			c := &columns[i]
			if err := b.addCell(c, cells[c.index]); err != nil {
				line, _ := r.FieldPos(c.index)
				if err := b.reject(&RowError{Row: row, Line: line, Column: c.name, Err: err}); err != nil {
					return 0, err
				}
			}
		}
	}
}

type lineCounter int64

func (n *lineCounter) Write(p []byte) (int, error) {
	*n += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}

func writeCSV(file io.Writer, s *Set) error {
	w := csv.NewWriter(bufio.NewWriterSize(file, csvBufferBytes))
	cells, texts := slices.Clone(s.Schema.Features), s.textColumns()
	for _, c := range texts {
		cells = append(cells, c.name)
	}
	if err := w.Write(cells); err != nil {
		return err
	}
	for i := range s.Len() {
		cells = cells[:0]
		for j, v := range s.Row(i) {
			cells = append(cells, s.Schema.Columns[s.Schema.Features[j]].format(v))
		}
		for _, c := range texts {
			cells = append(cells, c.cell(i))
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
