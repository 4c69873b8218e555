package records

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"github.com/tallyboard/tallyboard/internal/host/textfile"
)

// separators are those that spreadsheets and R put between cells.
const separators = ",;\t"

// openCSV returns a reader of the rows, and the header, in which the known names have their own spelling.
// The separator is the one at which the header has the most of those names.
func openCSV(file io.ReaderAt, names []string) (best *csv.Reader, bestHeader []string, _ error) {
	var failure error
	known, most, returns := spellingsOf(names), -1, endsLinesWithReturns(file)
	for _, separator := range separators {
		r := csv.NewReader(textOf(file, returns))
		r.Comma, r.TrimLeadingSpace, r.ReuseRecord = separator, separator != '\t', true
		header, err := readHeaderLine(r)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		if _, ok := known.find(header[0]); !ok {
			header[0] = strings.TrimPrefix(header[0], "# ") // as NumPy's savetxt puts it
		}
		found := 0
		for i := range header {
			header[i] = strings.TrimSpace(header[i])
			if _, ok := known.find(header[i]); ok {
				found++
			}
		}
		if found > most {
			best, bestHeader, most = r, header, found
		}
	}
	start, _ := textOf(file, returns).Peek(4)
	switch {
	case failure == io.EOF:
		return nil, nil, errors.New("the file is empty; its first line must name the columns")
	case string(start) == "PK\x03\x04" || string(start) == "\xd0\xcf\x11\xe0":
		return nil, nil, errors.New(`this is a workbook or an archive, whatever its name says; save the sheet as "CSV UTF-8"`)
	case strings.HasPrefix(string(start), "\x1f\x8b"):
		return nil, nil, errors.New("this is compressed with gzip, whatever its name says; unpack it")
	case most <= 0 && string(start) == "PAR1":
		return nil, nil, errors.New("this is a Parquet file; end its name in .parquet")
	case most <= 0 && strings.Contains(string(start), "\x00"):
		return nil, nil, errEncoding
	case best == nil:
		return nil, nil, fmt.Errorf("the first line must name the columns: %w", failure)
	}
	return best, respell(bestHeader, names), nil
}

// readHeaderLine passes over rows of empty cells, and the line "sep=;" by which a file tells Excel its separator.
func readHeaderLine(r *csv.Reader) ([]string, error) {
	for {
		r.FieldsPerRecord = 0 // the header sets it
		cells, err := r.Read()
		if err != nil || !(isBlank(cells) || slices.Equal(cells, []string{"sep=", ""})) {
			return cells, err
		}
	}
}

var errSwallowed = errors.New(`a cell begins with a quotation mark, and takes in whole rows up to the next one; remove those marks, or if it is one text, put it on one line`)

// swallowsRows reports whether a cell is really some rows between two stray quotation marks in one column, such as ditto marks.
// isValue says whether a text is one that the column at some place should hold.
func swallowsRows(cells []string, separator rune, isValue func(place int, text string) bool) bool {
	for place, cell := range cells {
		if len(cells) < 2 || !strings.Contains(cell, "\n") {
			continue
		}
		mark := string(separator)
		rows := strings.Split(strings.Repeat(mark, place)+cell+strings.Repeat(mark, len(cells)-1-place), "\n")
		if !slices.ContainsFunc(rows, func(row string) bool { return row != "" && strings.Count(row, mark) != len(cells)-1 }) && strings.Contains(cell, mark) && !isProse(rows, cells, place, mark, isValue) {
			return true
		}
	}
	return false
}

// isProse reports whether the lines of a cell only happen to have as many separators as rows would.
// It holds each piece against the real cell of the column that it would be in. At least half must be unlike theirs, and more than are like them.
// A piece that is a value of its column decides against prose, and so do ditto marks, which stand alone in their cells.
func isProse(rows, cells []string, place int, mark string, isValue func(int, string) bool) bool {
	isDitto := func(row string) bool { return row == "" || strings.TrimSpace(strings.Split(row, mark)[place]) == "" }
	if isDitto(rows[0]) && isDitto(rows[len(rows)-1]) {
		return false
	}
	hasDigit := func(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }
	var pieces, like, unlike int
	for r, row := range rows {
		for i, piece := range strings.Split(row, mark) {
			if row == "" || i == place || (r == 0 && i < place) || (r == len(rows)-1 && i > place) {
				continue
			}
			text, real := strings.TrimSpace(piece), strings.TrimSpace(cells[i])
			pieces++
			switch {
			case isValue(i, text):
				return false
			case text == real || meansMissing(text):
				like++
			case meansMissing(real):
			case (hasDigit(real) && !hasDigit(text)) || (strings.Contains(text, " ") && !strings.Contains(real, " ")):
				unlike++
			case hasDigit(real):
				like++
			}
		}
	}
	return 2*unlike >= pieces && unlike > like
}

// isValue reports whether a text is a class, a category, a subgroup or a number, in a column that should hold one.
func (s Schema) isValue(column, text string) bool {
	names := s.Columns[column].Categories
	for _, t := range s.Targets {
		if t.Label == column {
			names = t.Classes
		}
	}
	for _, g := range s.Groupings {
		if g.Column == column {
			names = slices.Concat(names, g.Values)
		}
	}
	_, isName := spellingsOf(names).find(text)
	_, isNumber := numberIn(strings.Replace(text, ",", ".", 1))
	return isName || (isNumber && slices.Contains(s.names(), column))
}

// textOf reads a file from its start, and if asked, takes carriage returns for the ends of lines.
func textOf(file io.ReaderAt, returns bool) *bufio.Reader {
	text := textfile.NewReader(bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), csvBufferBytes))
	if returns {
		text = transform.NewReader(text, runes.Map(func(r rune) rune {
			if r == '\r' {
				return '\n'
			}
			return r
		}))
	}
	return bufio.NewReaderSize(text, csvBufferBytes)
}

// endsLinesWithReturns reports whether the first line ends in a carriage return alone, as in Excel's "CSV (Macintosh)".
func endsLinesWithReturns(file io.ReaderAt) bool {
	for text := textOf(file, false); ; {
		c, err := text.ReadByte()
		if err != nil || c == '\n' {
			return false
		}
		if c == '\r' {
			next, _ := text.ReadByte()
			return next != '\n'
		}
	}
}

// explainHeader adds the likely cause to the error for a header that lacks a column.
func explainHeader(err error, header, names []string) error {
	if _, absent := errors.AsType[*NoColumn](err); !absent {
		return err
	}
	if isGarbled(strings.Join(header, ",")) {
		// This is no NoColumn, or a sample would be taken to have no labels.
		return fmt.Errorf("%v. In the first line, %w", err, errEncoding)
	}
	known := spellingsOf(names)
	for _, name := range header {
		if _, ok := known.find(name); ok {
			return err
		}
	}
	return fmt.Errorf("%w. The header must be the first line, with no title or other row above it, and be separated by commas, semicolons or tabs", err)
}

var (
	errTwoMarks = errors.New("the file has both points and commas in its numbers; use one decimal mark, and no thousands separator")
	errGrouped  = errors.New("the mark in this number may be a decimal mark or a thousands separator, and no other number in the file tells which; " +
		"save the file with commas between cells, decimal points, and no thousands separator")

	// grouped matches a number whose only mark could separate thousands.
	grouped = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}$`)
)

// A decimalMark is that of a file whose cells are not separated by commas, so that its numbers may hold them.
// Where the comma is the decimal mark, the point separates thousands. So a file must keep to one, and show that it is decimal.
type decimalMark struct {
	mark    byte      // 0 until a number has one
	first   *RowError // where that was
	certain bool
}

// withPoint returns a cell's number with a decimal point. Any other text comes back as it is.
func (d *decimalMark) withPoint(cell string, where func(error) *RowError) (string, error) {
	at := strings.IndexAny(cell, ".,")
	if at < 0 {
		return cell, nil
	}
	number := strings.TrimSpace(strings.Replace(cell, ",", ".", 1))
	if _, ok := numberIn(number); !ok {
		return cell, nil
	}
	if d.mark == 0 {
		d.mark, d.first = cell[at], where(errGrouped)
	}
	if cell[at] != d.mark {
		d.certain = true // one error is enough
		return "", errTwoMarks
	}
	d.certain = d.certain || !grouped.MatchString(number)
	return number, nil
}

// doubt returns an error if the whole file has not shown what its mark means.
func (d *decimalMark) doubt() error {
	if d.mark == 0 || d.certain {
		return nil
	}
	return d.first
}
