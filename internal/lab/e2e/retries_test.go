package e2e

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A client sends its submission again and again through an outage. If each try left an entry waiting,
// the ledger would come back to far more work than it had missed.
func TestRetriesThroughAnOutageLeaveNoBacklog(t *testing.T) {
	const tries = 12
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	m := k.linear(1)
	request, doors := c.request(c.Teams[0].Key, m), c.doors(nil)
	each(c.Members[2:], (*local.Node).Pause)
	for try := range tries {
		ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
		doors[try%2].Submit(ctx, request) // it cannot be saved now
		cancel()
	}
	each(c.Members[2:], (*local.Node).Resume)
	c.await(func() error { _, err := doors[0].Submit(c.ctx, request); return err })
	c.scoreOver(5, c.submit(m))

	vouches := map[string]int{}
	c.eachWholeBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, author, _ := identity.Parse[wire.Entry](c.Trust.ID, data)
			vouches[string(author)] += len(entry.GetVouch().GetOffers())
		}
	})
	for _, card := range c.Trust.Genesis.Members[:2] {
		if n := vouches[string(card.Key)]; n >= tries/2 {
			t.Errorf("%s vouched %d times for one submission", card.Name, n)
		}
	}
}

// If a member signed entries at its usual pace however slow the ledger was, they would come to fill
// every block, which would keep the ledger slow.
func TestVouchesGatherIntoFewEntriesWhileTheLedgerIsStopped(t *testing.T) {
	const submissions = 57
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Kill)
	each(c.Members[2:], (*local.Node).Pause)
	var requests []*wire.SubmitRequest
	d := c.doors(nil)[0]
	for i, m := range k.linears(1, submissions) {
		requests = append(requests, c.request(c.Teams[i%len(c.Teams)].Key, m))
		ctx, cancel := context.WithTimeout(c.ctx, 80*time.Millisecond)
		d.Submit(ctx, requests[i]) // it cannot be saved now
		cancel()
	}
	resumed := time.Now().UnixMilli()
	each(c.Members[2:], (*local.Node).Resume)
	for _, request := range requests {
		c.await(func() error { _, err := d.Submit(c.ctx, request); return err })
	}

	// An entry's clock says when it was signed, and only those from the outage are bounded.
	entries := 0
	c.eachWholeBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, author, _ := identity.Parse[wire.Entry](c.Trust.ID, data)
			if vouch := entry.GetVouch(); len(vouch.GetOffers()) > 0 && vouch.ClockMs < resumed && bytes.Equal(author, c.Trust.Genesis.Members[0].Key) {
				entries++
			}
		}
	})
	if entries > 32 {
		t.Errorf("one member signed %d entries for %d submissions, with the ledger stopped", entries, submissions)
	}
}
