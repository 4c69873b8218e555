package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Restore returns the last height after which the ledger may have lost blocks, and the challenges that it then had. That is the base of
// the last recovery, whose plan may be nil, or else what members recorded under version 1 of the rules. No later rule writes that record.
// It returns nil if there is neither.
func (v *View) Restore(plan *wire.RecoveryPlan) (_ *wire.Restore, err error) {
	defer state.Catch(&err)
	recorded, names := state.Restores.Get(v, state.Only).GetLast(), state.Directories.Get(v, state.Only).GetChallenges()
	if plan == nil && recorded.GetHeight() == 0 {
		return nil, nil
	}
	count := min(int(max(recorded.GetChallenges(), plan.GetChallenges())), len(names))
	return &wire.Restore{Height: max(recorded.GetHeight(), plan.GetBase().GetHeight()), Challenges: slices.Clone(names[:count])}, nil
}
