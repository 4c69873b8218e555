package form

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// At least sparePercent more scores are paid for than the teams may ask for. That is the fund, which covers
	// second scores, and outages of more than a tenth of the panel.
	sparePercent = 5

	maxScoresPerTeam = 100_000

	// MaxWithdrawals bounds the records that a hospital may leave out of a score. Scores from before and after show those
	// records' results together, as far as the budget allows, and many would stand for their hospital's.
	MaxWithdrawals = 100
)

// Sizing is how a panel's budget is dealt out among its scores.
type Sizing struct {
	// Share is what each score reserves.
	Share uint64
	// Hospitals is the smallest cohort for which that is enough.
	Hospitals int
	Width     privacy.Width
}

// SizeNoise returns the sizing of a submission's noise, on a test panel of so many hospitals.
func SizeNoise(spec *wire.ChallengeSpec, hospitals int) Sizing {
	if !takesWholeBudget(spec.Noise) {
		hospitals = hospitals * 9 / 10
	}
	return SizeNoiseFor(spec, ShareOfBudget(spec.Noise), hospitals)
}

// SizeFinalNoise is SizeNoise for a final. Its one cohort can lose more hospitals, since each must report on every finalist.
func SizeFinalNoise(spec *wire.ChallengeSpec, hospitals, finalists int) Sizing {
	if MayCentre(spec, finalists) {
		return SizeSealedNoise(spec, OwnBudget(spec.Noise)*centred.FirstPercent/100/uint64(finalists), hospitals)
	}
	if spec.SealedFinal {
		return SizeSealedNoise(spec, OwnBudget(spec.Noise)/uint64(finalists), hospitals)
	}
	return SizeNoiseFor(spec, OwnBudget(spec.Noise)/uint64(finalists), hospitals/2)
}

// SizeSealedNoise is SizeNoiseFor in a sealed final, which has no second try and so keeps little slack. Under 20 hospitals it is for them all.
// Among more, one is always away, and to let a twentieth go costs 3% more noise where a widening would cost all the work again.
func SizeSealedNoise(spec *wire.ChallengeSpec, share uint64, hospitals int) Sizing {
	return SizeNoiseFor(InPhase(spec, true), share, hospitals-hospitals/20)
}

// SizeNoiseFor returns the sizing of noise that costs a share of the budget, if so many hospitals add it.
func SizeNoiseFor(spec *wire.ChallengeSpec, share uint64, hospitals int) Sizing {
	share, hospitals = min(share, MostForOneScore(spec.Noise)), max(hospitals, int(spec.MinHospitals))
	widthFor := privacy.WidthFor
	if spec.Noise.Study {
		widthFor = privacy.StudyWidthFor
	}
	return Sizing{Share: share, Hospitals: hospitals, Width: widthFor(share, Layout(spec).CountsPerRecord(), hospitals)}
}

// PromisedScores returns how many submissions a challenge's budget is for. With no leaderboard, that is a finalist for each team.
func PromisedScores(noise *wire.Noise) uint64 {
	return uint64(noise.Teams) * uint64(max(noise.ScoresPerTeam, 1))
}

// ShareOfBudget returns what one of the scores that were promised may cost.
func ShareOfBudget(noise *wire.Noise) uint64 {
	if takesWholeBudget(noise) {
		return OwnBudget(noise)
	}
	fundInHundredths := max(PromisedScores(noise)*sparePercent, 100*uint64(noise.Teams)*uint64(noise.FundPerTeam))
	return min(OwnBudget(noise)*100/(100*PromisedScores(noise)+fundInHundredths), MostForOneScore(noise))
}

// MostForOneScore returns the most that any seal may cost.
func MostForOneScore(noise *wire.Noise) uint64 {
	if noise.Study {
		return OwnBudget(noise)
	}
	return OwnBudget(noise) / privacy.FewestScores
}

// CheckNoise is the part of [CheckSpec] after which a challenge's noise can be sized.
func CheckNoise(spec *wire.ChallengeSpec) error {
	switch noise := spec.Noise; {
	case noise == nil:
	case noise.Budget == 0 || noise.Budget > privacy.MaxCost:
		return fmt.Errorf("the noise's epsilon must be above 0 and at most %d", privacy.MaxEpsilon)
	case !(noise.Delta >= privacy.MinScoreDelta && noise.Delta <= privacy.MaxDelta):
		return fmt.Errorf("the noise's delta must be from %g to %g", privacy.MinScoreDelta, privacy.MaxDelta)
	case noise.Teams < 1 || noise.Teams > MaxTeams:
		return fmt.Errorf("the noise's teams must be from 1 to %d", MaxTeams)
	case spec.NoBoard && noise.ScoresPerTeam > 0:
		return errors.New("with no leaderboard, the noise's scores_per_team must be 0")
	case (noise.ScoresPerTeam < 1 && !spec.NoBoard) || noise.ScoresPerTeam > maxScoresPerTeam:
		return fmt.Errorf("the noise's scores_per_team must be from 1 to %d", maxScoresPerTeam)
	case noise.FundPerTeam > noise.ScoresPerTeam: // the bound of a sampled proof allows for as many second scores as first ones
		return errors.New("the noise's fund_per_team must be at most its scores_per_team")
	case noise.Study && !MayBeStudy(noise):
		return errNoStudy
	case noise.Withdrawals > MaxWithdrawals:
		return fmt.Errorf("the noise's withdrawals must be at most %d", MaxWithdrawals)
	case noise.LeftPerMille >= WholeBudget:
		return errors.New("a challenge must keep at least a thousandth of the privacy budget for itself")
	case ShareOfBudget(noise) == 0:
		return errors.New("the noise's epsilon is too small to share among so many scores; raise it, or lower teams or scores_per_team")
	}
	return nil
}

// SealCost returns what a tally with noise costs over a cohort of so many hospitals.
func SealCost(spec *wire.ChallengeSpec, t *wire.Tally, hospitals int) uint64 {
	if IsSpare(t) {
		return privacy.GaussianWidth(t.NoiseWidth).CostOfSums(len(t.Step.Finalists), RoundOf(spec, t).Steps, hospitals)
	}
	if t.Step != nil {
		return RoundOf(spec, t).Cost(t.NoiseWidth, hospitals)
	}
	return WidthOf(spec, t).Cost(Layout(spec).CountsPerRecord(), hospitals)
}

// WholeBudget is all of it, in thousandths.
const WholeBudget = 1000

// OwnBudget returns the part of its records' privacy budget that a challenge may spend.
func OwnBudget(noise *wire.Noise) uint64 {
	return noise.Budget * uint64(WholeBudget-noise.LeftPerMille) / WholeBudget
}
