package v1

import (
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	maxSeats = 4096
)

// AnchorBytes returns what the enrolled counts of so many hospitals on a panel add to each receipt.
func AnchorBytes(panel string, spec *wire.ChallengeSpec, hospitals int) int {
	return hospitals * EnrolmentLayout(panel, spec).Anchors() * len(tally.Anchor{}.Ciphertext)
}
