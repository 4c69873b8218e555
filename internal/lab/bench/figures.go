package bench

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// checkFigures works out again, from a score's exact counts, the figures that rest on the order of its bins.
func checkFigures(s *score.Score) error {
	tables := []score.Counted{s.Counted}
	for _, t := range s.Tables {
		tables = append(tables, t.Counted)
	}
	for _, t := range tables {
		if t.Signed != nil || t.Histogram == nil || t.Metrics.AUROC == nil {
			continue
		}
		var found, alarms, rightPairs, precisions float64
		for bin := range slices.Backward(t.Histogram[0]) {
			negatives, positives := float64(t.Histogram[0][bin]), float64(t.Histogram[1][bin])
			rightPairs += negatives * (found + positives/2)
			found, alarms = found+positives, alarms+negatives
			precisions += positives * found / max(found+alarms, 1)
		}
		for name, want := range map[string]float64{"auroc": rightPairs / (found * alarms), "average_precision": precisions / found} {
			if got, ends := *t.Metrics.Named(name), t.Metrics.Enclosures[name]; math.Abs(got-want) > 1e-9 || got < ends[0] || ends[1] < got {
				return fmt.Errorf("its %s is %v within %v, and its counts give %v", name, got, ends, want)
			}
		}
	}
	return nil
}
