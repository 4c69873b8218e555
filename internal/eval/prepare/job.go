package prepare

import (
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CheckJob refuses a training job whose model the challenge would not take, before the job spends the hospitals' budgets.
func CheckJob(plan *training.Plan, spec *wire.ChallengeSpec) error {
	if _, err := Convert(spec, export.Ordinary(plan, spec)); err != nil {
		return fmt.Errorf("this job's model could not be submitted; take a smaller one, or centres and scales that fit the features: %w", err)
	}
	return nil
}

// CheckScaling refuses a job that would hold some feature at its limit for most of a sample's records, and so learn nothing from it.
func CheckScaling(plan *training.Plan, sample *records.Set) error {
	for _, feature := range plan.Coding.Numbers {
		centre, scale := plan.Spec.Centres[feature], plan.Spec.Scales[feature]
		var held, within int
		for record := range sample.Len() {
			if distance := math.Abs(float64((sample.Row(record)[feature] - centre) / scale)); distance > training.MaxActivation {
				held++
			} else if !math.IsNaN(distance) {
				within++
			}
		}
		if held > within {
			return fmt.Errorf("in most of the challenge's sample, %q is over %d scales from its centre, where the model cannot tell values apart; "+
				"give it a centre and a scale that fit it in place of [%v, %v], or set scale_like", sample.Schema.Features[feature], training.MaxActivation, centre, scale)
		}
	}
	return nil
}
