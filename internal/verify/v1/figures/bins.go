package figures

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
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
