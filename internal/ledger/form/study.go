package form

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A study is a challenge of fewer than privacy.FewestScores scores, whose noise is Gaussian. No limit holds one of its scores
// to a part of the budget. The account, the seal and the widening are those of any challenge.

// WidthOf returns the noise of a score's tally.
func WidthOf(spec *wire.ChallengeSpec, t *wire.Tally) privacy.Width {
	if t.Step != nil {
		return privacy.GaussianWidth(t.NoiseWidth)
	}
	return counts.Layout{Study: TermsOf(spec, t).Noise.GetStudy()}.Width(t.NoiseWidth)
}

// MayBeStudy reports whether a budget is for few enough scores.
func MayBeStudy(noise *wire.Noise) bool { return PromisedScores(noise) < privacy.FewestScores }

// takesWholeBudget reports whether a study has one score. Nothing spare could pay for a second, so none is kept.
// Its noise is sized for the whole panel, and is widened if a hospital is absent.
func takesWholeBudget(noise *wire.Noise) bool { return noise.Study && PromisedScores(noise) == 1 }

func leastWidth(spec *wire.ChallengeSpec) uint32 {
	if spec.Noise.GetStudy() {
		return privacy.MinStudySigma
	}
	return privacy.MinWidth.Stated()
}

// A hospital that cheats can push a count four times as far under Gaussian noise, which is why that is only for few scores.
var errNoStudy = fmt.Errorf("a study has fewer than %d scores in all", privacy.FewestScores)
