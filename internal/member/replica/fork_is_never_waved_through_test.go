package replica

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promise 120. After a snapshot a member lacks the hashes of earlier blocks, until it has fetched those.
// If it answers then, the caller takes the new history for its own, and no member will refuse it afterwards.
func TestAMemberThatCannotCompareHistoriesDoesNotAnswer(t *testing.T) {
	if bugtest.StillOpen(t, "W9") {
		return
	}
	n := newNetwork(t)
	r := n.replicas[0]
	for range 3 {
		n.Block()
		ledgertest.Must(r.Execute(n.Blocks[len(n.Blocks)-1]))
		ledgertest.Must(0, r.Commit())
	}
	lost := link.Seen{Height: 1, History: wire.Hash([]byte("a block of the lost history"))}
	if wire.ReasonOf(r.CheckSeen(t.Context(), lost)) != wire.Reason_REASON_FORK {
		t.Fatal("a member that has every block misses the fork")
	}
	ledgertest.Must(0, r.DB.PutAllUnsynced(statedb.Values{historyKey(1): nil}))
	if r.CheckSeen(t.Context(), lost) == nil {
		t.Error("an honest member that lacks its early blocks lets a caller from another history pass")
	}
}
