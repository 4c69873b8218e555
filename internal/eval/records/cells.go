package records

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"
)

// strayBytes is the first of some private code points, each of which stands for a byte that is not UTF-8.
// JSON cannot carry such bytes, and the Python package writes them back as they were.
const strayBytes = 0x10fe00

// Cells reads a CSV file that is not yet a set of records, such as one that holds each patient's notes.
// The names are of columns of free text, and get that spelling in the header. In any other, a number gets a decimal point.
func Cells(path string, names []string) (header []string, rows [][]string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	header, rows, err = readCells(file, names, true)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return header, rows, nil
}

// CellsOfFiles is [Cells] where the named columns hold files' names, and a gap there comes back empty. It also returns the separator to write them with.
//
// Nothing here knows which other columns a challenge will use. So unless every decimal mark is beyond doubt, they all stay as they are,
// between semicolons, and [Load] judges those that it needs.
func CellsOfFiles(path string, names []string) (header []string, rows [][]string, separator string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, "", err
	}
	defer file.Close()
	r, _, err := openCSV(file, names)
	if err == nil {
		header, rows, err = readCells(file, names, false)
	}
	if err != nil {
		return nil, nil, "", fmt.Errorf("%s: %w", path, err)
	}
	mayBeGrouped := func(cell string) bool {
		return r.Comma != ',' && grouped.MatchString(strings.Replace(cell, ",", ".", 1))
	}
	separator = ";"
	if _, plain, err := readCells(file, names, true); err == nil && !slices.ContainsFunc(slices.Concat(rows...), mayBeGrouped) {
		rows, separator = plain, ","
	}
	for _, row := range rows {
		for i, cell := range row {
			if meansMissing(cell) && slices.Contains(names, header[i]) {
				row[i] = ""
			}
		}
	}
	return header, rows, separator, nil
}

func readCells(file io.ReaderAt, names []string, withPoints bool) (header []string, rows [][]string, _ error) {
	b := &builder{set: new(Set), room: math.MaxInt64, mostBytes: math.MaxInt64}
	_, err := readRows(file, b, names, func(found []string) (columns []column, _ error) {
		if !slices.ContainsFunc(found, func(name string) bool { return slices.Contains(names, name) }) {
			return nil, absent(names[0], found, names)
		}
		for i, name := range found {
			header = append(header, withStrayBytes(name))
			isNamed := slices.Contains(names, name)
			columns = append(columns, column{name: name, index: i, verbatim: true, ownMark: new(decimalMark), numeric: withPoints && !isNamed, addText: func(text string) error {
				if i == 0 {
					rows = append(rows, make([]string, len(header)))
				}
				if len(rows) > 0 {
					rows[len(rows)-1][i] = withStrayBytes(text)
				}
				// Letters in another encoding would change a note with no error.
				if isNamed && (!utf8.ValidString(text) || strings.Contains(text, "\x00")) {
					return errEncoding
				}
				return nil
			}})
		}
		return columns, nil
	})
	return header, slices.DeleteFunc(rows, isBlank), cmp.Or(err, b.bad.Err())
}

func withStrayBytes(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	var kept strings.Builder
	for at, r := range text {
		if r == utf8.RuneError && !strings.HasPrefix(text[at:], string(r)) {
			r = strayBytes + rune(text[at])
		}
		kept.WriteRune(r)
	}
	return kept.String()
}
