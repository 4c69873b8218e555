package binfit

import (
	"maps"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// midway returns cuts between the values of a grid to which the sample is rounded. While there are too few bins
// for all of those, it gives up the value without which the sample's predictions move the least.
func (s Sample) midway(t target.Table) (cuts []int64) {
	records := map[float32]float64{}
	for _, key := range s.Keys {
		records[target.Predicted(t.Target, float32(s.Value(key)))]++
	}
	kept := slices.Sorted(maps.Keys(records))
	for len(kept) > t.Columns {
		var best []float32
		least := math.Inf(1)
		for i := range kept {
			without, moved := slices.Delete(slices.Clone(kept), i, i+1), 0.0
			for _, value := range t.Grid {
				moved += records[value] * math.Abs(float64(target.OnGrid(without, value)-value))
			}
			if moved < least {
				best, least = without, moved
			}
		}
		kept = best
	}
	for i, value := range kept[1:] {
		cuts = append(cuts, s.Key(kept[i]/2+value/2))
	}
	return cuts
}
