package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestNoBlockFromALiarReachesTheDisk(t *testing.T) {
	n := newNetwork(t)
	for range 6 {
		n.advance(0)
	}
	source, restored := n.replicas[0], n.replicas[1]
	if err := setGaps(restored.DB, span{Last: markOf(source.Head())}); err != nil {
		t.Fatal(err)
	}
	honest := func(from, _ uint64) ([][]byte, error) { return source.Blocks(from, from+1) }

	// A liar may be honest for any number of pages first.
	for truths := 0; ; truths++ {
		pages := 0
		err := restored.Backfill(func(from, to uint64) ([][]byte, error) {
			pages++
			if pages > truths {
				return [][]byte{[]byte("junk")}, nil
			}
			return honest(from, to)
		})
		_ = restored.DB.Blocks(0, math.MaxUint64, func(height uint64, block []byte) bool {
			if string(block) == "junk" {
				t.Fatalf("after %d true pages, junk was stored as block %d", truths, height)
			}
			return true
		})
		if err == nil {
			break
		}
	}
	if !slices.EqualFunc(ledgertest.Must(restored.Blocks(1, 6)), ledgertest.Must(source.Blocks(1, 6)), slices.Equal) {
		t.Error("the blocks are not the ledger's")
	}
}

// A member that starts again inside its process opens the same folder at once.
func TestAClosedReplicaLetsGoOfItsDatabase(t *testing.T) {
	n := newNetwork(t)
	r := n.replicas[0]
	err := r.Read(func(*ledger.View) error {
		r.Close()
		n.deliverAll() // late signatures make a certificate
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if n.certified(0) >= 0 {
		t.Error("it took hold of a state after it was closed")
	}
}
