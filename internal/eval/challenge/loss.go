package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Loss names the rule that gives each record of a target a bounded loss.
type Loss struct {
	Rule string `toml:"rule" json:"rule"`
	// Clip is the least probability in a log loss, or the greatest error of a number.
	Clip    float64     `toml:"clip,omitzero" json:"clip,omitempty"`
	Weights []float64   `toml:"weights,omitempty" json:"weights,omitempty"` // in a log loss, by true class
	Costs   [][]float64 `toml:"costs,omitempty" json:"costs,omitempty"`     // by true and then by predicted class
	// With noise, a loss is rounded to so many Steps and summed. That takes so many Parts of each score's privacy cost, where a table takes one.
	Steps uint32 `toml:"steps,omitzero" json:"steps"`
	Parts uint32 `toml:"parts,omitzero" json:"parts"`
}

var ruleNames = []string{wire.Loss_RULE_BRIER: "brier", wire.Loss_RULE_LOG_LOSS: "log_loss", wire.Loss_RULE_COST: "cost", wire.Loss_RULE_ERROR: "error", wire.Loss_RULE_MASK: "mask"}

// The defaults of a loss. journal/2027-01-08-summed-losses.md has the measurements.
const (
	// Noise grows with the range of a log loss, so with noise it is clipped far sooner.
	exactClip, noisyClip = 1e-15, 1e-3
	// clipDeviations is the greatest error, in standard deviations of the sample's truths. Noise grows with it, so a sealed final, which is there to rank, has a lower one.
	clipDeviations, sealedClipDeviations = 5, 2
	usualLossSteps                       = 10_000
	// Each class has a table, which takes budget from the sum and adds to a model's proof.
	mostSummedClasses = 8
	// A loss of classes takes more parts until noise gives its mean no more than this share of its range.
	sharpEnough = 0.001
)

// askFor returns the target with what it takes to have the figure that ranks, if it can have that.
func (t Target) askFor(rankBy string, sumsBrier bool) Target {
	if t.Loss == nil && t.hasRisks() && (rankBy == "log_loss" || (rankBy == "brier" && sumsBrier)) {
		t.Loss = &Loss{Rule: rankBy}
	}
	t.Ordered = t.Ordered || (rankBy == "quadratic_kappa" && t.Classes != nil)
	return t
}

// hasRisks reports whether the target can have bins of risk.
func (t Target) hasRisks() bool { return len(t.Classes) >= 2 && (t.Bins == nil || *t.Bins > 0) }

// needsRisks reports whether the target has bins of risk by default.
func (t Target) needsRisks() bool {
	return len(t.Classes) == 2 || (t.Classes != nil && t.Loss != nil && (t.Loss.Rule == "brier" || t.Loss.Rule == "log_loss"))
}

// sumsBrier reports whether a target's Brier score, if it ranks, is better summed than taken from the histogram: in a sealed final, or if the file
// expects so few records that noise matters more than the rounding of a sum.
func (f *File) sumsBrier(spec *wire.ChallengeSpec, t Target) bool {
	if spec.Noise != nil && spec.SealedFinal {
		return len(t.Classes) == 2 || (len(t.Classes) <= mostSummedClasses && len(f.Targets) <= 1 && len(f.Labels) <= 1)
	}
	if spec.Noise == nil || len(t.Classes) != 2 || f.ExpectedRecords == 0 || form.CheckNoise(spec) != nil {
		return false
	}
	oneTable := &wire.ChallengeSpec{Noise: spec.Noise, Targets: []*wire.Target{target.Numbered(2, 0)}}
	return form.SizeNoise(oneTable, UsualHospitals).Width.Sigma(UsualHospitals) > sharpEnough*float64(f.ExpectedRecords)
}

// setLoss takes a target that is otherwise complete. Its defaults for steps and parts are those of a large set with little noise: see [File.fitLossesToNoise].
func (t Target) setLoss(made *wire.Target, sample string, spec *wire.ChallengeSpec) error {
	given, noisy := t.Loss, spec.Noise != nil
	if given == nil && made.Clipped && made.ErrorScale != nil {
		given = &Loss{Rule: "error"}
	}
	if given == nil && made.Mask != nil {
		given = &Loss{Rule: "mask"}
	}
	if given == nil {
		return nil
	}
	rule, classes := wire.Loss_Rule(slices.Index(ruleNames, given.Rule)), len(t.Classes)
	isSquare := len(given.Costs) == classes && !slices.ContainsFunc(given.Costs, func(row []float64) bool { return len(row) != classes })
	l := &wire.Loss{Rule: rule, Clip: given.Clip, Weights: given.Weights, Steps: cmp.Or(given.Steps, usualLossSteps), Parts: cmp.Or(given.Parts, 1)}
	switch {
	case rule <= 0:
		return fmt.Errorf("the rule of a loss is one of %q, not %q", ruleNames[1:], given.Rule)
	case rule != wire.Loss_RULE_COST && given.Costs != nil:
		return errors.New(`only a loss with rule = "cost" takes costs`)
	case rule == wire.Loss_RULE_COST && (!isSquare || given.Weights != nil):
		return fmt.Errorf("its loss takes costs and no weights: a row for each of the %d true classes, with a cost for each predicted one", classes)
	case rule == wire.Loss_RULE_COST:
		l.Weights = slices.Concat(given.Costs...)
	case rule == wire.Loss_RULE_LOG_LOSS:
		l.Clip = cmp.Or(l.Clip, map[bool]float64{false: exactClip, true: noisyClip}[noisy])
		if l.Weights == nil {
			l.Weights = slices.Repeat([]float64{1}, classes)
		}
	case rule == wire.Loss_RULE_ERROR && l.Clip == 0 && made.ErrorScale != nil:
		values, _ := t.valuesIn(sample)
		l.Clip = clipFor(values, made.ErrorScale, map[bool]float64{false: clipDeviations, true: sealedClipDeviations}[noisy && spec.SealedFinal])
	}
	made.Loss = l
	if target.HasLossOverClasses(made) && !noisy { // no sum limits its steps
		l.Steps = cmp.Or(given.Steps, loss.MaxSteps)
	}
	return nil
}

// clipFor returns the greatest error that suits a sample's truths, to two digits. Without enough of them, it is the scale's span.
func clipFor(values []float64, s *wire.Scale, deviations float64) float64 {
	var mean, variance float64
	for _, value := range values {
		mean += value / float64(len(values))
	}
	for _, value := range values {
		variance += float64((value-mean)*(value-mean)) / float64(len(values))
	}
	span := scale.Value(s, s.High-s.Low)
	if len(values) < fewestEvents || !(variance > 0) {
		return span
	}
	clip, _ := strconv.ParseFloat(strconv.FormatFloat(deviations*math.Sqrt(variance), 'g', 2, 64), 64)
	return min(max(clip, scale.Value(s, 1)), span)
}

// fitLossesToNoise sets the steps and the parts of each loss for which the file gives none.
func (f *File) fitLossesToNoise(spec *wire.ChallengeSpec, given []Target) {
	records, hospitals := cmp.Or(f.ExpectedRecords, UsualRecords), max(UsualHospitals, int(spec.MinHospitals))
	for _, parts := range []uint32{1, 4, 9} {
		for i, t := range spec.Targets {
			stated := cmp.Or(given[i].Loss, new(Loss))
			if t.Loss != nil && stated.Steps == 0 { // one hospital may then have half of the records
				t.Loss.Steps = uint32(min(max(2*tally.MaxBound/records/loss.MinSteps, 1)*loss.MinSteps, usualLossSteps))
			}
			// A number's R² and its baseline need the table as much as the sums, but a sealed final ranks without them.
			if t.Loss != nil && stated.Parts == 0 && (t.Loss.Rule != wire.Loss_RULE_ERROR || spec.NoBoard) {
				t.Loss.Parts = parts
			}
			if t.Mask != nil && stated.Parts == 0 {
				t.Loss.Parts = f.partsOfMask(spec, parts)
			}
		}
		if spec.SealedFinal { // close models differ by less than any noise that would be sharp enough
			continue
		}
		if sigma := form.SizeNoise(spec, hospitals).Width.Sigma(hospitals); sigma/math.Sqrt(float64(2*parts)) <= sharpEnough*float64(records) {
			return
		}
	}
}

// partsOfMask takes the parts that a loss of classes would get. A region's table has only the number of records, which nothing but a subgroup needs.
func (f *File) partsOfMask(spec *wire.ChallengeSpec, usual uint32) uint32 {
	others := target.WithoutMasks(spec.Targets)
	switch {
	case len(others) == 0 && len(spec.Groupings) == 0:
		return loss.MaxParts
	case target.CheckRanking(ranking(spec.Targets, f.rankBy(spec)), target.Tables(others)) == nil:
		return 1
	}
	return usual
}

func lossOf(t *wire.Target) *Loss {
	l := t.Loss
	if l == nil {
		return nil
	}
	written := &Loss{Rule: ruleNames[l.Rule], Clip: l.Clip, Weights: l.Weights, Steps: l.Steps, Parts: l.Parts}
	if l.Rule == wire.Loss_RULE_COST {
		written.Weights, written.Costs = nil, slices.Collect(slices.Chunk(l.Weights, len(t.Classes)))
	}
	return written
}

// ScoredHow returns sentences on the settings that a target's figures depend on, each after a space.
func ScoredHow(t *wire.Target) (words string) {
	switch l := lossOf(t); t.Loss.GetRule() {
	case wire.Loss_RULE_LOG_LOSS:
		words = fmt.Sprintf(" The log loss keeps each probability at least %v from 0 and 1, and weighs the true classes by %v.", l.Clip, l.Weights)
	case wire.Loss_RULE_COST:
		words = fmt.Sprintf(" The costs, by true and then by predicted class, are %v.", l.Costs)
	case wire.Loss_RULE_ERROR:
		words = fmt.Sprintf(" An error counts as at most %v.", l.Clip)
	}
	if t.AtSpecificity > 0 {
		words += fmt.Sprintf(" The set specificity is %v.", t.AtSpecificity)
	}
	return words
}
