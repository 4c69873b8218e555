package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// Three teams spend their quotas on costly models while the hospitals are stopped. Each hospital has one core.
func TestAQueueFromAnOutageIsScoredWithinAMinuteOfItsEnd(t *testing.T) {
	if bugtest.StillOpen(t, "F494") {
		return
	}
	k := traitTask(100_000)
	c := startOnOneCoreEach(t, k)
	each(c.Hospitals, (*local.Node).Stop)
	var queue []submission
	for i := range 3 * ledger.DailyQuota {
		queue = append(queue, c.submitAs(i%3, &model{task: k, file: modeltest.Trait(victims).Gated("Pow", 512+i, 60)}))
	}
	c.restart(c.Hospitals...)
	minute, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for _, s := range queue {
		_, _ = c.Client.WaitPublished(minute, s.id, nil) // each is asked about below
	}
	pending := 0
	for _, s := range queue {
		status, err := c.Client.Status(c.ctx, s.id)
		ok(t, err)
		if status.Stage != ledger.Published {
			pending++
		}
	}
	if pending > 0 {
		t.Errorf("%d of %d scores were pending a minute after the last fault", pending, len(queue))
	}
}
