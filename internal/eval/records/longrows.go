package records

import (
	"fmt"
	"io"
)

// The CSV library holds a whole row, several times over, and about this much for each of its cells.
const bytesPerCell, copiesOfRow = 256, 16

// checkRowSizes refuses a table of which one row would take more than so much memory to read. Each file that a cell names counts as a cell.
func checkRowSizes(file io.ReaderAt, memory int64) error {
	var (
		cells, length         int64
		quoted                bool
		mostCells, mostLength = memory / bytesPerCell, memory / copiesOfRow
	)
	for text := textOf(file, endsLinesWithReturns(file)); cells <= mostCells && length <= mostLength; length++ {
		switch c, err := text.ReadByte(); {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case c == '"':
			quoted = !quoted
		case c == fileSeparator[0]:
			cells++
		case quoted:
		case c == '\n':
			cells, length = 0, 0
		case c == separators[0] || c == separators[1] || c == separators[2]:
			cells++
		}
	}
	return fmt.Errorf("a row is too long: one may have %d cells and %d MiB; remove the columns that are not needed, and see that every quotation mark is closed", mostCells, mostLength>>20)
}
