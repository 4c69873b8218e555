package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// ofShares are the figures that a missing record moves no further than a misreported one. They are means, over all the records or over a class.
// Each other figure also depends on the sizes of the true classes, which a missing record changes too, so it counts twice.
var ofShares = map[string]bool{
	"accuracy": true, "balanced_accuracy": true, "sensitivity": true, "specificity": true, "ppv": true, "npv": true, "auroc": true,
	"brier": true, "log_loss": true, "cost": true, "clipped_mae": true, "clipped_mean_error": true,
}

// LeewayOfMissing is [Tables.Leeway] for records that were left out: how far each figure could be from that of all the records.
func (tables Tables) LeewayOfMissing(records uint64) (each []map[string]float64, overall map[string]float64) {
	return tables.eachAndMeans(func(t *Scored) map[string]float64 { return t.leewayOfMissing(records) })
}

func (t *Scored) leewayOfMissing(records uint64) map[string]float64 {
	leeway := t.Leeway([]uint64{2 * records})
	for name, bound := range t.Leeway([]uint64{records}) {
		if ofShares[name] || (name == "clipped_rmse" && !t.Method.BoundsTrustCounts) {
			leeway[name] = bound
		}
	}
	switch {
	case t.Method.BoundsTrustCounts && t.hasSums() && t.Signed.Records > 0:
		t.addLeewayOfSums(leeway, min(float64(records)/float64(max(t.Signed.Records-t.Signed.Withdrawable, 1)), 1))
	case !t.Method.BoundsTrustCounts && t.Kind == target.Region:
		t.addLeewayOfSums(leeway, min(float64(records)/t.fewestRecords(t.truths(), true), 1))
	}
	if bound, found := leeway["clipped_r2"]; found && t.Kind == target.Number {
		// A missing record also changes the spread of the truths, by its own distance and by moving their mean.
		truths := t.values()
		spread, inAll := truths.leastVariance(), truths.total
		if !t.Method.BoundsTrustCounts {
			inAll = t.fewestRecords(t.truths(), false)
		}
		span := float64(t.Grid[len(t.Grid)-1] - t.Grid[0])
		change := float64(records) / inAll * t.Loss.Clip * (t.Loss.Clip + 2*span) / spread
		leeway["clipped_r2"] = (bound + math.Abs(1-*t.rough.Named("clipped_r2"))*change) / (1 - change)
		if !(change >= 0 && change < 1) {
			delete(leeway, "clipped_r2")
		}
	}
	return leeway
}

// addLeewayOfSums takes a share of the fewest records that can remain. The tables of sums can be far too noisy to give their number.
func (t *Scored) addLeewayOfSums(leeway map[string]float64, share float64) {
	for _, l := range loss.Of(t.Target) {
		switch figure := t.rough.Named(l.Figure); {
		case figure == nil:
		case l.Figure == "clipped_rmse":
			leeway[l.Figure] = changeOfRoot(square(*figure), share*l.Most)
		default:
			leeway[l.Figure] = share * (l.Most - l.Least)
		}
	}
}
