package records

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
)

// Cells reads a CSV file that is not yet a set of records, such as one that names each patient's scans or holds their notes.
// The names are of columns of free text, and get that spelling in the header. In any other, a number gets a decimal point.
func Cells(path string, names []string) (header []string, rows [][]string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	b := &builder{set: new(Set), room: math.MaxInt64}
	_, err = readRows(file, b, names, func(found []string) (columns []column, _ error) {
		header = slices.Clone(found)
		for i, name := range header {
			columns = append(columns, column{name: name, index: i, verbatim: true, numeric: !slices.Contains(names, name), addText: func(text string) error {
				if i == 0 {
					rows = append(rows, make([]string, len(header)))
				}
				if len(rows) > 0 {
					rows[len(rows)-1][i] = text
				}
				return checkText(text)
			}})
		}
		return columns, nil
	})
	err = cmp.Or(err, b.bad.Err())
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return header, slices.DeleteFunc(rows, isBlank), nil
}

// checkText refuses letters in another encoding, which would change a note with no error.
func checkText(text string) error {
	if isGarbled(text) {
		return errEncoding
	}
	return nil
}
