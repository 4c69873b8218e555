// Package privacy is as much of ledger/privacy as version 1 of the rules uses, frozen with them.
package privacy

// The range of ε and δ. Within it, cutting off the noise's tails takes less than deltaForTails.
const (
	MaxEpsilon = 32
	MaxDelta   = 1e-2

	// MaxCost is above any budget in that range.
	MaxCost = MaxEpsilon * costUnit

	costUnit = 1_000_000_000
)
