package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The values of [File].Inference.
const (
	InferenceProvable = "provable"
	InferenceRequired = "required"
	InferenceOff      = "off"
)

// DefaultMaxProofCost leaves room for a thousand trees. A challenge on images or signals has the most that the ledger allows,
// which leaves room for any convolutional network that a circuit does.
const DefaultMaxProofCost = 25_000_000

// Scale is the range of a feature, and how finely it is kept.
type Scale struct {
	Min float64 `toml:"min" json:"min"`
	Max float64 `toml:"max" json:"max"`
	// Decimals is by default as many as fit. It may be zero or negative.
	Decimals *int `toml:"decimals" json:"decimals"`
}

// defaultScale holds ages and nearly all lab values in their usual units, to three decimals.
var defaultScale = Scale{Min: -8000, Max: 8000}

func (f *File) setInference(spec *wire.ChallengeSpec) error {
	setting := cmp.Or(f.Inference, InferenceRequired)
	if f.Inference == "" && !f.provesByDefault(spec) {
		setting = InferenceOff
	}
	if !slices.Contains([]string{InferenceProvable, InferenceRequired, InferenceOff}, setting) {
		return fmt.Errorf("inference must be %q, %q or %q, not %q", InferenceProvable, InferenceRequired, InferenceOff, setting)
	}
	if setting == InferenceOff {
		if f.Scales != nil || f.DefaultScale != nil || f.MaxProofCost != 0 || f.ProofSample != nil || f.RareClasses != nil || f.RareShare != 0 {
			return errors.New("inference is off, so leave out scales, default_scale, max_proof_cost, proof_sample, rare_classes and rare_share")
		}
		return nil
	}
	if form.HasBundles(spec) {
		return errors.New("inference cannot be proved on named inputs; leave that setting out")
	}
	spec.Inference = wire.Inference(wire.Inference_value["INFERENCE_"+strings.ToUpper(setting)])
	spec.MaxProofCost = cmp.Or(f.MaxProofCost, DefaultMaxProofCost)
	if len(spec.Shape) > 1 {
		spec.MaxProofCost = cmp.Or(f.MaxProofCost, form.MaxProofCost)
		spec.MaxModelCost = cmp.Or(f.MaxModelCost, max(spec.MaxModelCost, provedCostPerValue*uint64(form.RecordWidth(spec))))
	}
	for _, name := range slices.Sorted(maps.Keys(f.Scales)) {
		if !slices.Contains(spec.Features, name) {
			return fmt.Errorf("there is a scale for %q, which is not one of the features", name)
		}
	}
	scales, err := f.allScales(spec)
	if err != nil {
		return err
	}
	spec.Scales = scales
	return f.setSampling(spec)
}

// imagesByDefault is how many images or signals a hospital must be able to enrol, if proofs on them are to be the default.
const imagesByDefault = 100_000

// columnsByDefault is the most in a table that is proved by default. The scales of more might not fit in an entry, beside their names.
const columnsByDefault = 4096

func (f *File) provesByDefault(spec *wire.ChallengeSpec) bool {
	if err := form.CanProve(spec); err != nil || (len(spec.Shape) <= 1 && !form.HasLargeRecords(spec)) {
		return err == nil && len(spec.Features) <= columnsByDefault
	}
	scales, err := f.allScales(spec)
	if err != nil {
		return true // so that the organiser hears of it
	}
	proved := proto.CloneOf(spec)
	proved.Inference, proved.Scales = wire.Inference_INFERENCE_REQUIRED, scales
	return ledger.CheckSetSize(form.TestPanel(spec.Name), proved, imagesByDefault) == nil
}

// allScales gives the values of an image or a signal one scale, since a pixel that is dark throughout the sample need not be so at a hospital.
func (f *File) allScales(spec *wire.ChallengeSpec) (scales []*wire.Scale, _ error) {
	columns, shared := f.sampleColumns(spec), (*Scale)(nil)
	if len(spec.Shape) > 1 || form.HasLargeRecords(spec) {
		shared = pixelScale(slices.Concat(columns...))
	}
	if f.ExternalModel != nil {
		shared = asInFile(form.RiskScale())
	}
	dictionary := form.Dictionary(spec)
	if form.HasLargeRecords(spec) {
		dictionary = []*wire.Column{{Name: form.FeatureName(spec, 0)}}
	}
	for i, c := range dictionary {
		if i >= len(dictionary)-int(spec.Encoder.GetWidth()) {
			scales = append(scales, form.EmbeddingScale())
			continue
		}
		s, err := f.scaleOf(c, cmp.Or(shared, usualScale(c, columns[i])))
		if err != nil {
			return nil, fmt.Errorf("the scale of %q: %w", c.Name, err)
		}
		scales = append(scales, s)
	}
	return scales, nil
}

// pixelScale is that of bytes, if all values are. Otherwise it is [usualScale], narrowed as long as it holds a hundred times
// the greatest: a network's sums must allow for the whole scale, and lose the precision that it wastes.
func pixelScale(values []float32) *Scale {
	isOther := func(value float32) bool { return value < 0 || value > math.MaxUint8 || value != float32(int(value)) }
	if len(values) > 0 && !slices.ContainsFunc(values, isOther) {
		return &Scale{Max: math.MaxUint8, Decimals: new(0)}
	}
	usual, size := usualScale(new(wire.Column), values), 0.0
	for _, value := range values {
		size = max(size, math.Abs(float64(value)))
	}
	for size > 0 && usual.Max >= 1000*size {
		narrower := &Scale{Min: usual.Min / 10, Max: usual.Max / 10}
		if _, err := narrower.spec(); err != nil {
			break
		}
		usual = narrower
	}
	return usual
}

func (f *File) scaleOf(c *wire.Column, usual *Scale) (*wire.Scale, error) {
	if len(c.Categories) > 0 {
		if f.Scales[c.Name] != nil {
			return nil, errors.New("categories need none; leave it out")
		}
		return form.CategoryScale(c), nil
	}
	s, err := cmp.Or(f.Scales[c.Name], f.DefaultScale, usual).spec()
	if err != nil {
		return nil, err
	}
	s.Missing = c.Missing
	return s, nil
}

// usualScale returns the scale of a feature that has these values in the sample. Where they pass the default
// scale, as platelet counts do, it is widened by powers of ten until it holds ten times as much, at the cost of decimals.
// So it is if they come within nine times their range of its end, since hospitals hold greater values than any sample. Years do not.
// Where it is too coarse for them, it is narrowed in the same way, as long as it holds a hundred times as much.
func usualScale(c *wire.Column, values []float32) *Scale {
	usual, size := defaultScale, 0.0
	for _, value := range values {
		size = max(size, math.Abs(float64(value)))
	}
	size = cmp.Or(size, sizeByName(c))
	isTight := size > defaultScale.Max || (len(values) > 0 && size+9*float64(slices.Max(values)-slices.Min(values)) > defaultScale.Max)
	for isTight && usual.Max < 10*size {
		usual.Min, usual.Max = 10*usual.Min, 10*usual.Max
	}
	for narrower := usual; narrower.Max >= 100*size; narrower = (Scale{Min: usual.Min / 10, Max: usual.Max / 10}) {
		s, err := narrower.spec()
		if err != nil {
			break
		}
		usual = narrower
		if !isCoarse(s, values, fineSteps) {
			break
		}
	}
	return &usual
}

// Counts of cells are the usual measurements that pass the default scale. They are whole numbers, so they need no decimals.
var (
	plateletCount = regexp.MustCompile(`(^|[^a-z])(platelets?|thrombocytes?|plts?)([^a-z]|count|$)`)
	notACount     = regexp.MustCompile(`volume|width|ratio|index|fraction|log|score|10|%|thousand|k/`)
	perMicrolitre = regexp.MustCompile(`^(cells ?)?(/|per) ?(microlit(re|er)|[uµμ]l|mcl|mm\^?[3³])$`)
	whiteCells    = regexp.MustCompile(`(^|[^a-z])(wbc|leu[ck]ocytes?|white.(blood.)?cells?)([^a-z]|count|$)`)
)

// sizeByName returns how large a feature's name and unit say that it gets, where there is no sample to show it. It is 0 if they say nothing.
func sizeByName(c *wire.Column) float64 {
	words := strings.ToLower(c.Name + " " + c.Unit)
	switch {
	case perMicrolitre.MatchString(strings.ToLower(c.Unit)):
		return 800_000
	case notACount.MatchString(words):
		return 0
	case plateletCount.MatchString(words):
		return 800_000
	case whiteCells.MatchString(words): // which are as often given in thousands, with one decimal
		return 80_000
	}
	return 0
}

// A scale is fine for a feature whose standard deviation is fineSteps of its steps, and coarse for one with under fewSteps.
const fineSteps, fewSteps = 300, 30

// isCoarse reports whether a scale changes some values, and their standard deviation is under so many of its steps.
func isCoarse(s *wire.Scale, values []float32, steps float64) bool {
	var sum, squares float64
	for _, value := range values {
		sum, squares = sum+float64(value), squares+float64(value)*float64(value)
	}
	count := float64(len(values))
	return dropsDigits(s, values) && math.Sqrt(max(squares/count-sum*sum/count/count, 0)) < steps*scale.Value(s, 1)
}

func dropsDigits(s *wire.Scale, values []float32) bool {
	return slices.ContainsFunc(values, func(value float32) bool {
		n, _ := scale.Round(s, value)
		return float32(scale.Value(s, n)) != value
	})
}

// RoundedFeatures returns those whose scales change any of the sample's values.
func (f *File) RoundedFeatures(spec *wire.ChallengeSpec) []string {
	return f.featuresWhere(spec, dropsDigits)
}

// CoarseScales returns the features whose scales round away much of what sets the sample's records apart.
func (f *File) CoarseScales(spec *wire.ChallengeSpec) []string {
	return f.featuresWhere(spec, func(s *wire.Scale, values []float32) bool { return isCoarse(s, values, fewSteps) })
}

func (f *File) featuresWhere(spec *wire.ChallengeSpec, holds func(*wire.Scale, []float32) bool) (features []string) {
	for i, values := range f.sampleColumns(spec) {
		if i < len(spec.Scales) && holds(spec.Scales[i], values) {
			features = append(features, form.FeatureName(spec, i))
		}
	}
	return features
}

// sampleColumns returns the values that each feature has in the sample, if any. A large record's are all one column. A bad sample is reported when it is hashed.
func (f *File) sampleColumns(spec *wire.ChallengeSpec) [][]float32 {
	columns := make([][]float32, max(len(spec.Features), 1))
	if f.Sample == "" || form.RecordWidth(spec) == 0 || (form.HasLargeRecords(spec) && form.CanProve(spec) != nil) {
		return columns
	}
	set, err := LoadSample(f.Sample, spec)
	if err != nil {
		return columns
	}
	values, _ := set.Values()
	for i, value := range values {
		if !math.IsNaN(float64(value)) {
			columns[i%len(columns)] = append(columns[i%len(columns)], value)
		}
	}
	return columns
}

func (s *Scale) spec() (*wire.Scale, error) {
	if s.Decimals == nil {
		return scale.Finest(s.Min, s.Max)
	}
	return scale.New(s.Min, s.Max, *s.Decimals)
}

// InferenceOf returns a spec's setting as a file has it.
func InferenceOf(spec *wire.ChallengeSpec) string {
	return strings.ToLower(strings.TrimPrefix(spec.Inference.String(), "INFERENCE_"))
}

func scalesOf(spec *wire.ChallengeSpec) map[string]*Scale {
	if len(spec.Scales) == 0 || form.HasLargeRecords(spec) {
		return nil
	}
	scales := map[string]*Scale{}
	for i, c := range form.Dictionary(spec) {
		if s := spec.Scales[i]; len(c.Categories) == 0 {
			scales[c.Name] = asInFile(s)
		}
	}
	return scales
}

// defaultScaleOf returns that of a large record's values, or nil.
func defaultScaleOf(spec *wire.ChallengeSpec) *Scale {
	if len(spec.Scales) == 0 || !form.HasLargeRecords(spec) {
		return nil
	}
	return asInFile(spec.Scales[0])
}

func asInFile(s *wire.Scale) *Scale {
	return &Scale{Min: scale.Value(s, s.Low), Max: scale.Value(s, s.High), Decimals: new(int(s.Decimals))}
}
