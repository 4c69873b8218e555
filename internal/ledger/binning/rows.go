package binning

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A miss is the length of the line from the truth to the prediction. If both are rounded to one grid, the table counts a step for each
// border between rows that this line crosses, which is right on average however short it is. In any other bins even a perfect model
// misses by a third of a step. So a model that could be finer than the table gets the rows as its bins.

// fewestInRow is how many values a row must be able to hold for its truths to be spread through it.
const fewestInRow = 6

// border returns the value half way from a row's to the next one's.
func border(grid []float32, row int) float32 {
	return float32((float64(grid[row]) + float64(grid[row+1])) / 2)
}

// isSpread reports whether a row is an inner one, and holds enough values at the target's resolution.
func isSpread(t *wire.Target, row int) bool {
	return 0 < row && row < len(t.Grid)-1 && border(t.Grid, row)-border(t.Grid, row-1) >= fewestInRow*t.Resolution
}

// IsRow reports whether a bin rounds predictions just as a row of the target rounds truths that are spread through it.
func (b *Bins) IsRow(bin int, t *wire.Target, row int) bool {
	low, high := b.Range(bin)
	return isSpread(t, row) && b.Risks[bin] == t.Grid[row] && low == border(t.Grid, row-1) && high == border(t.Grid, row)
}

// A rowBin is one row or more that make a bin. Each counts for a little even if it is empty.
type rowBin struct{ records, value, low, high float64 }

// rowsAsBins returns so many bins, which are the rows of a number, with a few of the emptiest joined. It returns nil unless there are about
// as many rows as that, and the sorted predictions are spread through most of them, as those of a very good model are.
func rowsAsBins(t *wire.Target, bins int, seen []float64) *wire.Bins {
	grid, last := t.Grid, len(t.Grid)-1
	// One more row at either end holds the predictions that pass it.
	values := slices.Concat([]float32{2*grid[0] - grid[1]}, grid, []float32{2*grid[last] - grid[last-1]})
	rowOf := func(value float64) int {
		row, _ := target.Nearest(values, min(max(float32(value), values[0]), values[last+2]))
		return row
	}
	runs, edges := make([]rowBin, len(values)), []float32{}
	for row, value := range values {
		runs[row] = rowBin{0.1, float64(value), float64(value), float64(value)}
		if row > 0 {
			edges = append(edges, border(values, row-1))
		}
		if row > 0 && edges[row-1] == value { // two values that a float32 can hardly tell apart
			return nil
		}
	}
	n, inSpread, beyond := len(seen), 0, 0.0 // the last is how far predictions are from the values of those two, in all
	for _, value := range seen {
		run := &runs[rowOf(value)]
		run.records++
		if rowOf(value)%(last+2) == 0 {
			beyond += math.Abs(value - run.low)
			run.value += (value - run.value) / run.records
		}
		if isSpread(t, rowOf(value)-1) {
			inSpread++
		}
	}
	spanned, distinct := rowOf(seen[n-1-n/100])-rowOf(seen[n/100])+1, len(slices.Compact(slices.Clone(seen)))
	middle := max(rowOf(seen[n/2]), 1)
	strays := beyond/float64(n) > float64(values[middle]-values[middle-1])/30
	if len(grid) < bins || len(grid) > bins+2*Spares || 5*spanned < 3*bins || 5*inSpread < 4*n || distinct < 4*bins || strays {
		return nil
	}
	for len(runs) > bins {
		at, least := 0, math.Inf(1)
		for i := range len(runs) - 1 {
			if cost := (runs[i].records + runs[i+1].records) * (runs[i+1].high - runs[i].low); cost < least {
				at, least = i, cost
			}
		}
		a, b := runs[at], runs[at+1]
		joined := rowBin{a.records + b.records, (a.records*a.value + b.records*b.value) / (a.records + b.records), a.low, b.high}
		runs, edges = slices.Replace(runs, at, at+2, joined), slices.Delete(edges, at, at+1)
	}
	chosen := &wire.Bins{Edges: edges}
	for _, run := range runs {
		chosen.Risks = append(chosen.Risks, float32(run.value))
	}
	return chosen
}
