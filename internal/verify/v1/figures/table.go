package figures

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A table is a confusion matrix or a histogram, with a row for each truth.
// Sums of counts are far below 2^53, so they are exact.
type table struct {
	cells         [][]float64
	rows, columns []float64 // their sums
	total         float64
	bins          *Bins        // a histogram's
	target        *wire.Target // of a time or a number
	noise         noise
}

// A formula returns a figure, which is NaN if undefined, and its slope. Wherever a figure adds a
// product, a conversion to float64 forbids fusing the two, which would differ by processor.
type formula func(*table) (float64, slope)

// A slope is a figure's derivative by the count in one cell.
type slope func(row, column int) float64

// A count is signed if it has noise.
type count interface{ uint64 | int64 }

func tableOf[C count](counts [][]C, bins *Bins) *table {
	t := &table{bins: bins, rows: make([]float64, len(counts)), columns: make([]float64, len(counts[0]))}
	for i, row := range counts {
		t.cells = append(t.cells, make([]float64, len(row)))
		for j, count := range row {
			t.add(i, j, float64(count))
		}
	}
	return t
}

func (t *table) add(row, column int, count float64) {
	t.cells[row][column] += count
	t.rows[row] += count
	t.columns[column] += count
	t.total += count
}

func total(counts []float64) (sum float64) {
	for _, count := range counts {
		sum += count
	}
	return sum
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
