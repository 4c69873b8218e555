package trial

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// misordered says if a model's outputs seem to be for the challenge's labels in another order, whatever the team says.
// Such a model is admitted and gets a poor score. The sign is a cycle of labels, each far better predicted by the next one's output.
func misordered(layout counts.Layout, rows []int, own answers) error {
	if len(rows) == 0 {
		return nil
	}
	better := map[int]int{}
	for t := range layout.Tables {
		other, found := betterOutput(layout, rows, own, t)
		if !found {
			other, found = betterInRanks(layout, rows, own, t)
		}
		if !found {
			other, found = betterInClasses(layout, rows, own, t)
		}
		if found {
			better[t] = other
		}
	}
	for start := range layout.Tables {
		var steps []string
		for t := start; len(steps) < len(better); {
			next, found := better[t]
			if !found {
				break
			}
			steps = append(steps, fmt.Sprintf("%s by the output for %s", layout.Tables[t].Name(), layout.Tables[next].Name()))
			t = next
			if t == start {
				return fmt.Errorf("its outputs seem to be in the wrong order, since some labels of the sample are far better predicted by another's: %s. "+
					"Fit it on the labels in the challenge's order", strings.Join(steps, ", and "))
			}
		}
	}
	for t, table := range layout.Tables {
		if err := misnumbered(layout, rows, own, t); err != nil {
			return err
		}
		if table.Kind != target.Survival {
			continue
		}
		truths, ranks := rankedTruths(layout, rows, t), standardRanks(widen(own.in(layout, t).risks))
		if _, isSure := gainOver(len(ranks), func(r int) float64 { return -truths[r] * ranks[r] }); isSure {
			return fmt.Errorf("by the sample, its risk of %s is worse than chance. A risk must be higher for an earlier event, so negate a predicted time", table.Name())
		}
	}
	return nil
}

// gainOver adds up what each of some records gains, and reports whether that is beyond chance.
func gainOver(records int, gain func(record int) float64) (sum float64, isSure bool) {
	var squares float64
	for r := range records {
		sum, squares = sum+gain(r), squares+gain(r)*gain(r)
	}
	return sum, sum > confirming*math.Sqrt(squares)
}

// betterInClasses is [betterOutput] for two targets with as many classes, where one has no risk. It goes by how often the class is right.
func betterInClasses(layout counts.Layout, rows []int, own answers, t int) (best int, found bool) {
	table, truths, mine, toBeat := layout.Tables[t], everyNth(rows, t, len(layout.Tables)), own.in(layout, t).classes, 0.0
	for output, other := range layout.Tables {
		if (table.Kind != target.Class && other.Kind != target.Class) || table.AgainstRest || other.AgainstRest || len(table.Classes) != len(other.Classes) {
			continue
		}
		theirs := own.in(layout, output).classes
		sum, isSure := gainOver(len(truths), func(r int) float64 { return one(theirs[r] == truths[r]) - one(mine[r] == truths[r]) })
		if isSure && sum > toBeat {
			best, found, toBeat = output, true, sum
		}
	}
	return best, found
}

// rankedTruths returns what the output for a table should rise with.
func rankedTruths(layout counts.Layout, rows []int, t int) (truths []float64) {
	rows = everyNth(rows, t, len(layout.Tables))
	hazards := cumulativeHazards(rows)
	for _, row := range rows {
		truth := float64(row)
		if layout.Tables[t].Kind == target.Survival {
			truth = float64(row%2) - hazards[row/2]
		}
		truths = append(truths, truth)
	}
	return standardRanks(truths)
}

// MayBeMisordered reports whether a labelled sample could show that outputs or classes are swapped, or that a risk of an event runs the wrong way.
func MayBeMisordered(spec *wire.ChallengeSpec) bool {
	return len(spec.Targets) > 1 || spec.Targets[0].Event != "" || len(spec.Targets[0].Classes) > 0
}

// misorderedOn says if some labelled records show that a model's outputs are in the wrong order. It is nil if the model cannot be run on them.
func (on Machine) misorderedOn(ctx context.Context, m *prepare.Model, labelled *records.Set) error {
	if labelled.Labels == nil {
		return nil
	}
	if m.Original != nil && m.Original.LikeMasks() != nil {
		r := new(Result)
		if _, err := r.tryMasks(ctx, on, m.Spec, m.Original, labelled, new(outcome)); err != nil || r.FarOff != nil {
			return r.FarOff
		}
	}
	layout := counts.Layout{Tables: target.Tables(target.WithoutMasks(m.Spec.Targets))}
	if len(layout.Tables) == 0 {
		return nil
	}
	rows := labelled.WithoutMasks().Rows()
	if m.Original != nil {
		if predictions, err := on.predict(ctx, m.Original, labelled); err == nil {
			return misordered(layout, rows, new(Result).read(m.Spec, predictions))
		}
	}
	if own, ok := withoutRuntime(m, labelled); ok {
		return misordered(layout, rows, own.answers)
	}
	return nil
}

// betterOutput returns the table whose risks best predict the label of table t, if they beat its own by more than chance would.
func betterOutput(layout counts.Layout, rows []int, own answers, t int) (best int, found bool) {
	isLabel := func(t int) bool { return layout.Tables[t].Kind == target.Risk && !layout.Tables[t].AgainstRest }
	truths := everyNth(rows, t, len(layout.Tables))
	if !isLabel(t) || !slices.Contains(truths, 0) || !slices.Contains(truths, 1) {
		return 0, false
	}
	auroc := func(output int) float64 { return exactOf(truths, widen(own.in(layout, output).risks)).AUROC }
	positives := 0
	for _, truth := range truths {
		positives += truth
	}
	// An AUROC's standard error is at most a half over the root of the rarer class's size.
	toBeat := auroc(t) + max(0.05, 3*0.5/math.Sqrt(float64(min(positives, len(truths)-positives))))
	for output := range layout.Tables {
		if output == t || !isLabel(output) {
			continue
		}
		if reached := auroc(output); reached > toBeat {
			best, found, toBeat = output, true, reached
		}
	}
	return best, found
}

// betterInRanks is [betterOutput] where a number or a time is one of the two. It goes by how the ranks of a truth and an output agree.
func betterInRanks(layout counts.Layout, rows []int, own answers, t int) (best int, found bool) {
	isAlone := func(t int) bool { return layout.Tables[t].HasBins() && !layout.Tables[t].AgainstRest }
	if !isAlone(t) {
		return 0, false
	}
	truths := rankedTruths(layout, rows, t)
	ranks := func(output int) []float64 { return standardRanks(widen(own.in(layout, output).risks)) }
	mine, toBeat := ranks(t), 0.0
	for output, table := range layout.Tables {
		if output == t || !isAlone(output) || (table.Kind == target.Risk && layout.Tables[t].Kind == target.Risk) {
			continue
		}
		theirs := ranks(output)
		sum, isSure := gainOver(len(truths), func(r int) float64 { return truths[r] * (theirs[r] - mine[r]) })
		if isSure && sum > toBeat {
			best, found, toBeat = output, true, sum
		}
	}
	return best, found
}

// confirming is by how many standard errors two outputs must fit their own truths better than each other's, for a sample to show their order.
// On labels that say nothing, chance does that once in 30,000 samples.
const confirming = 4

// ofUnknownOrder says if a model has several targets, and neither names nor the sample's truths show which output is for which. The sample may be nil.
func (on Machine) ofUnknownOrder(ctx context.Context, spec *wire.ChallengeSpec, m *model.Model, sample *records.Set, stated []string) error {
	named, err := m.NamesItsTargets(stated)
	if named || err != nil {
		return err
	}
	if sample != nil && sample.Labels != nil {
		raw, err := on.rawScores(ctx, m, sample)
		if err == nil && showsOrder(columnsOf(sample, raw)) {
			return nil
		}
	}
	return unknownOrder(spec)
}

func unknownOrder(spec *wire.ChallengeSpec) error {
	var labels []string
	for _, t := range spec.Targets {
		labels = append(labels, t.Label)
	}
	return fmt.Errorf("its outputs are not named after the targets, and no labelled sample shows which is for which. If they are in the challenge's order, "+
		"say so with --outputs %q, or outputs= in Python. Otherwise fit or export it in that order", strings.Join(labels, ","))
}

// A column is one of a model's scores on some records, beside the truth that it should rise with. Both have a mean of 0 and a variance of 1, or are all 0.
type column struct {
	target        int
	truth, scores []float64
}

// columnsOf takes what [Machine.rawScores] gives. It goes by the ranks of the scores, which need not be calibrated.
func columnsOf(sample *records.Set, raw []model.Prediction) (columns []column) {
	for place, t := range sample.Schema.Targets {
		truths := everyNth(sample.Labels, place, len(sample.Schema.Targets))
		add := func(value func(truth int) float64) {
			c := column{target: place}
			for _, truth := range truths {
				c.truth = append(c.truth, value(truth))
			}
			columns = append(columns, c)
		}
		switch {
		case t.Event != "":
			hazards := cumulativeHazards(truths)
			add(func(truth int) float64 { return float64(truth%2) - hazards[truth/2] }) // as in the log-rank test
		case len(t.Classes) > 2:
			for class := range t.Classes {
				add(func(truth int) float64 { return one(truth == class) })
			}
		default:
			add(func(truth int) float64 { return float64(truth) })
		}
	}
	for i, c := range columns {
		var scores []float64
		for _, p := range everyNth(raw, i, len(columns)) {
			scores = append(scores, p.Risk)
		}
		columns[i].truth, columns[i].scores = standardRanks(c.truth), standardRanks(scores)
	}
	return columns
}

// cumulativeHazards returns Nelson and Aalen's estimate at the end of each interval, given truths as [target.Outcome] makes them.
func cumulativeHazards(truths []int) []float64 {
	intervals := slices.Max(truths)/2 + 1
	hazards, events, leaving := make([]float64, intervals), make([]float64, intervals), make([]float64, intervals)
	for _, truth := range truths {
		events[truth/2] += float64(truth % 2)
		leaving[truth/2]++
	}
	sum, atRisk := 0.0, float64(len(truths))
	for i := range hazards {
		sum, atRisk = sum+events[i]/atRisk, atRisk-leaving[i]
		hazards[i] = sum
	}
	return hazards
}

// centredRanks returns, for each value, how many more of them lie below it than above.
func centredRanks(values []float64) []float64 {
	sorted, ranks := slices.Sorted(slices.Values(values)), make([]float64, len(values))
	for i, value := range values {
		below, _ := slices.BinarySearch(sorted, value)
		upTo, _ := slices.BinarySearch(sorted, math.Nextafter(value, math.Inf(1)))
		ranks[i] = float64(below + upTo - len(values))
	}
	return ranks
}

func standardRanks(values []float64) []float64 {
	ranks, squares := centredRanks(values), 0.0
	for _, rank := range ranks {
		squares += rank * rank
	}
	for i := range ranks {
		ranks[i] /= math.Sqrt(max(squares, 1) / float64(len(ranks)))
	}
	return ranks
}

// showsOrder reports whether every two columns of different targets fit their own truths better than each other's, beyond chance.
// Neither may fit worse by itself, or one good output beside a useless one could seem to be in its place when it is not.
func showsOrder(columns []column) bool {
	for i, a := range columns {
		for _, b := range columns[:i] {
			if a.target == b.target {
				continue
			}
			var sums, squares [3]float64 // of what a's truth gains by its own scores, what b's does, and both
			for r := range a.truth {
				apart := a.scores[r] - b.scores[r]
				for k, gain := range [3]float64{a.truth[r] * apart, -b.truth[r] * apart, (a.truth[r] - b.truth[r]) * apart} {
					sums[k], squares[k] = sums[k]+gain, squares[k]+gain*gain
				}
			}
			if sums[0] < -math.Sqrt(squares[0]) || sums[1] < -math.Sqrt(squares[1]) || !(sums[2] > confirming*math.Sqrt(squares[2])) {
				return false
			}
		}
	}
	return true
}
