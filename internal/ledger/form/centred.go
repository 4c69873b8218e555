package form

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// With a centred round, the finalists' own tallies are only the first round of a sealed final, and take a quarter of its budget.

const (
	// FewestCentred is how many proved finalists it takes. Fewer have little noise as it is, and two of them could choose every patient's weight.
	FewestCentred = 5
	// MaxCentredWithdrawals bounds the withdrawals of terms with a centred round. They are adjustments, so that no proof need begin again for one, and a hospital
	// can take them off any finalist. Each is about 0.7 deviations of that round's noise, so with ten it could choose the winner.
	MaxCentredWithdrawals = 2
	// What a finalist carries of all its hospitals must fit in an entry, and what all finalists do in a step's receipt.
	mostCarriers, mostCarried = 1 << 10, 1 << 16
)

func checkCentred(spec *wire.ChallengeSpec) error {
	switch {
	case !spec.CentredRound:
	case !spec.SealedFinal || spec.Noise == nil || spec.Inference == wire.Inference_INFERENCE_OFF:
		return errors.New("centred_round needs a sealed final, noise, and proofs of inference")
	case len(spec.Targets) != 1 || len(spec.Targets[0].Classes) != 2 || spec.Targets[0].Loss.GetRule() != wire.Loss_RULE_BRIER || spec.RankBy != "brier":
		return errors.New("centred_round is for one label of two classes, ranked by its summed Brier score")
	case spec.Noise.Withdrawals > MaxCentredWithdrawals:
		return fmt.Errorf("centred_round allows at most %d withdrawals, or one hospital could choose the winner; lower the noise's withdrawals, or leave centred_round out", MaxCentredWithdrawals)
	}
	return nil
}

// IsInFinal reports whether a tally is a finalist's, or a step of a centred round.
func IsInFinal(t *wire.Tally) bool { return t.Entered != 0 || t.Step != nil }

// CanBeCentred reports whether a finalist, or the submission that is sent as one, is proved and has a Brier score. With waived bins it has none.
func CanBeCentred(spec *wire.ChallengeSpec, t *wire.Tally) bool {
	submission, _ := SubmissionOf(t) // one that does not parse has no bins
	layout, err := LayoutIn(spec, submission.GetBins(), true)
	return t.Proof != nil && err == nil && !layout.Binning[0].Unfitted
}

// WillCentre reports whether a final gets its centred round, if so many of its finalists can be centred and its hospitals have these records.
// Any other is ranked by the first round alone, so those must be the fewer. Otherwise the finalists take the whole budget.
func WillCentre(spec *wire.ChallengeSpec, finalists, proved int, records []uint64) bool {
	return MayCentre(spec, proved) && 2*proved > finalists &&
		len(records) > 0 && len(records) <= mostCarriers && finalists*len(records) <= mostCarried && StepFits(spec, proved, records)
}

// MayCentre is all that the terms show of [WillCentre].
func MayCentre(spec *wire.ChallengeSpec, finalists int) bool {
	return spec.CentredRound && finalists >= FewestCentred
}

// lossOf returns where the summed loss of all the records lies among a finalist's noised counts, and the σ of each hospital's noise on it.
func lossOf(spec *wire.ChallengeSpec, finalist *wire.Tally) (place int, sigma uint32) {
	layout := ShapeOf(spec, finalist)
	return layout.Noised() - len(layout.Sums()), layout.SumWidths(WidthOf(spec, finalist))[0].Stated()
}

// Kept returns those of some published finalists that go into the centred round: all but the ones whose loss lies above the median
// by more than 6 times what the lower quartile lies below, and by more than 4 deviations of the noise and all that one hospital could add.
// A model that is wild on many patients, so as to lower their weights, has such a loss. The finalists have one cohort and one width, and so the same offsets.
func Kept(spec *wire.ChallengeSpec, finalists []*wire.Tally) []*wire.Tally {
	place, sigma := lossOf(spec, finalists[0])
	loss := func(t *wire.Tally) int64 { return int64(t.Result.Counts[place]) }
	// All of these are four times as large, which makes the quartiles whole.
	losses := slices.Sorted(slices.Values(lists.Map(finalists, loss)))
	quartile := func(n int) int64 {
		below, part := (len(losses)-1)*n/4, int64((len(losses)-1)*n%4)
		return (4-part)*losses[below] + part*losses[min(below+1, len(losses)-1)]
	}
	noise := int64(privacy.Root(1, 16*16, uint64(len(finalists[0].Seal.Cohort)), uint64(sigma), uint64(sigma)))
	cheat := privacy.Tail*int64(sigma) + int64(spec.Noise.Withdrawals)*int64(spec.Targets[0].Loss.Steps)
	limit := quartile(2) + max(noise+4*cheat, 6*(quartile(2)-quartile(1)))
	return slices.DeleteFunc(slices.Clone(finalists), func(t *wire.Tally) bool { return 4*loss(t) > limit })
}
