package sandbox

import (
	"context"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The ledger calls a hospital stalled after a minute, so a forker that has fallen silent must not take that long to replace.
func TestASilentForkerDoesNotStallTheHospital(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	pid, err := unix.Getpgid(nextChild(pool).os.Pid) // the forker leads the children's process group
	if err != nil {
		t.Fatal(err)
	}
	forker := must(os.FindProcess(pid)) // the pool will reap it, and its number may then be another process's
	defer forker.Kill()
	must(0, forker.Signal(unix.SIGSTOP))

	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 3 { // more than the children that are waiting
			_ = pool.Check(context.Background()) // a run may fail, since the hospital tries it again
		}
	}()
	select {
	case <-done:
	case <-time.After(30 * time.Second):
		t.Error("every run has waited for half of the stall time")
	}
}
