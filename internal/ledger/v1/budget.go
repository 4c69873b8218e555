package v1

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In a challenge with noise, all the scores on a panel share one privacy budget, and a final has one of its own.
// Where challenges have the same records, "the budget" below is one challenge's part of it (reuse.go).
//
// Saving a submission reserves an equal share of the budget, and sizes the noise so that the share pays for
// a cohort of most of the panel. The seal charges what its real cohort costs, and frees the reservation.
// A smaller cohort has less noise in its sum and so costs more. Budget that is promised to nobody pays the difference.
// If that is too little, the tally's noise is widened and its hospitals report again (widen.go). So no score
// waits for the budget, and none takes from another.

const (
	// sparePercent more scores are paid for than the teams may ask for. That covers
	// scoring again over a wider cohort, and outages of more than a tenth of the panel.
	sparePercent = 5

	maxScoresPerTeam = 100_000
)

// PromisedScores returns how many submissions a challenge's budget is for.
func PromisedScores(noise *wire.Noise) uint64 {
	return uint64(noise.Teams) * uint64(noise.ScoresPerTeam)
}

func shareOfBudget(noise *wire.Noise) uint64 {
	return min(OwnBudget(noise)*100/(PromisedScores(noise)*(100+sparePercent)), mostForOneScore(noise))
}

func mostForOneScore(noise *wire.Noise) uint64 { return OwnBudget(noise) / privacy.FewestScores }

func checkNoise(spec *wire.ChallengeSpec) error {
	switch noise := spec.Noise; {
	case noise == nil:
	case noise.Budget == 0 || noise.Budget > privacy.MaxCost:
		return fmt.Errorf("the noise's epsilon must be above 0 and at most %d", privacy.MaxEpsilon)
	case !(noise.Delta >= privacy.MinScoreDelta && noise.Delta <= privacy.MaxDelta):
		return fmt.Errorf("the noise's delta must be from %g to %g", privacy.MinScoreDelta, privacy.MaxDelta)
	case noise.Teams < 1 || noise.Teams > maxTeams:
		return fmt.Errorf("the noise's teams must be from 1 to %d", maxTeams)
	case noise.ScoresPerTeam < 1 || noise.ScoresPerTeam > maxScoresPerTeam:
		return fmt.Errorf("the noise's scores_per_team must be from 1 to %d", maxScoresPerTeam)
	case noise.LeftPerMille >= wholeBudget:
		return errors.New("a challenge must keep at least a thousandth of the privacy budget for itself")
	case shareOfBudget(noise) == 0:
		return errors.New("the noise's epsilon is too small to share among so many scores; raise it, or lower teams or scores_per_team")
	}
	return nil
}
