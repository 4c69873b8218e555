package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A region of a mask has no figure but its sums, which it has with exact counts too.

func hasTolerances(t *wire.Target) bool { return len(t.Mask.GetTolerances()) > 0 }
func hasCap(t *wire.Target) bool        { return t.Mask.GetHd95Cap() > 0 }

// capOf takes the greatest loss of a record, and returns it if the metric's intervals end there. Otherwise it returns 0.
func (m Metric) capOf(most float64, method Method) float64 {
	return most * one(m.Name == loss.HD95 && !method.IgnoresCaps)
}

// withinCap cuts the interval of a figure or a difference off at a cap, unless that is 0. Noise can put the figure itself past it.
func (i Interval) withinCap(most, figure float64) Interval {
	if most == 0 {
		return i
	}
	return Interval{max(i[0], min(-most, figure)), min(i[1], max(most, figure))}
}

// fromSums is the formula of such a figure, which the table does not give.
func fromSums(*table) (float64, slope) { return math.NaN(), nil }

// exactSums names a region's totals.
func exactSums(t target.Table, totals []uint64) (sums []Sum) {
	for i, total := range totals {
		sums = append(sums, Sum{Figure: loss.Of(t.Target)[i].Figure, Total: int64(total)})
	}
	return sums
}

// Sums returns those from which the table's losses come, or nil.
func (c Counts) Sums() []Sum {
	if c.Signed != nil {
		return c.Signed.Sums
	}
	return c.Totals
}

// typicalShare returns the share of its range that a forecast assumes for a score of a region.
func typicalShare(l loss.Loss) float64 {
	if l.IsGain {
		return 0.8
	}
	return 0.1
}

// ofMissed returns the figures of a model that misses a region in every patient, which stands for one that ignores them.
func ofMissed(t *wire.Target) map[string]float64 {
	return map[string]float64{loss.Dice: 0, loss.SurfaceDice: 0, loss.HD95: t.Mask.Hd95Cap}
}
