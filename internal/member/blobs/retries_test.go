package blobs

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// A member is cut off during a scrub, while some tallies wait for hospitals. Then its peers are back.
func TestPendingTalliesKeepNoOtherBlobFromBeingFetchedAgain(t *testing.T) {
	if bugtest.StillOpen(t, "L14") {
		return
	}
	c := scored(t, 1)
	for i := range stepTallies {
		team := fmt.Sprint("team", i/ledger.DailyQuota)
		if i%ledger.DailyQuota == 0 {
			c.Accept(c.Invite("sepsis", team))
		}
		c.Save(team, "sepsis", fmt.Sprint("pending ", i))
	}
	k, published := c.keepers[0], c.Tally(1)
	k.catchUp()
	for _, peer := range c.keepers[1:] {
		lt.Must(0, os.Rename(peer.packOf(published), peer.packOf(published)+".away"))
	}
	r := k.newRepairer(func(tally uint64) bool { return tally > 1 })
	for first := true; first || r.Unscrubbed > 0; first = false {
		lt.Must(0, r.step(t.Context()))
	}

	for _, peer := range c.keepers[1:] {
		lt.Must(0, os.Rename(peer.packOf(published)+".away", peer.packOf(published)))
		for i := range stepTallies {
			lt.Must(0, peer.PutModel(fmt.Append(nil, "pending ", i)))
		}
	}
	for began := time.Now(); time.Since(began) < 2*retryAfter && !k.holdsTally(1); time.Sleep(repairEvery) {
		lt.Must(0, r.step(t.Context()))
	}
	if !k.holdsTally(1) {
		t.Errorf("every peer has had the published tally for %v, and it was not asked for again; %d failures wait", 2*retryAfter, r.backlog.failures())
	}
}
