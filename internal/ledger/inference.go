package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	inference "github.com/tallyboard/tallyboard/internal/crypto/exact"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rules about proofs of inference. As with any blob, the rules check no such proof themselves.
// They fix which are due, and on which columns, by what a quorum has said.

const (
	// MaxProofCost is the most that an organiser can allow the proof of one record, in nanoseconds.
	MaxProofCost = 20_000_000
	// maxProvedRecords keeps any model's report within wire.MaxReportBytes, since a proof grows with the records.
	maxProvedRecords = 1 << 20
)

func checkInference(spec *wire.ChallengeSpec) error {
	switch {
	case spec.Inference == wire.Inference_INFERENCE_OFF:
		if len(spec.Scales) > 0 || spec.MaxProofCost > 0 || spec.ProofSample > 0 || len(spec.RareClasses) > 0 || spec.RarePerMille > 0 {
			return errors.New("scales, max_proof_cost, proof_sample and rare classes are for a challenge that proves inference")
		}
		return nil
	case spec.Inference != wire.Inference_INFERENCE_PROVABLE && spec.Inference != wire.Inference_INFERENCE_REQUIRED:
		return errors.New("this version does not know its setting for inference")
	case CanProve(spec) != nil:
		return fmt.Errorf(`%w; set inference = "off"`, CanProve(spec))
	case len(spec.Scales) != len(spec.Features):
		return errors.New("give a scale for each feature")
	case spec.MaxProofCost < 1 || spec.MaxProofCost > MaxProofCost:
		return fmt.Errorf("max_proof_cost must be from 1 to %d", MaxProofCost)
	}
	for i, s := range spec.Scales {
		if err := scale.Check(s); err != nil {
			return fmt.Errorf("the scale of %q: %w", spec.Features[i], err)
		}
	}
	return checkSampling(spec)
}

// CanProve says why inference cannot be proved on a challenge's records and reports, if it cannot.
func CanProve(spec *wire.ChallengeSpec) error {
	layout := Layout(spec)
	switch err := layout.Validate(); {
	case err != nil:
		return err
	case len(spec.Shape) > 1:
		return errors.New("inference is proved on tables, and not on images")
	case layout.Decrypted()+layout.Lanes > inference.MaxCiphertexts:
		return fmt.Errorf("a proof of inference covers at most %d ciphertexts", inference.MaxCiphertexts)
	}
	return inference.Schema{Features: make([]intmodel.Range, len(spec.Features)), RowClasses: make([]int, layout.Kinds())}.Validate()
}

// mostProvedRecords bounds one hospital's set on a panel with columns.
func mostProvedRecords(spec *wire.ChallengeSpec) uint64 {
	if spec.PerRecord {
		return uint64(inference.MaxCiphertexts - Layout(spec).Decrypted())
	}
	return maxProvedRecords
}

// allowsProof reports whether a challenge can have a tally with this proof due, or with nil none.
func allowsProof(spec *wire.ChallengeSpec, proof *wire.ProofDue) bool {
	if proof == nil {
		return spec.Inference != wire.Inference_INFERENCE_REQUIRED
	}
	return len(proof.IntegerModel) == wire.HashSize && proof.Cost >= 1 && proof.Cost <= spec.MaxProofCost && proof.MostRecords >= 1
}

// HasColumns reports whether the enrolments on a challenge's panel come with columns.
func HasColumns(panel string, spec *wire.ChallengeSpec) bool {
	return spec.Inference != wire.Inference_INFERENCE_OFF && panel != TrainingPanel(spec.Name)
}

// ColumnsID names the columns of a hospital's test set. It is the context of their proof.
// It leaves out the collective key, so they outlast a change of members.
func ColumnsID(consortium []byte, challenge string, e *wire.Enrolment) []byte {
	return wire.Digest("columns", consortium, []byte(challenge), e.Key, e.Commitment, binary.BigEndian.AppendUint64(nil, e.Records))
}

// HolderDigest returns what a member signs once it has checked and synced the columns that e names.
// Its word ends with a day, after which it can discard them if they have not been enrolled.
func HolderDigest(consortium []byte, challenge string, e *wire.Enrolment, lastDay uint32) []byte {
	return wire.Digest("holder", ColumnsID(consortium, challenge, e), e.Columns, binary.BigEndian.AppendUint64(nil, uint64(lastDay)))
}

// EnrolmentsWithColumns returns those on every panel.
func (v *View) EnrolmentsWithColumns() (found []*wire.Enrolment, err error) {
	defer catch(&err)
	for _, challenge := range directories.edit(v, only).Challenges {
		for _, name := range []string{TestPanel(challenge), FinalPanel(challenge)} {
			if !HasColumns(name, challenges.must(v, challenge).Spec) {
				continue
			}
			for _, seat := range panels.get(v, name).GetSeats() {
				found = append(found, enrolments.must(v, pairID(name, seat.Hospital)))
			}
		}
	}
	return found, nil
}

// checkHolders gives no seat to a hospital until a quorum holds its columns (rule 3).
func (s *step) checkHolders(enrol *wire.Enrol, spec *wire.ChallengeSpec, e, earlier *wire.Enrolment) error {
	switch {
	case !HasColumns(enrol.Panel, spec):
		if len(enrol.Columns) > 0 || len(enrol.Holders) > 0 {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment in %s has no columns", enrol.Panel)
		}
	case len(enrol.Columns) != wire.HashSize:
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "%s proves inference, so an enrolment names its columns by their hash", spec.Name)
	case earlier != nil && sameRecords(earlier, e):
	case enrol.LastDay < Day(s.at.TimeMs):
		return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "the endorsement of the columns has lapsed; check this machine's clock, and upload them again")
	default:
		if err := identity.CheckQuorum(s.roster, "endorsement of the columns", HolderDigest(s.at.Consortium, spec.Name, e, enrol.LastDay), enrol.Holders); err != nil {
			return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "%v; upload them again", err)
		}
	}
	return nil
}

// provingMs returns how long a hospital may take over a proof, beyond the stall time:
// twice what one core should need. It is 0 if none is due.
func provingMs(spec *wire.ChallengeSpec, t *wire.Tally, records uint64) uint32 {
	return uint32(min(2*uint64(t.Proof.GetCost())*ProvedRecords(spec, t.Sampling, records)/1e6, maxTimerMs))
}

// graceMs is what a hospital's stall time grows by (rule 5). A proof for one panel keeps it from all,
// but only while it is awaited: a tally that is held can be owed for good.
func graceMs(awaited []*wire.Duty) (longest uint32) {
	for _, duty := range awaited {
		longest = max(longest, duty.GraceMs)
	}
	return longest
}
