package form

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The lengths and the sums of a centred round are each one tally, and a hospital makes one report on each. Package centred lays that out.
// Its proof of inference is always exact, and reads the bins to which the hospital committed in the finalists' own tallies.

// RoundOf returns the arithmetic of a step's tally.
func RoundOf(spec *wire.ChallengeSpec, t *wire.Tally) centred.Round {
	return centred.Round{
		Finalists: len(t.Step.Finalists), Steps: uint64(spec.Targets[0].GetLoss().GetSteps()),
		Weighed: t.Step.Kind != wire.Step_KIND_LENGTHS, Top: int(t.Step.Top),
	}
}

func (f *Form) expectedOfStep() (none tally.SentReport, _ error) {
	if kind := f.Tally.Step.Kind; kind != wire.Step_KIND_LENGTHS && kind != wire.Step_KIND_SUMS {
		return none, wire.Refuse(wire.Reason_REASON_MALFORMED, "this step of a centred round takes no reports")
	}
	if f.Tally.NoiseWidth < privacy.MinStudySigma || f.Tally.Proof == nil || IsSampled(f.Tally.Sampling) || f.Tally.Step.Top >= centred.Classes {
		return none, wire.Refuse(wire.Reason_REASON_MALFORMED, "a step of a centred round has noise, an exact proof, and a top class that exists")
	}
	statement, decrypted := RoundOf(f.Spec, f.Tally).Statement(f.Context(), f.Enrolment.Records, uint64(f.Spec.Noise.GetWithdrawals()), f.Tally.NoiseWidth)
	statement.Format = FormatOf(f.Tally).Rows
	return tally.SentReport{Statement: statement, Decrypted: len(decrypted), Noised: decrypted, Hospital: f.Enrolment.Key}, nil
}

// SignedOfStep is [centred.Round.Signed] for a published step whose cohort has so many records.
func SignedOfStep(spec *wire.ChallengeSpec, t *wire.Tally, records uint64) []int64 {
	return RoundOf(spec, t).Signed(t.Result.Counts, t.NoiseWidth, len(t.Seal.Cohort), records)
}

// Losses returns those of a step's finalists, which are what their own tallies summed.
func (f *Form) Losses() (losses centred.Losses, _ error) {
	rule := loss.Of(f.Spec.Targets[0])
	if len(rule) != 1 || len(f.Finalists) == 0 || len(f.Finalists) != len(f.Tally.Step.GetFinalists()) {
		return nil, errors.New("a step needs a loss, and its finalists")
	}
	for _, finalist := range f.Finalists {
		layout, err := LayoutOf(f.Spec, finalist)
		if err != nil {
			return nil, err
		}
		losses = append(losses, lists.Map(layout.Binning[0].Risks, func(risk float32) [2]int64 {
			return [2]int64{int64(rule[0].Integer(0, float64(risk))), int64(rule[0].Integer(1, float64(risk)))}
		}))
	}
	return losses, nil
}

// OfFinalist returns the same hospital's form on one of a step's finalists.
func (f *Form) OfFinalist(finalist *wire.Tally) *Form {
	own := *f
	own.Finalists = nil
	own.SetTally(finalist)
	return &own
}

// OutcomesOf returns the commitment to each record's bin, with which a checked report's proof of inference starts.
func OutcomesOf(f *Form, report *wire.Report) []byte {
	pages, err := Schema(f.Spec).Paginate(int(f.Enrolment.Records))
	if err != nil || len(report.Inference) < pages.CommitmentSize() {
		return nil
	}
	return report.Inference[:pages.CommitmentSize()]
}

// IsCarried reports whether the ledger has this commitment for the hospital, on the form's finalist.
func (f *Form) IsCarried(outcomes []byte) bool {
	place, hashes := slices.Index(f.Tally.GetSeal().GetCohort(), f.Enrolment.Seat), f.Tally.GetResult().GetCarried().GetOutcomes()
	return place >= 0 && place < len(hashes) && bytes.Equal(hashes[place], wire.Hash(outcomes))
}

const (
	// mostStepPlaces bounds one hospital's records times the finalists, and so its memory and the size of its proof.
	mostStepPlaces = 1 << 24
	// costOfPlace is about the nanoseconds that a step's proof takes for each of those.
	costOfPlace = 4000
)

// StepProof returns what is due on a step. Its cost includes running the finalists' models again, since a hospital keeps no bins.
func StepProof(finalists []*wire.Tally) *wire.ProofDue {
	cost := lists.SumOf(finalists, func(finalist *wire.Tally) uint64 { return costOfPlace + uint64(finalist.Proof.GetRunCost()) })
	return &wire.ProofDue{Cost: uint32(min(cost, math.MaxUint32)), MostRecords: mostStepPlaces / uint32(len(finalists)), Version: version.IntegerModels.Newest()}
}

// StepFits reports whether hospitals with these records can prove both steps on so many finalists, and members decrypt them, whatever the top class.
func StepFits(spec *wire.ChallengeSpec, finalists int, records []uint64) bool {
	if finalists < 2 || finalists > centred.MaxFinalists || slices.Max(records) > mostStepPlaces/uint64(finalists) {
		return false
	}
	layout, lengths := Layout(InPhase(spec, true)), centred.Round{Finalists: finalists, Steps: uint64(spec.Targets[0].GetLoss().GetSteps())}
	if cells := layout.Kinds(0) * layout.Tables[0].Columns * (1 + lengths.Halvings(centred.Classes-1)); cells > inference.MaxCells || cells*finalists > inference.MaxCounted {
		return false
	}
	fits := func(r centred.Round, percent uint64) bool {
		sigma := r.Sigma(OwnBudget(spec.Noise)*percent/100, len(records))
		inOne := max(r.MostDecrypted(0, 0, slices.Max(records)), privacy.GaussianWidth(sigma).Bound())
		return inOne <= tally.MaxBound && r.MostDecrypted(sigma, len(records), lists.Sum(records)) <= tally.MaxCount
	}
	widest := centred.Round{Finalists: finalists, Steps: lengths.Steps, Weighed: true, Top: centred.Classes - 1}
	return fits(lengths, centred.LengthsPercent) && fits(widest, centred.WeighedPercent)
}
