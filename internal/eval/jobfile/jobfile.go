// Package jobfile reads the short file in which a team describes a training job.
//
// [Template] is a file to start from. [Read] parses one, and [File.Plan] fits it to its challenge.
package jobfile

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Template is a job file with every setting explained.
//
//go:embed template.toml
var Template string

const (
	defaultRounds   = 40
	defaultMomentum = 0.8

	// mostRounding is the share by which rounding to thousandths may change a setting.
	mostRounding = 0.01

	// Others, in [File.Scaling], stands for every feature that is not named there.
	Others = "*"
)

var architectures = map[string]wire.Architecture{
	"logistic": wire.Architecture_ARCHITECTURE_LOGISTIC,
	"softmax":  wire.Architecture_ARCHITECTURE_SOFTMAX,
	"network":  wire.Architecture_ARCHITECTURE_NETWORK,
}

// File is a job as its team writes it. [Template] explains each setting.
// One that is left at zero gets its default.
type File struct {
	Challenge string `toml:"challenge"`
	Title     string `toml:"title,omitempty"`
	Model     string `toml:"model"`
	Hidden    uint32 `toml:"hidden,omitzero"`

	Epsilon float64 `toml:"epsilon,omitzero"`
	Delta   float64 `toml:"delta,omitzero"`
	// ExactSums trains without noise. A softmax on 1,131 digits then had an accuracy of 96.1%, against 89.9% at ε = 8; on 37,800 made-up records it
	// gained 0.4 points over that (docs/reference/training.md). It is off because exact sums can give away a record, so hospitals join only if they allow
	// them. Set it for small sets that are public or made up. See journal/2027-01-04-training.md.
	ExactSums bool `toml:"exact_sums,omitempty"`

	Rounds       uint32   `toml:"rounds,omitzero"`
	LearningRate float64  `toml:"learning_rate,omitzero"`
	Momentum     *float64 `toml:"momentum"` // can be set to zero
	Clip         float64  `toml:"clip,omitzero"`
	Ridge        *float64 `toml:"ridge"` // can be set to zero
	Method       string   `toml:"method,omitempty"`

	ScaleLike string                `toml:"scale_like,omitempty"`
	Scaling   map[string][2]float32 `toml:"scaling,omitempty"`
}

// Read parses a job file. Of its settings it refuses only a 0 that [File.Plan] would take for the default.
func Read(path string) (*File, error) {
	const unset = -math.MaxFloat64 // their defaults depend on other settings
	f := &File{Rounds: defaultRounds, LearningRate: unset, Clip: unset}
	if err := config.Read(path, f); err != nil {
		return nil, fmt.Errorf("%w; \"tallyboard train template\" shows every setting", err)
	}
	if f.Rounds == 0 || f.LearningRate == 0 || f.Clip == 0 {
		return nil, fmt.Errorf("%s: rounds, learning_rate and clip cannot be 0; leave one out for its default, and for the least clipping give clip = 64", path)
	}
	for _, setting := range []*float64{&f.LearningRate, &f.Clip} {
		if *setting == unset {
			*setting = 0
		}
	}
	config.Resolve(path, &f.ScaleLike)
	return f, nil
}

// Plan fills in the defaults, and checks the result against the challenge as the ledger will.
func (f *File) Plan(c *wire.ChallengeSpec) (_ *training.Plan, err error) {
	for _, x := range []float64{f.LearningRate, f.Clip} {
		if kept := math.Round(1000*x) / 1000; math.Abs(kept-x) > mostRounding*math.Abs(x) {
			return nil, fmt.Errorf("a job keeps learning_rate and clip in thousandths, and would take %g for %g; give three decimals at most", kept, x)
		}
	}
	spec := &wire.JobSpec{
		Challenge:     c.Name,
		Title:         f.Title,
		Architecture:  architectures[f.Model],
		Hidden:        f.Hidden,
		Rounds:        cmp.Or(f.Rounds, defaultRounds),
		MomentumMilli: thousandths(*cmp.Or(f.Momentum, new(defaultMomentum))),
		Delta:         f.Delta,
		Coded:         training.NeedsCoding(c),
	}
	if err := f.setMethod(spec, len(target.OnlyClasses(c.Targets))); err != nil {
		return nil, err
	}
	spec.RoundCost, err = f.roundCost(spec.Rounds)
	if err != nil {
		return nil, err
	}
	scaling, err := f.scaling(c)
	if err != nil {
		return nil, err
	}
	for _, name := range c.Features {
		pair, given := scaling[name]
		if !given {
			pair, given = scaling[Others]
		}
		if slices.ContainsFunc(c.Columns, func(column *wire.Column) bool { return column.Name == name && len(column.Categories) > 0 }) {
			pair, given = [2]float32{0, 1}, true // it is not scaled
		}
		if !given {
			return nil, fmt.Errorf("give the feature %q a centre and a scale under [scaling], or set scale_like", name)
		}
		spec.Centres, spec.Scales = append(spec.Centres, pair[0]), append(spec.Scales, pair[1])
	}
	return ledger.CheckJob(spec, c)
}

// setMethod fills in the settings whose defaults depend on the method. journal/2027-01-08-calibrated-training.md says how they were chosen.
func (f *File) setMethod(spec *wire.JobSpec, classes int) error {
	rate, clip, ridge := 2.0, 2.0, 0.0
	switch f.Method {
	case "plain":
	case "", "calibrated":
		spec.Calibrated, rate, ridge = true, 1, 0.5
		if f.ExactSums {
			clip = 16 // only noise gains from a low one
		}
		if f.Hidden > 0 && classes == 2 {
			ridge = 4
		} else if f.Hidden > 0 {
			ridge = max(ridge, 4/float64(classes))
		}
	default:
		return fmt.Errorf(`method must be "calibrated" or "plain", not %q`, f.Method)
	}
	spec.LearningRateMilli, spec.ClipMilli = thousandths(cmp.Or(f.LearningRate, rate)), thousandths(cmp.Or(f.Clip, clip))
	spec.RidgeMilli = thousandths(*cmp.Or(f.Ridge, &ridge))
	return nil
}

// thousandths gives a number that does not fit a value which no setting allows.
func thousandths(x float64) uint32 {
	if !(x >= 0 && x < math.MaxUint32/1000) {
		return math.MaxUint32
	}
	return uint32(math.Round(1000 * x))
}

func (f *File) roundCost(rounds uint32) (uint64, error) {
	if f.ExactSums == (f.Epsilon != 0 || f.Delta != 0) {
		return 0, errors.New("give epsilon and delta, or else exact_sums = true for a job without noise")
	}
	if f.ExactSums {
		return 0, nil
	}
	cost, err := privacy.Budget(f.Epsilon, f.Delta)
	return cost / uint64(rounds), err
}

// scaling returns what the sample gives, overruled by what the file names.
func (f *File) scaling(c *wire.ChallengeSpec) (map[string][2]float32, error) {
	for _, name := range slices.Sorted(maps.Keys(f.Scaling)) {
		if name != Others && !slices.Contains(c.Features, name) {
			return nil, fmt.Errorf("%s has no feature %q; \"tallyboard challenge show %[1]s\" lists them", c.Name, name)
		}
	}
	if f.ScaleLike == "" {
		return f.Scaling, nil
	}
	sample, err := records.LoadUnlabelled(f.ScaleLike, challenge.Schema(c))
	if err != nil {
		return nil, fmt.Errorf("scale_like: %w", err)
	}
	scaling := ScalingOf(sample)
	maps.Copy(scaling, f.Scaling)
	return scaling, nil
}

// ScalingOf returns each feature's mean and standard deviation in a public sample, without its gaps.
// A feature that never varies gets the scale 1, and one that has only gaps gets nothing.
func ScalingOf(sample *records.Set) map[string][2]float32 {
	scaling := map[string][2]float32{}
	for column, name := range sample.Schema.Features {
		var (
			values       []float64
			sum, squares float64
		)
		for i := range sample.Len() {
			if value := float64(sample.Row(i)[column]); !math.IsNaN(value) {
				values, sum = append(values, value), sum+value
			}
		}
		n := float64(len(values))
		for _, value := range values {
			gap := value - sum/n
			squares += float64(gap * gap) // never fused, so every machine makes the same job of one file
		}
		if n > 0 {
			scaling[name] = [2]float32{float32(sum / n), cmp.Or(float32(math.Sqrt(squares/n)), 1)}
		}
	}
	return scaling
}
