package form

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An external model is one that each hospital runs by itself. Its challenge is one on a table whose only feature is the model's risk,
// and takes one submission: that risk as it is, in the bins of the terms. So nobody can recalibrate the model, or adapt it to a hospital.

// RiskScale is that of an external model's risks.
func RiskScale() *wire.Scale { return &wire.Scale{High: 1_000_000, Decimals: 6} }

// ExternalBins returns the bins of an external model, with a cut at each edge.
func ExternalBins(m *wire.ExternalModel) *wire.Bins {
	bins := &wire.Bins{Edges: m.Edges, Risks: m.Risks}
	for _, edge := range m.Edges {
		bins.Cuts = append(bins.Cuts, int64(scale.Clip(RiskScale(), edge)))
	}
	return bins
}

// DescribeExternal returns all that the terms say of which model to run, with the organiser's words in quotes.
func DescribeExternal(m *wire.ExternalModel) string {
	words := strconv.Quote(m.Name)
	if m.Version != "" {
		words += fmt.Sprintf(", version %q", m.Version)
	}
	if len(m.Sha256) > 0 {
		words += fmt.Sprintf(", with the SHA-256 %x", m.Sha256)
	}
	if len(m.ExtractionSha256) > 0 {
		words += fmt.Sprintf(", on records from the script with the SHA-256 %x", m.ExtractionSha256)
	}
	return words
}

func checkExternalModel(spec *wire.ChallengeSpec) error {
	m, isNoDigest := spec.ExternalModel, func(digest []byte) bool { return len(digest) != 0 && len(digest) != sha256.Size }
	switch {
	case m == nil:
		return nil
	case m.Name == "" || (m.Version == "" && len(m.Sha256) == 0):
		return errors.New("give the external model's name, and its version or its sha256")
	case slices.ContainsFunc([][]byte{m.Sha256, m.ExtractionSha256}, isNoDigest):
		return errors.New("the external model's sha256 and extraction_sha256 have 64 digits")
	case len(target.OnlyClasses(spec.Targets)) != 2 || len(spec.Features) != 1 || len(spec.Shape) > 0:
		return errors.New("an external model needs one label with two classes, and one feature: the column that holds its risk of the second class")
	case spec.Inference != wire.Inference_INFERENCE_REQUIRED || spec.ProofSample != 0 || !proto.Equal(spec.Scales[0], RiskScale()) || HasFinal(spec):
		return errors.New("an external model gives every record a risk from 0 to 1, and ranks nobody; leave out inference, proof_sample, scales, missing, categories and final")
	case len(m.Edges) == 0:
		return errors.New("an external model's risks are counted in bins, which need a sample: a file of the risks that it gives some 1,000 patients")
	}
	if _, err := binning.New(spec.Targets[0], ExternalBins(m)); err != nil {
		return fmt.Errorf("the external model's bins: %w", err)
	}
	return cmp.Or(CheckText("the external model's name", m.Name, 200), CheckText("the external model's version", m.Version, 100))
}
