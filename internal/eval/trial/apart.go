package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// mostMoved is how far a record may move on average, as a share of all, when the scored model ranks them in place of the team's.
	// Moves of that size at random cost about 0.001 of AUROC. Where there are only classes, it is the share that may change theirs.
	mostMoved = 0.02
	// A prediction that changes by less than this share of the predictions' range has not moved. A library's last bits
	// can part records that the model's own formula ties, such as those with 0.1 + 0.2 points and with 0.3.
	unchanged = 1e-3
	// The runtime's logistic function gives 0 for a risk under about this, which an integer model still ranks.
	leastRisk = 2e-7
)

// farApart says if the model that is scored, before its bins, is far from the team's own in one table.
// Its score would be true, but not one of the model that the team meant.
func farApart(table target.Table, own, scored answers) error {
	var step float64
	if s := table.ErrorScale; s != nil {
		own.risks, scored.risks, step = onScale(s, own.risks), onScale(s, scored.risks), 1.5*scale.Value(s, 1)
	}
	sorted, records := slices.Sorted(slices.Values(own.risks)), len(own.risks)
	rank := func(x float32) float64 {
		below, _ := slices.BinarySearch(sorted, x)
		atMost := sort.Search(records, func(i int) bool { return sorted[i] > x })
		return float64(below+atMost) / 2 / float64(records)
	}
	var moved float64
	for i, mine := range own.risks {
		size := math.Abs(float64(mine))
		least := unchanged * max(cmp.Or(float64(sorted[records-1-records/100]-sorted[records/100]), size), size/100)
		if table.Kind == target.Risk && mine == 0 {
			least = max(least, leastRisk)
		}
		if !table.HasBins() {
			moved += one(own.classes[i] != scored.classes[i])
		} else if math.Abs(float64(mine-scored.risks[i])) > max(least, step) {
			moved += math.Abs(rank(mine) - rank(scored.risks[i]))
		}
	}
	if moved <= 1+mostMoved*float64(records) {
		return nil
	}
	how := "it moves a record past %.1f%% of the others, on average"
	if !table.HasBins() {
		how = "it gives another class for %.1f%% of the records"
	}
	return fmt.Errorf("what is scored, which is the integer model or the file on rounded records, differs from yours: on the sample, "+how+". "+
		"Round your training data to the challenge's scales, so that the model does not rely on finer digits, and keep its weights moderate", 100*moved/float64(records))
}

// onScale clips and rounds some numbers, as hospitals do before they count errors. Two that were nearly equal can then be a step apart.
func onScale(s *wire.Scale, numbers []float32) (held []float32) {
	for _, number := range numbers {
		held = append(held, float32(scale.Value(s, scale.Clip(s, number))))
	}
	return held
}
