package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// C3701. A hospital sees how the first round's coin fell before it chooses the spare, by leaving. So that round must have no say there.
func TestTheFirstRoundDoesNotChangeTheSparesOrder(t *testing.T) {
	order := func(c *lt.Consortium) []uint64 {
		proved := lt.Must(receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(spare))))
		return lists.Map(proved.Ranking, func(p score.Pooled) uint64 { return p.Tally })
	}
	c := withSpare().Clone()
	fair := order(c)
	lt.Forge(c, "tally/"+state.NumberID(fair[0]), func(t *wire.Tally) { t.Result.Counts[lossPlace] += 5_000_000 })
	if pushed := order(c); !slices.Equal(pushed, fair) {
		t.Errorf("the order was %v, and with a worse first round for the first it is %v", fair, pushed)
	}
}
