// Package privacy is as much of ledger/privacy as version 1 of the rules uses, frozen with them.
package privacy

import (
	"fmt"
)

// The range of ε and δ. Within it, cutting off the noise's tails takes less than deltaForTails.
const (
	MaxEpsilon = 32
	MinDelta   = 1e-12
	MaxDelta   = 1e-2

	// MaxCost is above any budget in that range.
	MaxCost = MaxEpsilon * costUnit

	costUnit = 1_000_000_000
)

// CheckDelta refuses a δ that is out of range.
func CheckDelta(delta float64) error {
	if !(delta >= MinDelta && delta <= MaxDelta) {
		return fmt.Errorf("delta must be from %g to %g, and should be well below one over the number of records", MinDelta, MaxDelta)
	}
	return nil
}
