package replica

import (
	"context"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAWatcherWakesForItsOwnRecordsAndMissesNone(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	r := follower(t, c, "m0")
	// certify runs c's new blocks, of which only the last gets a certificate.
	certify := func() {
		for _, block := range c.Blocks[r.Head().Height:] {
			ledgertest.Must(r.Execute(block))
			ledgertest.Must(0, r.Commit())
		}
		for _, id := range c.Quorum()[1:] {
			r.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: c.At, Signature: checkpoint.Sign(c.Member(id), c.At)})
		}
	}
	certify()
	first, second := make(chan struct{}, 1), make(chan struct{}, 1)
	r.watchers.add([]string{"tally/1"}, first)
	r.watchers.add([]string{"tally/2"}, second)

	read := c.At.Height
	c.Save("ada", "sepsis", "first")
	c.Block()
	certify()
	if len(first) != 1 || len(second) != 0 {
		t.Errorf("the first tally woke its own watcher %d times, and the other %d", len(first), len(second))
	}
	c.Save("ada", "sepsis", "second")
	for range window {
		c.Block()
	}
	certify()
	if len(second) != 1 {
		t.Error("a change in a block that is forgotten woke nobody")
	}
	r.AwaitChange(context.Background(), read, []string{"tally/1"}) // it changed before the wait began
}
