package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// A node's process replaces its program just after it starts, and a SIGSTOP that comes at that moment is lost.
func TestANodeCanBePausedJustAfterItStarts(t *testing.T) {
	if bugtest.StillOpen(t, "C4") {
		return
	}
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	n := c.Members[0]
	for try := range 2000 {
		c.restart(n)
		time.Sleep(time.Duration(try%100) * 200 * time.Microsecond)
		paused := make(chan struct{})
		go func() { n.Pause(); close(paused) }()
		select {
		case <-paused:
			n.Kill()
		case <-time.After(10 * time.Second):
			n.Kill()
			t.Fatalf("in try %d, Pause has waited 10 s for a process that is still running", try)
		}
	}
}
