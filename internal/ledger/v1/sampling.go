package v1

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/target"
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
