package v1

import (
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A final scores one submission of each team on test sets of its own. Its tallies are made at the close,
// so nothing of it can be reported, sealed or decrypted before. jointseal.go gives them all one cohort.

// HasFinal reports whether a challenge ends with a final.
func HasFinal(spec *wire.ChallengeSpec) bool { return spec.FinalPatienceMs != 0 }
