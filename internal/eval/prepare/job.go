package prepare

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/export"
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
