package binning

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The numbers are of any size, far from 0 or near it, and some predictions pass the grid's ends.
func TestRowsAsBinsAreValid(t *testing.T) {
	random, asRows := rand.New(rand.NewPCG(1, 2)), 0
	for try := range 300 {
		scale := math.Pow10(random.IntN(24) - 14)
		least, truths, predictions := scale*[]float64{0, -1, 1e3, 1e5}[try%4], make([]float64, 500), make([]float32, 500)
		for i := range truths {
			truths[i] = least + scale*math.Pow(random.Float64(), float64(1+try%3))
			predictions[i] = float32(truths[i] + scale*random.NormFloat64()*float64(try%5)/200)
		}
		spec := &wire.Target{Bins: 64, Grid: ValueGrid(truths, 58+try%7, least, least+scale, 0)}
		bins, err := New(spec, Choose(spec, false, predictions))
		if err != nil {
			t.Fatalf("from %v to %v: %v", least, least+scale, err)
		}
		for row := range spec.Grid {
			if bins.IsRow(32, spec, row) {
				asRows++
			}
		}
	}
	if asRows < 100 {
		t.Errorf("only %d had the rows as their bins", asRows)
	}
}
