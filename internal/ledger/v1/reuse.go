package v1

import (
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A later challenge can use the records of a first one, with other targets or other columns. Its test sets are the first's
// test sets, and its final's are those of the first's final. Training sets are never shared.
//
// A sum in one challenge could be subtracted from a sum in another, so their panels share one history of cohorts
// (history.go). With noise they share one budget too, and each is given a fixed part of it when it is admitted. So none can
// spend what another has promised to its teams, and no order of seals can overdraw the whole.

const (
	wholeBudget = 1000 // in thousandths
)

// OwnBudget returns the part of its records' privacy budget that a challenge may spend.
func OwnBudget(noise *wire.Noise) uint64 {
	return noise.Budget * uint64(wholeBudget-noise.LeftPerMille) / wholeBudget
}
