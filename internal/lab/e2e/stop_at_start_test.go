package e2e

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// A node's process replaces its program just after it starts, and must not lose a SIGTERM that came before that.
func TestANodeEndsOnASIGTERMJustAfterItStarts(t *testing.T) {
	c := layOut(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	binary, err := plainBinary()
	ok(t, err)
	for try := range 300 {
		node := exec.Command(binary, "member", "run", "--config", c.Members[0].Config())
		ok(t, node.Start())
		time.Sleep(time.Duration(try%100) * 200 * time.Microsecond)
		ok(t, node.Process.Signal(syscall.SIGTERM))
		giveUp := time.AfterFunc(goesOnWithin, func() { _ = node.Process.Kill() })
		_ = node.Wait() // the signal itself may end it
		if !giveUp.Stop() {
			t.Fatalf("in try %d, the node ran on after SIGTERM", try)
		}
	}
}
