package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rules can only refuse a request that has expired if clients say when it does.
func TestClientsSignRequestsThatExpire(t *testing.T) {
	began, k := time.Now().UnixMilli(), newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.submit(k.linear(0))
	seen := map[string]int{}
	check := func(kind string, expiresMs int64) {
		seen[kind]++
		if expiresMs < began || expiresMs > time.Now().UnixMilli()+ledger.RequestLifeMs+1000 {
			t.Errorf("an accepted %s expires at %v", kind, time.UnixMilli(expiresMs))
		}
	}
	c.eachBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, _, err := identity.Parse[wire.Entry](c.Trust.ID, data)
			ok(t, err)
			if entry.GetApprove() != nil || entry.GetInvite() != nil || entry.GetOpen() != nil {
				check("entry", entry.ExpiresMs)
			}
			for _, offer := range entry.GetVouch().GetOffers() {
				submission, err := wire.Decode[wire.Submission](offer.Submission.Payload)
				ok(t, err)
				check("submission", submission.ExpiresMs)
			}
		}
	})
	if len(seen) != 2 {
		t.Errorf("the blocks hold %v", seen)
	}

	// No member vouches for one that has expired by its own clock.
	request := c.request(c.Teams[0].Key, k.linear(1))
	submission, err := wire.Decode[wire.Submission](request.Submission.Payload)
	ok(t, err)
	submission.ExpiresMs = time.Now().UnixMilli() - 1000
	request.Submission = c.Teams[0].Key.Sign(c.Trust.ID, submission)
	if _, err := c.doors(nil)[0].Submit(c.ctx, request); err == nil {
		t.Error("a submission that had expired was saved")
	}
}
