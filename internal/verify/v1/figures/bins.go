package figures

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A number with exact counts and at least fewestWithSpares bins had spareBins at either end. A challenge with noise had noisyBins by default.
const spareBins, fewestWithSpares, noisyBins = 3, 32, 32

// Bins are a submission's, for one table.
type Bins binning.Bins

// Range returns a bin's lower and upper edge.
func (b *Bins) Range(bin int) (low, high float32) { return (*binning.Bins)(b).Range(bin) }

// IsTied reports whether a bin's records all have one risk, by the team's word.
func (b *Bins) IsTied(bin int) bool {
	_, found := slices.BinarySearch(b.Tied, uint32(bin))
	return found
}

// Class returns the class that a bin's records are predicted to have.
func (b *Bins) Class(bin int) int { return int(one(bin >= b.Negative)) }

// IsRow reports whether a bin rounds predictions just as an inner row of the target rounds six or more possible truths.
func (b *Bins) IsRow(bin int, t *wire.Target, row int) bool {
	if row <= 0 || row >= len(t.Grid)-1 {
		return false
	}
	border := func(row int) float32 { return float32((float64(t.Grid[row]) + float64(t.Grid[row+1])) / 2) }
	low, high := b.Range(bin)
	return border(row)-border(row-1) >= 6*t.Resolution && b.Risks[bin] == t.Grid[row] && low == border(row-1) && high == border(row)
}

// wildBeyond returns the predictions that lie a quarter of a grid's range past its ends.
func wildBeyond(grid []float32) (low, high float32) {
	first, last := float64(grid[0]), float64(grid[len(grid)-1])
	return float32(max(first-(last-first)/4, -math.MaxFloat32/2)), float32(min(last+(last-first)/4, math.MaxFloat32/2))
}

// portableLog returns the natural logarithm of a positive number, with the same bits on every machine.
func portableLog(x float64) float64 {
	m, e := math.Frexp(x)
	s := (m - 1) / (m + 1)
	square, series := s*s, 0.0
	for k := 35.0; k > 0; k -= 2 {
		series = float64(series*square) + 1/k
	}
	return float64(float64(e)*math.Ln2) + float64(2*s*series)
}

// nearest returns the place in a grid of the value nearest to x, or the lower of two that are as near.
// It returns false if x lies outside the grid.
func nearest(grid []float32, x float32) (truth int, inside bool) {
	if !(grid[0] <= x && x <= grid[len(grid)-1]) {
		return 0, false
	}
	above, _ := slices.BinarySearch(grid, x)
	if above > 0 && float64(x)-float64(grid[above-1]) <= float64(grid[above])-float64(x) {
		return above - 1, true
	}
	return above, true
}
