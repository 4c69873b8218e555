package form

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Inference is proved on one record in each stride. A challenge fixes the size of the sample, and the
// ledger turns that into strides when it begins a tally. So the sample keeps its size when latecomers
// add records, and a model too large for the whole sample is still proved on as many records as fit at each hospital.

const (
	// MinProofSample is the least sample that an organiser can choose. It would let about a fifth of the records through misreported.
	MinProofSample = 100
	// maxRarePerMille keeps the rare classes' half of the sample at least as dense as the other half.
	maxRarePerMille = 500
)

func checkSampling(spec *wire.ChallengeSpec) error {
	rare, classes := spec.RareClasses, len(target.OnlyClasses(spec.Targets))
	switch {
	case spec.ProofSample != 0 && spec.ProofSample < MinProofSample:
		return fmt.Errorf(`proof_sample must be at least %d, or "all"`, MinProofSample)
	case (len(rare) > 0) != (spec.RarePerMille > 0) || spec.RarePerMille > maxRarePerMille:
		return errors.New("rare_classes and rare_share go together, and the share is from 0.001 to 0.5")
	case len(rare) > 0 && classes == 0:
		return errors.New("rare_classes are for a challenge whose only target is a class")
	case len(rare) > 0 && len(rare) >= classes:
		return errors.New("some class must not be rare")
	}
	for i, class := range rare {
		if int(class) >= classes || (i > 0 && class <= rare[i-1]) {
			return errors.New("rare_classes must name classes of the challenge, each once and in their order")
		}
	}
	return nil
}

// IsSampled reports whether a proof of inference leaves some records out, and so needs a coin.
// That is false of an exact proof, and of nil, which stands for no proof.
func IsSampled(sampling *wire.Sampling) bool {
	return max(sampling.GetStride(), sampling.GetRareStride()) > 1
}

// ProvedRecords returns on about how many of so many records inference is proved.
func ProvedRecords(spec *wire.ChallengeSpec, sampling *wire.Sampling, records uint64) uint64 {
	if sampling == nil {
		return 0
	}
	front := divideUp(records*uint64(spec.RarePerMille), 1000) // the places kept for the rare classes
	return divideUp(front, uint64(sampling.RareStride)) + divideUp(records-front, uint64(sampling.Stride))
}

// SamplingFor returns the strides that take a sample of about this size from so many records.
func SamplingFor(spec *wire.ChallengeSpec, records, sample uint64) *wire.Sampling {
	strides := Schema(spec).Strides(records, sample)
	return &wire.Sampling{Stride: uint32(strides.Rest), RareStride: uint32(strides.Front)}
}

// Strides returns a tally's sampling as a proof of inference takes it.
func Strides(sampling *wire.Sampling) inference.Strides {
	return inference.Strides{Front: int(sampling.GetRareStride()), Rest: int(sampling.GetStride())}
}

func divideUp(a, b uint64) uint64 { return (a + b - 1) / max(b, 1) }

// SamplingOfSeat returns a tally's own strides, or longer ones if the proof on a set of so many records needs those
// to fit in a report. So a large hospital thins no other's sample, and no tally has to begin again for a latecomer.
func SamplingOfSeat(spec *wire.ChallengeSpec, t *wire.Tally, records uint64) *wire.Sampling {
	room := uint64(FormatOf(t).MostRecords)
	if room == 0 || ProvedRecords(spec, t.Sampling, records) <= room {
		return t.Sampling
	}
	return longer(t.Sampling, SamplingFor(spec, records, room))
}

// SamplingOfCohort returns the longest strides among some seats, or nil if all of them have the tally's own.
func SamplingOfCohort(spec *wire.ChallengeSpec, panel *wire.Panel, t *wire.Tally, seats []uint32) (longest *wire.Sampling) {
	for _, seat := range seats {
		if own := SamplingOfSeat(spec, t, panel.Seats[seat].Records); own != t.Sampling {
			longest = longer(longest, own)
		}
	}
	return longest
}

// SamplingOfScore returns the strides by which a sealed tally's bound goes, which are the longest in its cohort.
func SamplingOfScore(t *wire.Tally) *wire.Sampling { return cmp.Or(t.Seal.GetSampling(), t.Sampling) }

func longer(a, b *wire.Sampling) *wire.Sampling {
	return &wire.Sampling{Stride: max(a.GetStride(), b.GetStride()), RareStride: max(a.GetRareStride(), b.GetRareStride())}
}
