package consensus

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Bad memory, say, has given this member another state than the one on which the others built the next block.
func TestAMemberWhoseStateIsNotTheLedgersStopsAndNamesTheCure(t *testing.T) {
	v := newVoters(t)
	v.state.AppHash = wire.Hash([]byte("the ledger's"))
	own := v.state.Copy()
	own.AppHash = wire.Hash([]byte("its own"))
	for votes, stops := range map[int]bool{2: false, 3: true} {
		var failure error
		n := &Node{db: newDisk(t), app: &app{stop: func(err error) { failure = err }}, adopting: make(chan struct{}, 1)}
		v.ok(statesIn(n.db).Save(own))
		if n.Adopt(t.Context(), []*wire.Decision{v.decide("entry", inOnePart, votes)}) == nil {
			t.Fatal("the block was adopted")
		}
		if (failure != nil) != stops || (stops && !strings.Contains(failure.Error(), "delete the folder")) {
			t.Errorf("with %d votes of 4 for that block, the member is stopped by: %v", votes, failure)
		}
	}
}
