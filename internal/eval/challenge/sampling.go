package challenge

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A ProofSample is on about how many records of each score inference is proved.
// A file holds it as a number, or as "all".
type ProofSample uint32

const (
	// AllRecords asks for exact proofs.
	AllRecords ProofSample = 0
	// DefaultProofSample lets under 0.3% of the records through misreported, however many there are.
	// The worst case is one record more than this, of which every second one is proved.
	DefaultProofSample ProofSample = 14_000
)

// UnmarshalTOML implements [toml.Unmarshaler].
func (s *ProofSample) UnmarshalTOML(value any) error {
	records, isNumber := value.(int64)
	switch {
	case value == "all":
		*s = AllRecords
	case isNumber && records >= 1 && records <= math.MaxUint32:
		*s = ProofSample(records)
	default:
		return errors.New(`give a number of records, or "all"`)
	}
	return nil
}

// MarshalTOML implements [toml.Marshaler].
func (s ProofSample) MarshalTOML() ([]byte, error) {
	if s == AllRecords {
		return []byte(`"all"`), nil
	}
	return strconv.AppendUint(nil, uint64(s), 10), nil
}

// MarshalJSON implements [json.Marshaler].
func (s ProofSample) MarshalJSON() ([]byte, error) { return s.MarshalTOML() }

func (f *File) setSampling(spec *wire.ChallengeSpec) error {
	spec.ProofSample = uint32(DefaultProofSample)
	if len(f.RareClasses) > 0 {
		spec.ProofSample *= 2 // they get half, and the bound on all records rests on the other half
	}
	if f.ExternalModel != nil {
		spec.ProofSample = uint32(AllRecords)
	}
	if f.ProofSample != nil {
		spec.ProofSample = uint32(*f.ProofSample)
	}
	for _, name := range f.RareClasses {
		class := slices.Index(target.OnlyClasses(spec.Targets), name)
		if class < 0 {
			return fmt.Errorf("rare_classes must be among the classes of a challenge's only target, and %q is not", name)
		}
		spec.RareClasses = append(spec.RareClasses, uint32(class))
	}
	slices.Sort(spec.RareClasses)
	if !(f.RareShare >= 0 && f.RareShare <= 1) {
		return errors.New("rare_share is a share of the records, such as 0.05")
	}
	spec.RarePerMille = uint32(math.Round(1000 * f.RareShare))
	return nil
}

func proofSampleOf(spec *wire.ChallengeSpec) *ProofSample {
	if spec.Inference == wire.Inference_INFERENCE_OFF {
		return nil
	}
	return new(ProofSample(spec.ProofSample))
}

func rareClassesOf(spec *wire.ChallengeSpec) (names []string) {
	for _, class := range spec.RareClasses {
		names = append(names, spec.Targets[0].Classes[class])
	}
	return names
}

// ClassShares returns each class's share of the challenge's sample data, or nil if it has none with one class as its target.
func (f *File) ClassShares(spec *wire.ChallengeSpec) []float64 {
	classes := target.OnlyClasses(spec.Targets)
	if f.Sample == "" || classes == nil {
		return nil
	}
	set, err := LoadSample(f.Sample, spec)
	if err != nil || len(set.Labels) == 0 {
		return nil
	}
	shares := make([]float64, len(classes))
	for _, label := range set.Labels {
		shares[label] += 1 / float64(len(set.Labels))
	}
	return shares
}

// assumedPrevalence stands in where neither the organiser nor the sample says.
const assumedPrevalence = 0.1

// Prevalence returns the one that the file expects, or the share of the sample that is positive, or of the rarest class, or that had the event. With
// several targets it is the geometric mean, since noise weighs most on the rarest. A target is left out if it is a number, or if the sample lacks
// one of its classes. If that leaves none, and a target needs a prevalence, it is assumed.
func (f *File) Prevalence(spec *wire.ChallengeSpec) (_ float64, isAssumed bool) {
	if f.ExpectedPrevalence != 0 {
		return f.ExpectedPrevalence, false
	}
	labels := f.sampleLabels(spec)
	product, known := 1.0, 0.0
	for place, t := range spec.Targets {
		if target.TypeOf(t) == target.Numeric {
			continue
		}
		sizes := classSizes(spec, place, labels)
		size := slices.Min(sizes)
		if size == 0 {
			continue
		}
		if len(sizes) == 2 {
			size = sizes[1]
		}
		product, known = product*size/float64(len(labels)/len(spec.Targets)), known+1
	}
	if known == 0 {
		return min(assumedPrevalence, 1/float64(max(len(spec.Targets[0].Classes), 1))), HasPrevalence(spec)
	}
	return math.Pow(product, 1/known), false
}

// HasPrevalence reports whether any target has classes or an event.
func HasPrevalence(spec *wire.ChallengeSpec) bool {
	return slices.ContainsFunc(spec.Targets, func(t *wire.Target) bool { return len(t.Classes) > 0 || t.Event != "" })
}

// sampleLabels is nil if there is no labelled sample. A bad one is reported when it is hashed.
func (f *File) sampleLabels(spec *wire.ChallengeSpec) []int {
	if f.Sample == "" {
		return nil
	}
	set, err := LoadSample(f.Sample, spec)
	if err != nil {
		return nil
	}
	return set.Labels
}

// classSizes returns how many records have each class of one target. For a time, those are the censored, and those with the event.
func classSizes(spec *wire.ChallengeSpec, place int, labels []int) []float64 {
	sizes := make([]float64, max(len(spec.Targets[place].Classes), 2))
	for i := place; i < len(labels); i += len(spec.Targets) {
		sizes[labels[i]%len(sizes)]++ // the label of a time is odd if the event happened
	}
	return sizes
}
