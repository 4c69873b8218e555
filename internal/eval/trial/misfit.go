package trial

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Given bins may lose twice what fitted ones would, and these besides.
const (
	// mostCrowded is of the order. A bin with a share w of the records loses about w³ of a model's lead over chance.
	mostCrowded = 0.01
	// mostShifted is how far a bin's value may lie from its records' predictions on average, as a share of the target's range.
	mostShifted = 0.02
)

// A Misfit is a mistake in the bins alone. A sample that is unlike the hospitals' records, such as one subgroup, can show one where there is none.
type Misfit struct{ error }

// misfit says if the bins that come of a team's own "bins" or "risks" would lose much more of some answers than bins that were fitted to those.
// given are the predictions that the bins were fitted to, or nil.
func misfit(layout counts.Layout, isNoisy bool, sample *records.Set, a answers, given []float32, source string) error {
	a.risks = asCounted(layout.Tables, a)
	for t, table := range layout.Tables {
		if !table.HasBins() || layout.Binning[t].Unfitted || table.ErrorScale != nil { // such errors are counted without bins
			continue
		}
		own := a.in(layout, t)
		flaw, err := flawOfBins(layout, isNoisy, sample.Rows(), t, own)
		if err != nil {
			return err
		}
		itsGiven := everyNth(given, target.WithBins(layout.Tables[:t]), target.WithBins(layout.Tables))
		if flaw == "" || (mayBeShuffled(layout, sample, t, own.risks) && fitOnceUnshuffled(layout, isNoisy, t, own, itsGiven)) {
			continue
		}
		return Misfit{fmt.Errorf("the %s that were given do not fit its output for %s: on the sample, %s. They may be another model's; give none, and bins are fitted to this one", source, table.Name(), flaw)}
	}
	return nil
}

// flawOfBins is empty if the layout's bins fit some answers in table t. rows are the records' truths in every table, or nil.
func flawOfBins(layout counts.Layout, isNoisy bool, rows []int, t int, own answers) (string, error) {
	table := layout.Tables[t]
	fitted, err := binning.New(table.Target, binning.Fit(table, isNoisy, own.risks))
	if err != nil {
		return "", err
	}
	given, best := own.binnedIn(layout.Binning[t]), own.binnedIn(fitted)
	switch {
	case shift(table, own.risks, given) > 2*shift(table, own.risks, best)+mostShifted:
		return "their values are far from its predictions", nil
	case isCrowded(table, own.risks, given, best) && (rows == nil || !costsNothing(layout, rows, t, given, best)):
		return "many records that it ranks would be tied in one bin", nil
	}
	return "", nil
}

// binnedIn returns the value of each answer's bin, in one table.
func (a answers) binnedIn(bins *binning.Bins) (values []float64) {
	for i, risk := range a.risks {
		values = append(values, float64(bins.Risks[bins.Of(risk, a.classes[i])]))
	}
	return values
}

// shift is 0 for a risk of an event, of which only the order is scored.
func shift(table target.Table, predictions []float32, binned []float64) (mean float64) {
	least, most := 0.0, 1.0
	switch table.Kind {
	case target.Survival:
		return 0
	case target.Number:
		least, most = float64(table.Grid[0]), float64(table.Grid[len(table.Grid)-1])
	}
	for i, p := range predictions {
		mean += math.Abs(min(max(float64(p), least), most)-min(max(binned[i], least), most)) / (most - least) / float64(len(binned))
	}
	return mean
}

// isCrowded counts all records alike, and then a risk's by its size, since the few highest decide average precision.
func isCrowded(table target.Table, predictions []float32, given, best []float64) bool {
	own := widen(predictions)
	weightings := [][]float64{slices.Repeat([]float64{1}, len(own))}
	if table.Kind == target.Risk {
		weightings = append(weightings, own)
	}
	return slices.ContainsFunc(weightings, func(weights []float64) bool {
		var sum, squares float64
		for _, w := range weights {
			sum, squares = sum+w, squares+w*w
		}
		cubes := func(values []float64) (total float64) {
			shares := map[float64]float64{}
			for i, value := range values {
				shares[value] += weights[i] / sum
			}
			for _, share := range shares {
				total += share * share * share
			}
			return total
		}
		tied, byChance := cubes(own), 5*squares/(sum*sum)
		return sum > 0 && cubes(given)-tied > 2*(cubes(best)-tied)+mostCrowded+byChance
	})
}

// costsNothing reports whether some truths, which the model predicts beyond chance, show that the ties in the given bins are harmless.
func costsNothing(layout counts.Layout, rows []int, t int, given, best []float64) bool {
	truths, inGiven, inBest := rankedTruths(layout, rows, t), centredRanks(given), centredRanks(best)
	lead, isSure := gainOver(len(truths), func(r int) float64 { return truths[r] * inBest[r] })
	lost, _ := gainOver(len(truths), func(r int) float64 { return truths[r] * (inBest[r] - inGiven[r]) })
	if !isSure || lost > mostCrowded*lead {
		return false
	}
	labels := everyNth(rows, t, len(layout.Tables))
	return layout.Tables[t].Kind != target.Risk || exactOf(labels, best).AveragePrecision-exactOf(labels, given).AveragePrecision < 0.01
}
