package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The values of [File].Inference.
const (
	InferenceProvable = "provable"
	InferenceRequired = "required"
	InferenceOff      = "off"
)

// DefaultMaxProofCost leaves room for a thousand trees, and for small convolutional networks.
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
	setting := cmp.Or(f.Inference, InferenceProvable)
	// Images are proved only if the organiser asks for it, since their scale must fit the pixels.
	if f.Inference == "" && (len(spec.Shape) > 1 || ledger.CanProve(spec) != nil) {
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
	spec.Inference = wire.Inference(wire.Inference_value["INFERENCE_"+strings.ToUpper(setting)])
	spec.MaxProofCost = cmp.Or(f.MaxProofCost, DefaultMaxProofCost)
	for _, name := range slices.Sorted(maps.Keys(f.Scales)) {
		if !slices.Contains(spec.Features, name) {
			return fmt.Errorf("there is a scale for %q, which is not one of the features", name)
		}
	}
	for _, name := range spec.Features {
		s, err := cmp.Or(f.Scales[name], f.DefaultScale, &defaultScale).spec()
		if err != nil {
			return fmt.Errorf("the scale of %q: %w", name, err)
		}
		spec.Scales = append(spec.Scales, s)
	}
	return f.setSampling(spec)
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
	if len(spec.Scales) == 0 {
		return nil
	}
	scales := map[string]*Scale{}
	for i, s := range spec.Scales {
		scales[spec.Features[i]] = &Scale{Min: scale.Value(s, s.Low), Max: scale.Value(s, s.High), Decimals: new(int(s.Decimals))}
	}
	return scales
}
