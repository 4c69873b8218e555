package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// farOffShare is [farOff] for MAE, as a share of it. From coarseShare on, the team is warned.
const farOffShare, coarseShare = 0.05, 0.02

// judgeValues is [Result.judge] for a layout whose only table is of a time or a number. truths are as the sample has them.
func (r *Result) judgeValues(layout counts.Layout, rows []int, truths []float32, own, scored answers) error {
	_, inBins, err := score(layout, rows, own)
	if err != nil {
		return err
	}
	tables, figures, err := score(layout, rows, scored)
	if err != nil {
		return err
	}
	name, tolerated := "c_index", farOff
	if layout.Tables[0].Kind == target.Number {
		r.Exact, name = exactErrors(layout, truths, own.risks), layout.Tables[0].Figure("mae")
		tolerated = farOffShare * r.Exact[name]
	} else {
		r.Exact = exactConcordance(truths, rows, own.risks)
	}
	exact, isDefined := r.Exact[name]
	for _, m := range []*metrics.Metrics{figures, inBins} {
		if m.Merit(name) == nil && m.LeftOut[name] != "" && !layout.Binning[0].Unfitted {
			r.FarOff = fmt.Errorf("on the sample, its %s cannot be given, because %s", metrics.Find(name).Title, m.LeftOut[name])
			return nil
		}
	}
	if reason := cmp.Or(figures.Unranked[name], figures.Unranked[r.rankBy]); reason != "" {
		if r.ownBins {
			r.warn("on the sample, its score would have no rank, because %s.", reason)
		} else {
			r.FarOff = fmt.Errorf("on the sample, its score would have no rank, because %s", reason)
		}
		return nil
	}
	if reason := figures.LeftOut[r.rankBy]; r.rankBy != name && reason != "" && !layout.Binning[0].Unfitted {
		r.warn("on the sample, its %s would be left out, because %s. If that holds on the hospitals' records too, the score will have no rank.",
			metrics.Find(r.rankBy).Title, reason)
	}
	if !isDefined || figures.Merit(name) == nil {
		return nil
	}
	shown, falselyTied := *figures.Merit(name), r.ownBins && name == "c_index" && tiesAreFalse(layout, rows, scored)
	gap := fmt.Sprintf("on the sample, its %s would be published as %.4g, and is really %.4g", metrics.Find(name).Title, shown, exact)
	switch {
	case name == "c_index" && tables[0].IsBelow(name, 0.5):
		r.FarOff = fmt.Errorf("its C-index on the sample is %.3f, which is worse than chance. A risk must be higher for an earlier event, so negate a predicted time", shown)
	case math.Abs(shown-*inBins.Merit(name)) > tolerated:
		r.FarOff = fmt.Errorf("%s: %s differs from yours. %s", gap, whatIsScored, integerAdvice)
	case falselyTied:
		r.FarOff = fmt.Errorf("%s: bins that are marked as tied hold different risks, and without those marks it would be left out", gap)
	case figures.Named(name) == nil && figures.LeftOut[name] != metrics.FewEvents: // A model may know the sample by heart, so this says little of other records.
		r.warn("on the sample, its %s is %.4g, and would be left out, because %s. If that holds on the hospitals' records too, "+
			"the score will have no such figure and no rank by it, though it will be listed above those that it beats.", metrics.Find(name).Title, exact, figures.LeftOut[name])
	case name == "c_index" && !r.ownBins && concordanceIsOff(layout, tables[0].GridFits(), rows, truths, own, scored):
		r.FarOff = fmt.Errorf("%s: the challenge's table of %d rows and %d bins cannot show it more closely", gap, layout.Tables[0].Rows, layout.Tables[0].Columns)
	case math.Abs(shown-exact) > tolerated || (name != "c_index" && math.Abs(shown-exact) > coarseShare*exact):
		r.warn("%s, because the challenge's table of %d rows and %d bins is too coarse for it.", gap, layout.Tables[0].Rows, layout.Tables[0].Columns)
	}
	return nil
}

// tiesAreFalse reports whether a C-index is given only because bins are marked as tied whose records are not.
func tiesAreFalse(layout counts.Layout, rows []int, scored answers) bool {
	bins, inBin := *layout.Binning[0], map[int][]float64{}
	for _, risk := range scored.risks {
		inBin[bins.Of(risk, 0)] = append(inBin[bins.Of(risk, 0)], float64(risk))
	}
	bins.Tied = slices.DeleteFunc(slices.Clone(bins.Tied), func(bin uint32) bool { return tiedPairs(inBin[int(bin)]) < 0.25 })
	_, marked, err := score(layout, rows, scored)
	layout.Binning = []*binning.Bins{&bins}
	_, unmarked, other := score(layout, rows, scored)
	return err == nil && other == nil && marked.CIndex != nil && unmarked.CIndex == nil
}

// concordanceLimit returns how far a C-index may be from the exact one.
func concordanceLimit(bins int) float64 {
	if bins >= metrics.FewestForConcordance {
		return metrics.MostConcordanceGap
	}
	return math.Inf(1)
}

// concordanceBeyondChance is [beyondChance] for a C-index in intervals that fit. On a few hundred records chance alone often takes its gap
// past the limit, so nothing but this keeps an ordinary model from being stopped.
const concordanceBeyondChance = 3.5

// concordanceIsOff reports whether the C-index passes its limit, by a gap that is more than chance.
func concordanceIsOff(layout counts.Layout, gridFits bool, rows []int, times []float32, own, scored answers) bool {
	gapWithout := func(part int) float64 {
		_, figures, err := score(layout, omit(rows, part), answers{omit(scored.classes, part), omit(scored.risks, part)})
		exact, isDefined := exactConcordance(omit(times, part), omit(rows, part), omit(own.risks, part))["c_index"]
		if err != nil || !isDefined || figures.Merit("c_index") == nil {
			return math.NaN()
		}
		return *figures.Merit("c_index") - exact
	}
	gap, errors := math.Abs(gapWithout(noPart)), beyondChance
	if gridFits {
		errors = concordanceBeyondChance
	}
	return gap > concordanceLimit(layout.Tables[0].Columns) && gap > errors*jackknife(gapWithout)
}

// exactErrors returns those of a layout's only table, with no rounding.
func exactErrors(layout counts.Layout, truths, predictions []float32) map[string]float64 {
	table, values := layout.Tables[0], layout.Binning[0].Risks
	var absolute, squared float64
	for i, truth := range truths {
		prediction := predictions[i]
		if table.Clipped {
			prediction = min(max(prediction, values[0]), values[len(values)-1])
		}
		miss := float64(prediction) - float64(truth)
		absolute, squared = absolute+math.Abs(miss), squared+miss*miss
	}
	n := float64(len(truths))
	return map[string]float64{table.Figure("mae"): absolute / n, table.Figure("rmse"): math.Sqrt(squared / n)}
}

// exactConcordance returns Harrell's C-index, or nil if no two records can be compared. A record had the event if its row is odd.
// It goes back in time, and sets each event against the records that were followed for longer, whose risks a Fenwick tree counts.
func exactConcordance(times []float32, rows []int, risks []float32) map[string]float64 {
	order := make([]int, len(times))
	for i := range order {
		order[i] = i
	}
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
