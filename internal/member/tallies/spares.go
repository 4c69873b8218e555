package tallies

import (
	"os"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var experiment = os.Getenv("TB_SPARE")

// spareYield is longer than the others take to vouch for a tally's reports and seal it.
const spareYield = 1500 * time.Millisecond

// yieldOn returns for how long a member's checks on a tally make way for later ones.
//
// A seal needs only a quorum's vouches, and spares the others their checks of inference. If all members worked in the same order,
// all would do every check even when none could keep up. So for each tally f of them are spares, in turn. A spare with a free core does not wait.
func yieldOn(tally uint64, roster *wire.Roster, self uint32) time.Duration {
	n := uint64(len(roster.Members))
	spares := uint64(identity.Faulty(len(roster.Members)))
	place := slices.IndexFunc(roster.Members, func(m *wire.Member) bool { return m.Id == self })
	if experiment == "" || place < 0 || (uint64(place)+tally*spares)%n >= spares {
		return 0
	}
	return spareYield
}
