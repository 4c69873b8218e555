package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// One team sends one forest of 101 MiB, to a challenge that allows 128. The hospital is measured with its sandboxes.
func TestTheLargestForestLeavesAHospitalWithinItsMemory(t *testing.T) {
	if bugtest.StillOpen(t, "R43") {
		return
	}
	k := wideTask()
	c := start(t, setup{tasks: []*task{k}, patience: 5 * time.Minute})
	each(c.Hospitals[1:], (*local.Node).Kill) // one is enough to show it
	peak := c.watchMemory(c.Hospitals[0])
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, wideForest(1), "")
	ok(t, err)
	c.await(func() error {
		if record, _ := c.presence(k, 0); record.Duties[0].Delivered == 0 && peak() < 1<<10 {
			return errors.New("it has delivered nothing")
		}
		return nil
	})
	t.Logf("the hospital reached %d MiB", peak())
	if peak() >= 1<<10 {
		t.Fail()
	}
}
