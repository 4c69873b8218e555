package trial

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// limits are how far a published figure may be from the one on the model's own risks, noise aside.
var limits = []struct {
	name  string
	most  float64
	exact func(*exactRisks) float64
	// expected is the gap that the bins cause on average, if the records have these chances of the outcome. It may be nil.
	expected func(layout counts.Layout, own answers, chances []float64) float64
}{
	{"auroc", 0.002, func(e *exactRisks) float64 { return e.AUROC }, expectedAUROCGap},
	{"average_precision", 0.01, func(e *exactRisks) float64 { return e.AveragePrecision }, nil},
	{"brier", 0.001, func(e *exactRisks) float64 { return *e.Brier }, expectedBrierGap},
}

// A gap must be beyondChance standard errors wide to say anything of other records. Those are found by leaving out each of so many parts in turn.
const beyondChance, jackknifeParts = 2.5, 20

// holdToLimits stops a model if a figure of a layout's only table passes its limit. The labels must have both classes.
func (r *Result) holdToLimits(layout counts.Layout, labels []int, outputs []float64, own, scored answers) {
	bins, earlier := layout.Tables[0].Bins, r.FarOff
	for _, limit := range limits {
		// without returns the exact and the published figure without one part of the records, or NaN.
		without := func(part int, a answers) (exact, published float64) {
			kept := omit(labels, part)
			truth := exactOf(kept, omit(outputs, part))
			_, figures, err := score(layout, kept, answers{omit(a.classes, part), omit(a.risks, part)})
			if truth == nil || err != nil || figures.Named(limit.name) == nil {
				return math.NaN(), math.NaN()
			}
			return limit.exact(truth), *figures.Named(limit.name)
		}
		exact, published := without(noPart, scored)
		gap := math.Abs(published - exact)
		if !(gap > limit.most) || (limit.name == "brier" && !areRisks(outputs)) {
			continue
		}
		chance := beyondChance * jackknife(func(part int) float64 { e, p := without(part, scored); return p - e })
		if !(gap > chance) {
			continue
		}
		words := fmt.Sprintf("on the sample, its %s would be published as %.4f, and is really %.4f", metrics.Find(limit.name).Title, published, exact)
		moved := limit.exact(exactOf(labels, widen(asCounted(layout.Tables, own)))) - exact
		_, inBins := without(noPart, own)
		switch {
		case math.Abs(moved) > gap/2:
			r.FarOff = fmt.Errorf("%s: %s", words, whyMoved(outputs))
		case math.Abs(published-inBins) > gap/2:
			r.FarOff = fmt.Errorf("%s: %s differs from yours. %s", words, whatIsScored, integerAdvice)
		case bins >= counts.NoisyBins && bins < target.MaxBins && !r.ownBins && gap-chance <= limit.most &&
			limit.expected != nil && limit.expected(layout, own, smoothChances(labels, own.risks)) <= limit.most:
			// So few bins lose much of the limit of any model. That the gap is not 0 thus says nothing of its passing the limit.
		case bins >= counts.NoisyBins && !r.ownBins:
			r.FarOff = fmt.Errorf("%s: its %d bins of risk cannot show it more closely on those records. If the model was fitted on them, "+
				"that says little of others: give --sample, or sample= in Python, with labelled records that it has not seen", words, bins)
		case bins > 2: // with two, nobody expects otherwise
			r.warn("%s, because its %d bins of risk are too coarse.", words, bins)
		}
		if r.FarOff != earlier {
			return
		}
	}
}

// lostInScoring holds a model to the limits on labels that are drawn from its own risks, if what is scored often falls in another bin.
func lostInScoring(layout counts.Layout, outputs []float64, own, scored answers) error {
	rng, labels, inBins, same := rand.New(rand.NewPCG(0, 0)), make([]int, len(outputs)), make([]float64, len(outputs)), 0.0
	for i, risk := range outputs {
		bin := layout.Outcome(0, own.classes[i], own.risks[i])
		_, binned := layout.Prediction(0, bin)
		labels[i], inBins[i] = int(one(rng.Float64() < risk)), float64(binned)
		same += one(bin == layout.Outcome(0, scored.classes[i], scored.risks[i]))
	}
	if same >= leastBinAgreement*float64(len(outputs)) {
		return nil
	}
	drawn := new(Result)
	drawn.holdToLimits(layout, labels, inBins, own, scored)
	if drawn.FarOff == nil {
		return nil
	}
	return fmt.Errorf("if the outcomes were as its own risks say, then %w", drawn.FarOff)
}

const noPart = -1

func omit[T any](values []T, part int) (kept []T) {
	for i, value := range values {
		if i%jackknifeParts != part {
			kept = append(kept, value)
		}
	}
	return kept
}

// jackknife returns the standard error of a figure, given its value without each part.
func jackknife(without func(part int) float64) float64 {
	var sum, squares float64
	for part := range jackknifeParts {
		value := without(part)
		sum, squares = sum+value, squares+value*value
	}
	return math.Sqrt(max(squares-sum*sum/jackknifeParts, 0) * (jackknifeParts - 1) / jackknifeParts)
}
