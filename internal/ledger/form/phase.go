package form

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A challenge has two phases if it ends with a final. The final's few scores have less noise than
// the leaderboard's, and so can have more bins. A submission then brings bins for each.

// HasFinalBins reports whether a challenge's final has bins of its own.
func HasFinalBins(spec *wire.ChallengeSpec) bool {
	return slices.ContainsFunc(spec.Targets, func(t *wire.Target) bool { return t.FinalBins != 0 })
}

// InPhase returns a challenge's terms with the bins and the kind of noise of its leaderboard, or of its final. The caller must not change them.
// A sealed final has a study's noise, whatever the number of its finalists.
func InPhase(spec *wire.ChallengeSpec, final bool) *wire.ChallengeSpec {
	becomesStudy := spec.SealedFinal && spec.Noise != nil && !spec.Noise.Study
	if !final || !(becomesStudy || HasFinalBins(spec)) {
		return spec
	}
	spec = proto.CloneOf(spec)
	if becomesStudy {
		spec.Noise.Study = true
	}
	for _, t := range spec.Targets {
		t.Bins, t.FinalBins = cmp.Or(t.FinalBins, t.Bins), 0
	}
	return spec
}

// TermsOf is [InPhase] for the phase that a tally is in.
func TermsOf(spec *wire.ChallengeSpec, t *wire.Tally) *wire.ChallengeSpec {
	return InPhase(spec, IsInFinal(t))
}

// LayoutIn returns the layout of the reports on a submission that brings these bins, in one phase.
func LayoutIn(spec *wire.ChallengeSpec, bins *wire.Bins, final bool) (counts.Layout, error) {
	if final && bins.GetFinal() != nil {
		bins = bins.Final
	}
	return LayoutWith(InPhase(spec, final), bins)
}

// LayoutOf returns the layout of the reports on one submission's tally, with that submission's bins.
func LayoutOf(spec *wire.ChallengeSpec, t *wire.Tally) (counts.Layout, error) {
	submission, err := SubmissionOf(t)
	if err != nil {
		return counts.Layout{}, err
	}
	return LayoutIn(spec, submission.Bins, t.Entered != 0)
}

// ShapeOf is [LayoutOf] without the bins, for a tally that the ledger has saved. It says where a report's counts lie, and cannot make or prove them.
func ShapeOf(spec *wire.ChallengeSpec, t *wire.Tally) counts.Layout {
	if IsPair(t) {
		return PairLayout(spec)
	}
	return Layout(TermsOf(spec, t))
}

// LayoutOfRow is [LayoutOf] for a published score.
func LayoutOfRow(spec *wire.ChallengeSpec, row *wire.Row) (counts.Layout, error) {
	return LayoutIn(spec, row.Bins, row.Entered != 0)
}

// CheckBins refuses bins that a submission may not bring. Errors are for the team.
func CheckBins(spec *wire.ChallengeSpec, bins *wire.Bins) error {
	if _, err := LayoutWith(spec, bins); err != nil {
		return err
	}
	final := bins.GetFinal()
	switch {
	case bins.GetPair():
		return nil
	case bins.GetSecond() != nil || final.GetSecond() != nil:
		return errors.New("only a pair of models brings bins for a second")
	case final == nil && (!HasFinalBins(spec) || proto.Equal(bins, binning.Waived())):
		return nil
	case final == nil || !HasFinalBins(spec) || final.Final != nil || final.Pair:
		return errors.New("a submission brings bins for the final exactly if the final has another number of them")
	case (len(final.Cuts) == 0) != (len(bins.Cuts) == 0):
		return errors.New("an integer model needs cuts for the leaderboard and for the final")
	}
	if _, err := LayoutIn(spec, bins, true); err != nil {
		return fmt.Errorf("in the final, %w", err)
	}
	return nil
}

// checkFinalBins holds the final's reports to the limits that the leaderboard's have.
func checkFinalBins(spec *wire.ChallengeSpec) error {
	if !HasFinalBins(spec) {
		return nil
	}
	lacksBins := func(t *wire.Target) bool { return t.FinalBins != 0 && t.Bins == 0 }
	if !HasFinal(spec) || spec.NoBoard || spec.PerRecord || slices.ContainsFunc(spec.Targets, lacksBins) {
		return errors.New("final_bins is for a target with bins, in a challenge that has both a leaderboard and a final, and is not per_record")
	}
	final := InPhase(spec, true)
	for _, check := range []func(*wire.ChallengeSpec) error{checkTargets, checkColumns, checkGroupings, checkInference} {
		if err := check(final); err != nil {
			return fmt.Errorf("in the final, %w", err)
		}
	}
	return nil
}
