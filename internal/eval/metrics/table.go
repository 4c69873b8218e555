package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A table is a confusion matrix or a histogram, with a row for each truth.
// Sums of counts are far below 2^53, so they are exact.
type table struct {
	cells         [][]float64
	rows, columns []float64 // their sums
	total         float64
	bins          *binning.Bins // a histogram's
	target        *wire.Target  // of a time or a number
	terms         *wire.Target  // of any kind, for the figures that it asks for
	noise         noise
	pooled        int // how many of its highest bins join the one below for a precision, whatever its noise
	method        Method
	// A number's table of errors has these in place of bins and a target.
	errors []target.ErrorColumn
	truths *table
}

// A formula returns a figure, which is NaN if undefined, and its slope. Wherever a figure adds a
// product, a conversion to float64 forbids fusing the two, which would differ by processor.
type formula func(*table) (float64, slope)

// A slope is a figure's derivative by the count in one cell.
type slope func(row, column int) float64

// An enclosure returns the least and the greatest figure of any model whose predictions fall in a table's bins as they do, or false if there is no useful bound.
type enclosure func(*table) (Interval, bool)

// A count is signed if it has noise.
type count interface{ uint64 | int64 }

func newTable(rows, columns int) *table {
	cells, all := make([][]float64, rows), make([]float64, rows*columns+rows+columns)
	for i := range cells {
		cells[i], all = all[:columns:columns], all[columns:]
	}
	return &table{cells: cells, rows: all[:rows:rows], columns: all[rows:]}
}

func tableOf[C count](counts [][]C, bins *binning.Bins) *table {
	t := newTable(len(counts), len(counts[0]))
	t.bins = bins
	for i, row := range counts {
		for j, count := range row {
			t.add(i, j, float64(count))
		}
	}
	return t
}

// isSingle reports whether a bin has room for only one prediction, and so hides nothing.
func (t *table) isSingle(bin int) bool { return t.bins.IsSingle(bin) }

func (t *table) add(row, column int, count float64) {
	t.cells[row][column] += count
	t.rows[row] += count
	t.columns[column] += count
	t.total += count
}

func defined(value float64) *float64 {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return nil
	}
	return &value
}

// one is 1 if the condition holds, and otherwise 0.
func one(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
