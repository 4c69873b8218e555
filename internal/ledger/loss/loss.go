// Package loss is the fixed list of rules that turn one record's truth and a model's output into a bounded integer.
//
// With noise, a tally sums those integers and noises the one sum, where a figure from a table gathers the noise of every cell.
// A loss follows from the cell that a record is counted in, so the proofs of the table prove the sum too: see package counts.
//
// [Check] refuses terms that could not be summed, and [Of] takes only those that it passed. Members must agree on each
// integer, so only exactly rounded operations are used, and the conversions to float64 forbid fusing a product with a sum.
package loss

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The limits on the terms of a loss.
const (
	MinSteps, MaxSteps = 1000, 100_000
	MaxParts           = 19

	minClip, maxClip = 1e-15, 0.25
	maxWeight        = 1e6
)

// A Loss is one bounded function of a record.
type Loss struct {
	// Figure names the metric that its mean gives.
	Figure string
	// At takes a record's true class, and the risk or the class that was predicted. For a number it takes 0, and the prediction less the truth.
	// For a region of a mask, or a loss over more than two classes, it takes 0, and the score itself.
	At func(truth int, output float64) float64
	// The integers from 0 to Steps stand for the values from Least to Most.
	Least, Most float64
	Steps       uint64
	// IsGain means that more is better.
	IsGain bool
}

// Of returns a target's losses, which are none unless its terms name a rule.
func Of(t *wire.Target) []Loss {
	if target.HasLossOverClasses(t) {
		return []Loss{overClasses(t.Loss)}
	}
	terms := t.GetLoss()
	clip, weights, steps := terms.GetClip(), terms.GetWeights(), uint64(terms.GetSteps())
	switch terms.GetRule() {
	case wire.Loss_RULE_BRIER:
		return []Loss{{"brier", func(truth int, risk float64) float64 { return square(risk - float64(truth)) }, 0, 1, steps, false}}
	case wire.Loss_RULE_LOG_LOSS:
		at := func(truth int, risk float64) float64 {
			ofTruth := math.Abs(float64(1-truth) - risk)
			return float64(weights[truth] * max(-binning.Log(min(max(ofTruth, clip), 1-clip)), 0))
		}
		return []Loss{{"log_loss", at, 0, max(at(0, 1), at(1, 0)), steps, false}}
	case wire.Loss_RULE_COST:
		at := func(truth int, class float64) float64 { return weights[truth*len(t.Classes)+int(class)] }
		return []Loss{{"cost", at, 0, slices.Max(weights), steps, false}}
	case wire.Loss_RULE_ERROR:
		clipped := func(_ int, miss float64) float64 { return Clipped(t, miss) }
		return []Loss{
			{"clipped_mae", func(_ int, miss float64) float64 { return math.Abs(clipped(0, miss)) }, 0, clip, steps, false},
			{"clipped_rmse", func(_ int, miss float64) float64 { return square(clipped(0, miss)) }, 0, square(clip), steps, false},
			{"clipped_mean_error", clipped, -clip, clip, steps, false},
		}
	case wire.Loss_RULE_MASK:
		return ofRegion(t.Mask, steps)
	}
	return nil
}

func square(x float64) float64 { return float64(x * x) }

// Clipped holds a number's error within its target's clip, if it has one.
func Clipped(t *wire.Target, miss float64) float64 {
	if t.GetLoss().GetRule() != wire.Loss_RULE_ERROR {
		return miss
	}
	return min(max(miss, -t.Loss.Clip), t.Loss.Clip)
}

// Integer returns what a record adds to the sum. It is never above Steps, on which the noise relies.
// It rounds a loss up and a gain down, or a team would choose risks that all round in its favour.
func (l Loss) Integer(truth int, output float64) uint64 {
	const slack = 1.0 / (1 << 20) // so that an error in the last bit adds no step
	share := (l.At(truth, output) - l.Least) / (l.Most - l.Least)
	if l.IsGain {
		return uint64(max(math.Floor(float64(min(share, 1)*float64(l.Steps))+slack), 0))
	}
	return uint64(max(math.Ceil(float64(min(share, 1)*float64(l.Steps))-slack), 0))
}

// Remaining names the sum that counts the patients who have not withdrawn, by which readers divide the others.
const Remaining = "remaining"

// Blank returns what a withdrawn record adds to the sum over all the records, and what readers take off again for each that is missing.
// It lies a fifth of the way from the best value, so a withdrawal moves the sum by at most four fifths of what a replacement can.
// Useful models have their means near there, and so get little noise from the number that remain.
func (l Loss) Blank() uint64 {
	fifth := (l.Steps + 4) / 5
	switch {
	case l.Least < 0:
		return l.Steps / 2
	case l.IsGain:
		return l.Steps - fifth
	}
	return fifth
}

// OfRemaining returns the loss of [Remaining] that goes with so many sums. Each record adds all of its steps, which are
// as many as [Loss.Blank] leaves room for at no cost in privacy: for one sum, (4/5)² + (3/5)² = 1.
func OfRemaining(sums int, steps uint64) Loss {
	return Loss{Figure: Remaining, At: func(int, float64) float64 { return 1 }, Most: 1, Steps: steps * uint64(min(2+sums, 5)) / 5}
}

// Check says what is wrong with the losses of targets that are otherwise sound.
func Check(targets []*wire.Target) error {
	for _, t := range targets {
		if err := check(t); err != nil {
			return fmt.Errorf("the loss of %.64q: %w", t.Label, err)
		}
	}
	return nil
}

// check writes each comparison so that NaN fails it.
func check(t *wire.Target) error {
	terms, classes := t.Loss, len(t.Classes)
	if terms == nil {
		return nil
	}
	weights, least, most := 0, 0.0, 0.0 // how many the rule takes, and the range of its clip
	switch terms.Rule {
	case wire.Loss_RULE_LOG_LOSS:
		weights, least, most = classes, minClip, maxClip
		fallthrough
	case wire.Loss_RULE_BRIER:
		if classes == 0 || t.Bins == 0 {
			return errors.New("it needs classes, and bins of risk")
		}
	case wire.Loss_RULE_COST:
		weights = classes * classes
		if classes == 0 {
			return errors.New("a cost needs classes")
		}
	case wire.Loss_RULE_ERROR:
		if t.ErrorScale == nil || !t.Clipped {
			return errors.New("an error needs a number that is clipped, and has error_decimals")
		}
		least, most = scale.Value(t.ErrorScale, 1), scale.Value(t.ErrorScale, t.ErrorScale.High-t.ErrorScale.Low)
	case wire.Loss_RULE_MASK:
		if t.Mask == nil {
			return errors.New("its rule needs a mask")
		}
	default:
		return errors.New("this version does not know its rule")
	}
	switch {
	case most == 0 && terms.Clip != 0:
		return errors.New("its rule takes no clip")
	case !(least <= terms.Clip && terms.Clip <= most):
		return fmt.Errorf("clip must be from %g to %g, not %g", least, most, terms.Clip)
	case len(terms.Weights) != weights:
		return fmt.Errorf("its rule takes %d weights, not %d", weights, len(terms.Weights))
	case weights > 0 && !(slices.Min(terms.Weights) >= 0 && slices.Max(terms.Weights) >= 1/maxWeight && slices.Max(terms.Weights) <= maxWeight):
		return fmt.Errorf("no weight or cost may be negative, and the greatest must be from %g to %g", 1/maxWeight, maxWeight)
	case terms.Steps < MinSteps || terms.Steps > MaxSteps:
		return fmt.Errorf("steps must be from %d to %d, not %d", MinSteps, MaxSteps, terms.Steps)
	case terms.Parts < 1 || terms.Parts > MaxParts:
		return fmt.Errorf("parts must be from 1 to %d, not %d", MaxParts, terms.Parts)
	}
	return nil
}
