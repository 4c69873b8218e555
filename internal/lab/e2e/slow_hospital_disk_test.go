package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/slowdisk"
)

// Among 15 hospitals, one that says that it is stuck is left out at once. Each model comes in a block of its own, and so needs a write of its own.
func TestAHospitalOnASlowDiskIsWaitedFor(t *testing.T) {
	const sync = 1500 * time.Millisecond
	k := newTask("sepsis", 15)
	c := start(t, setup{tasks: []*task{k}})
	n := c.Hospitals[3]
	c.scoreOver(15, c.submit(k.linear(0)))
	n.Stop()
	n.Disk = slowdisk.New(sync)
	c.restart(n)
	c.await(func() error {
		return atLeast(2, c.countInLogs("ready to report", []*local.Node{n}), "starts are complete")
	})
	var sent []submission
	for _, m := range k.linears(1, 8) {
		sent = append(sent, c.submit(m))
		time.Sleep(sync)
	}
	c.scoreOver(15, sent...)
	if said := c.countInLogs("a report is stuck", []*local.Node{n}); said > 0 {
		t.Errorf("it said %d times that it was stuck", said)
	}
}
