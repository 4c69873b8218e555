package trial

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// exactErrors returns those of a number, with no rounding.
func exactErrors(table target.Table, bins *binning.Bins, truths []float32, predictions []float64) map[string]float64 {
	var absolute, squared float64
	for i, truth := range truths {
		prediction := predictions[i]
		if table.Clipped && table.Loss == nil {
			prediction = min(max(prediction, float64(bins.Risks[0])), float64(bins.Risks[bins.Len()-1]))
		}
		miss := loss.Clipped(table.Target, prediction-float64(truth))
		absolute, squared = absolute+math.Abs(miss), squared+miss*miss
	}
	n := float64(len(truths))
	return map[string]float64{table.Figure("mae"): absolute / n, table.Figure("rmse"): math.Sqrt(squared / n)}
}

// exactConcordance returns Harrell's C-index, or nil if no two records can be compared. A record had the event if its row is odd.
// It goes back in time, and sets each event against the records that were followed for longer, whose risks a Fenwick tree counts.
func exactConcordance[T cmp.Ordered](times []float32, rows []int, risks []T) map[string]float64 {
	order := lists.UpTo[int](len(times))
	later := func(a, b int) int { return cmp.Or(cmp.Compare(times[b], times[a]), rows[a]%2-rows[b]%2) }
	slices.SortFunc(order, later)
	levels := slices.Compact(slices.Sorted(slices.Values(risks)))
	levelOf := func(i int) int { level, _ := slices.BinarySearch(levels, risks[i]); return level }
	tree := make([]float64, len(levels)+1)
	below := func(level int) (records float64) {
		for ; level > 0; level -= level & -level {
			records += tree[level]
		}
		return records
	}
	var right, pairs float64
	added := 0
	for _, i := range order {
		for ; later(order[added], i) < 0; added++ {
			for node := levelOf(order[added]) + 1; node < len(tree); node += node & -node {
				tree[node]++
			}
		}
		if rows[i]%2 == 1 {
			right, pairs = right+(below(levelOf(i))+below(levelOf(i)+1))/2, pairs+float64(added)
		}
	}
	if pairs == 0 {
		return nil
	}
	return map[string]float64{"c_index": right / pairs}
}
