package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Target is one thing that models predict. It is a class if it has classes,
// the time to an event if it has an event, a mask if it has one, and otherwise a number.
type Target struct {
	Label string `toml:"label" json:"label"`
	// Bins can be set to zero for a class.
	Bins *uint32 `toml:"bins" json:"bins"`
	// FinalBins take their place in the final, which has less noise.
	FinalBins uint32 `toml:"final_bins,omitzero" json:"final_bins,omitempty"`

	Classes      []string `toml:"classes,omitempty" json:"classes,omitempty"`
	DefaultClass string   `toml:"default_class,omitempty" json:"default_class,omitempty"`
	Threshold    float32  `toml:"threshold,omitzero" json:"threshold,omitempty"`
	// AtSpecificity asks for the sensitivity there and for partial AUROC, and Ordered for a quadratic kappa.
	AtSpecificity float64 `toml:"at_specificity,omitzero" json:"at_specificity,omitempty"`
	Ordered       bool    `toml:"ordered,omitempty" json:"ordered,omitempty"`

	Mask *Mask `toml:"mask" json:"mask,omitempty"`

	// Loss is by default the one that ranks, or for a number that is clipped, its error.
	Loss *Loss `toml:"loss" json:"loss,omitempty"`

	Event string `toml:"event,omitempty" json:"event,omitempty"`
	Unit  string `toml:"unit,omitempty" json:"unit,omitempty"`
	// Resolution can be set to zero. By default it is found in the sample.
	Resolution *float32 `toml:"resolution" json:"resolution,omitempty"`
	// Grid is by default chosen to suit the sample, with up to so many Steps from Min to Max.
	Grid  []float32 `toml:"grid,omitempty" json:"grid,omitempty"`
	Min   *float64  `toml:"min" json:"-"`
	Max   *float64  `toml:"max" json:"-"`
	Steps int       `toml:"steps,omitzero" json:"-"`
	// A number's errors are counted in steps of so many ErrorDecimals, by default as many as fit. With noise or a loss, it is Clipped.
	ErrorDecimals *int  `toml:"error_decimals" json:"error_decimals,omitempty"`
	Clipped       *bool `toml:"clipped" json:"clipped,omitempty"`

	// These let the terms of a challenge from version 1 be written out and read again. Only its figures read Heaped.
	Heaped     bool  `toml:"heaped,omitempty" json:"heaped,omitempty"`
	ClosedGrid *bool `toml:"closed_grid" json:"closed_grid,omitempty"`
}

// targets returns the file's targets, however it gives them.
func (f *File) targets() ([]Target, error) {
	top := Target{Label: f.Label, Bins: f.Bins, FinalBins: f.FinalBins, Classes: f.Classes, DefaultClass: f.DefaultClass, Threshold: f.Threshold}
	top.Loss, top.AtSpecificity, top.Ordered = f.Loss, f.AtSpecificity, f.Ordered
	switch {
	case len(f.Targets) > 0:
		if f.Label != "" || f.Labels != nil || f.Bins != nil || f.FinalBins != 0 || f.Classes != nil || f.DefaultClass != "" || f.Threshold != 0 || f.Loss != nil || f.AtSpecificity != 0 || f.Ordered {
			return nil, errors.New("with [[targets]], each of them has its own label, classes, default_class, threshold and bins, and any loss, at_specificity or ordered; leave those out above")
		}
		return f.Targets, nil
	case f.Labels == nil:
		return []Target{top}, nil
	case f.Label != "":
		return nil, errors.New("give label or labels, but not both")
	}
	var targets []Target
	for _, top.Label = range f.Labels {
		targets = append(targets, top)
	}
	return targets, nil
}

// setTargets needs the challenge's noise and subgroups. Where the defaults would give a score too many counts, it takes smaller ones.
func (f *File) setTargets(spec *wire.ChallengeSpec) error {
	targets, err := f.targets()
	if err != nil {
		return err
	}
	for _, sizes := range sizesToTry[spec.Noise != nil] {
		spec.Targets = nil
		for _, t := range targets {
			t = t.askFor(f.rankBy(spec), f.sumsBrier(spec, t))
			made, err := t.spec(f.Sample, spec.Noise != nil, len(targets) == 1, sizes)
			if err == nil {
				err = t.setLoss(made, f.Sample, spec)
			}
			if err != nil {
				return fmt.Errorf("the target %q: %w", t.Label, err)
			}
			spec.Targets = append(spec.Targets, made)
		}
		err = target.Check(spec.Targets)
		if err == nil {
			err = loss.Check(spec.Targets)
		}
		if err == nil && form.Layout(spec).Validate() == nil {
			break
		}
	}
	if err == nil && spec.Noise != nil && form.CheckNoise(spec) == nil {
		f.fitLossesToNoise(spec, targets)
		f.fitBinsToNoise(spec, targets)
	}
	return err
}

// rankBy returns the figure that the file ranks by, or nothing if that is left to [defaultRanking]. A sealed final with noise ranks
// risks by their Brier score, whose one sum takes far less noise than the tables from which AUROC comes.
func (f *File) rankBy(spec *wire.ChallengeSpec) string {
	targets, err := f.targets()
	if err != nil || f.RankBy != "" || !spec.SealedFinal || spec.Noise == nil || len(targets) == 0 {
		return f.RankBy
	}
	if first := targets[0]; first.Loss == nil && first.hasRisks() && f.sumsBrier(spec, first) {
		return "brier"
	}
	return ""
}

// ranking returns the name under which a challenge with these targets has the figure that its file ranks by, which may be empty.
func ranking(targets []*wire.Target, rankBy string) string {
	rankBy = cmp.Or(rankBy, defaultRanking(targets[0]))
	if m := metrics.Find(target.ClippedPrefix + rankBy); m != nil && m.Applies(target.Tables(targets)...) {
		return m.Name
	}
	return rankBy
}

// spec fills in the defaults. sample is a path, or empty.
func (t Target) spec(sample string, noisy, isAlone bool, sizes defaultSizes) (*wire.Target, error) {
	made := &wire.Target{Label: t.Label, Classes: t.Classes, Threshold: t.Threshold, Event: t.Event, Unit: t.Unit, Grid: t.Grid, Heaped: t.Heaped, FinalBins: t.FinalBins}
	made.AtSpecificity, made.Ordered = t.AtSpecificity, t.Ordered
	if t.DefaultClass != "" {
		class := slices.Index(t.Classes, t.DefaultClass)
		if class < 0 {
			return nil, fmt.Errorf("default_class must be one of the classes, and %q is not", t.DefaultClass)
		}
		made.DefaultClass = uint32(class)
	}
	if t.Mask != nil {
		return t.withMask(made)
	}
	var size tableSize
	switch ranged := t.Min != nil || t.Max != nil || t.Steps != 0; {
	case t.Classes != nil && (ranged || t.Resolution != nil):
		return nil, errors.New("min, max, steps and resolution are for a time or a number, which has no classes")
	case (t.Classes != nil || t.Event != "") && (t.ErrorDecimals != nil || t.Clipped != nil):
		return nil, errors.New("error_decimals and clipped are for a number, which has no classes or event")
	case t.Grid != nil && ranged:
		return nil, errors.New("give a grid, or else min, max and steps")
	case t.needsRisks() && noisy:
		size.bins = counts.NoisyBins / sizes.divisor
	case len(t.Classes) == 2 && isAlone:
		size.bins = target.MaxLoneBins / sizes.divisor
	case t.needsRisks():
		size.bins = target.MaxBins / sizes.divisor
	case t.Event != "":
		size = sizes.survival
	case t.Classes == nil && !ranged && t.Grid == nil:
		return nil, errors.New("give its classes; or for a number, min and max; or for the time to an event, the event's column; or a mask")
	case t.Classes == nil:
		size = sizes.number
	}
	made.Bins = *cmp.Or(t.Bins, new(uint32(size.bins)))
	if t.Classes != nil {
		return made, nil
	}
	if err := t.setGrid(made, sample, cmp.Or(t.Steps, size.steps)); err != nil || target.TypeOf(made) != target.Numeric {
		return made, err
	}
	return made, t.setErrorScale(made, sizes.errorSteps, noisy)
}

// setErrorScale takes a number that has its grid. One that says only whether it is clipped is from version 1, and gets none.
func (t Target) setErrorScale(made *wire.Target, mostSteps int, noisy bool) (err error) {
	switch {
	case t.ErrorDecimals != nil:
		made.ErrorScale, err = scale.New(float64(made.Grid[0]), float64(made.Grid[len(made.Grid)-1]), *t.ErrorDecimals)
		if err != nil {
			return fmt.Errorf("error_decimals: %w", err)
		}
	case t.Clipped == nil || t.Loss != nil:
		made.ErrorScale = grid.ErrorScale(made.Grid, mostSteps)
		if made.ErrorScale == nil && target.Check([]*wire.Target{made}) == nil {
			return errors.New("its errors cannot be counted in steps that fit its range; give it in another unit, or less a constant")
		}
	}
	made.Clipped = *cmp.Or(t.Clipped, new(noisy || t.Loss != nil))
	return nil
}

func (t Target) setGrid(made *wire.Target, sample string, steps int) error {
	values, ofEvents := t.valuesIn(sample)
	resolution := grid.Resolution(values)
	if t.Resolution != nil {
		resolution = float64(*t.Resolution)
	}
	made.Resolution, made.ClosedGrid = float32(resolution), *cmp.Or(t.ClosedGrid, new(t.Event != ""))
	most := *cmp.Or(t.Max, new(math.NaN()))
	switch {
	case t.Grid != nil:
	case steps < 2 || steps > target.MaxGrid:
		return fmt.Errorf("steps must be from 2 to %d, not %d", target.MaxGrid, steps)
	case t.Event == "" && (t.Min == nil || !(*t.Min < most)):
		return errors.New("give min and a greater max: bounds that no real value will pass, since a hospital cannot enrol one that does")
	case t.Event == "":
		made.Grid = grid.OfValues(values, steps, *t.Min, most, resolution)
	case t.Min != nil:
		return errors.New("a time starts at 0, so leave out min")
	case len(ofEvents) < fewestEvents:
		return fmt.Errorf("give a sample with at least %d events, from which the intervals of time are chosen; or give grid, the ends of 8 or more "+
			"intervals in which you expect about equal shares of the events. The longest time alone does not say where those are", fewestEvents)
	default:
		made.Grid = grid.OfTimes(ofEvents, steps)
	}
	return nil
}

// fewestEvents is how many a sample needs to say anything of where the events fall.
const fewestEvents = 20

// CheckAdmissible refuses, in a new challenge, terms that only one from version 1 should have.
func CheckAdmissible(spec *wire.ChallengeSpec) error {
	for _, t := range spec.Targets {
		if target.TypeOf(t) == target.TimeToEvent && !t.ClosedGrid {
			return fmt.Errorf("the target %q: closed_grid = false is only for a challenge from version 1; leave it out", t.Label)
		}
		if target.TypeOf(t) == target.Numeric && t.ErrorScale == nil {
			return fmt.Errorf("the target %q: clipped = %t is only for a challenge from version 1; leave it out", t.Label, t.Clipped)
		}
	}
	return nil
}

// CheckNew refuses, in the file of a new challenge, a setting that is not among the terms and so would be ignored.
// [File.Spec] lets it pass, since the file of a challenge that an earlier version admitted may have it.
func (f *File) CheckNew() error {
	for _, t := range f.Targets {
		if t.Event != "" && t.Max != nil {
			return fmt.Errorf("the target %q: max = %v censors nothing, so leave it out, which gives the same terms. "+
				"For a shorter follow-up, have the sample and the hospitals censor their records there", t.Label, *t.Max)
		}
	}
	return nil
}

// Truths returns, by label, each number's values in the sample, in order. It says if the sample lacks one, whose forecast is then a guess.
func (f *File) Truths(spec *wire.ChallengeSpec) (truths map[string][]float64, lacksOne bool) {
	truths = map[string][]float64{}
	for _, t := range spec.Targets {
		if target.TypeOf(t) == target.Numeric {
			values, _ := Target{Label: t.Label}.valuesIn(f.Sample)
			truths[t.Label], lacksOne = slices.Sorted(slices.Values(values)), lacksOne || len(values) == 0
		}
	}
	return truths, lacksOne
}

// valuesIn returns the target's values in a sample, and those of the records that had the event.
// They are nil if there is no such sample. A bad one is reported when it is hashed.
func (t Target) valuesIn(sample string) (values, ofEvents []float64) {
	schema := records.Schema{Features: []string{t.Label}, SampleTime: new(time.Duration)}
	if t.Event != "" {
		schema.Features = append(schema.Features, t.Event)
	}
	set, err := records.LoadUnlabelled(sample, schema)
	for i := 0; err == nil && i < set.Len(); i++ {
		row := set.Row(i)
		values = append(values, float64(row[0]))
		if t.Event != "" && row[1] != 0 {
			ofEvents = append(ofEvents, float64(row[0]))
		}
	}
	return values, ofEvents
}

// putTargets writes a single class at the top of the file, and anything else as a list.
func (f *File) putTargets(targets []*wire.Target) {
	for _, t := range targets {
		written := Target{Label: t.Label, Bins: new(t.Bins), Classes: t.Classes, Threshold: t.Threshold, Event: t.Event, Unit: t.Unit, Grid: t.Grid, Heaped: t.Heaped, FinalBins: t.FinalBins}
		written.Loss, written.AtSpecificity, written.Ordered = lossOf(t), t.AtSpecificity, t.Ordered
		switch {
		case t.Mask != nil:
			written.Mask = maskOf(t.Mask)
		case len(t.Classes) > 0:
			written.DefaultClass = t.Classes[t.DefaultClass]
		default:
			written.Resolution = new(t.Resolution)
		}
		if target.TypeOf(t) == target.TimeToEvent && !t.ClosedGrid {
			written.ClosedGrid = new(false)
		}
		if t.ErrorScale != nil {
			written.ErrorDecimals = new(int(t.ErrorScale.Decimals))
		} else if target.TypeOf(t) == target.Numeric {
			written.Clipped = new(t.Clipped)
		}
		f.Targets = append(f.Targets, written)
	}
	if t := f.Targets[0]; target.OnlyClasses(targets) != nil {
		f.Label, f.Bins, f.Classes, f.DefaultClass, f.Threshold, f.Targets = t.Label, t.Bins, t.Classes, t.DefaultClass, t.Threshold, nil
		f.FinalBins, f.Loss, f.AtSpecificity, f.Ordered = t.FinalBins, t.Loss, t.AtSpecificity, t.Ordered
	}
}

// Asked describes the targets to people: what each holds, and what a model gives for it.
func Asked(spec *wire.ChallengeSpec) (entries []Entry) {
	for _, t := range spec.Targets {
		e := Entry{Name: t.Label, Values: "one of " + strings.Join(t.Classes, ", "), Description: "A model gives the probability of each class."}
		unit := ""
		if t.Unit != "" {
			unit = ", in " + t.Unit
		}
		switch {
		case t.Mask != nil:
			e = maskAsked(spec, t)
		case t.Event != "":
			e.Values = fmt.Sprintf("the time until %q or the end of follow-up%s", t.Event, unit)
			e.Description = "A model gives a risk on any scale, where higher means sooner."
		case len(t.Grid) > 0:
			e.Values = fmt.Sprintf("a number from %v to %v%s", t.Grid[0], t.Grid[len(t.Grid)-1], unit)
			e.Description = "A model gives that number."
		case len(t.Classes) == 2:
			e.Description = fmt.Sprintf("A model gives the probability of %q.", t.Classes[1])
		}
		e.Description += ScoredHow(t)
		entries = append(entries, e)
	}
	return entries
}

// defaultRanking returns the usual figure for a challenge with this first target. MAE suffers less from noise than RMSE does.
func defaultRanking(first *wire.Target) string {
	switch {
	case first.Mask != nil:
		return loss.Dice
	case first.Event != "":
		return "c_index"
	case len(first.Grid) > 0:
		return "mae"
	case first.Loss != nil:
		return ruleNames[first.Loss.Rule]
	case first.Bins > 0:
		return "auroc"
	}
	return "balanced_accuracy"
}
