package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

func TestAForkerThatIsStoppedAsItStartsDoesNotOutlastItsContext(t *testing.T) {
	if bugtest.StillOpen(t, "O7700") {
		return
	}
	pool := testPool(t, Options{}, Probe())
	// The thread that waits for the child cannot be preempted, so a collection would stop this test too.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	known := childrenNow()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var running sync.WaitGroup
		for range 2000 {
			if f, err := startForker(ctx, &running, pool.library, pool.support, []byte{0}); err == nil {
				f.discard()
			}
			running.Wait()
			if ctx.Err() != nil {
				return
			}
		}
	}()
	pid := stopBeforeExec(known, ended)
	if pid == 0 {
		t.Skip("no child was stopped between its fork and its exec")
	}
	defer must(os.FindProcess(pid)).Kill() // not by its number, which may be another process's once it has been reaped
	cancel()
	select {
	case <-ended:
	case <-time.After(forkTimeout + 5*time.Second):
		t.Error("starting the forker has outlasted its context and its timeout, so a node would not stop when told")
	}
}

func childrenNow() map[int]bool {
	pids := map[int]bool{}
	lists, _ := filepath.Glob("/proc/self/task/*/children")
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for word := range strings.FieldsSeq(string(text)) {
			pid, _ := strconv.Atoi(word)
			pids[pid] = true
		}
	}
	return pids
}

// stopBeforeExec stops each new child until one still has our command line, and returns that one, or 0 once ended is closed.
func stopBeforeExec(known map[int]bool, ended <-chan struct{}) int {
	ours, _ := os.ReadFile("/proc/self/cmdline")
	for {
		select {
		case <-ended:
			return 0
		default:
		}
		for pid := range childrenNow() {
			if known[pid] || unix.Kill(pid, unix.SIGSTOP) != nil {
				continue
			}
			known[pid] = true
			time.Sleep(5 * time.Millisecond)
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
			its, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			if bytes.Contains(status, []byte("(stopped)")) && bytes.Equal(its, ours) {
				return pid
			}
			unix.Kill(pid, unix.SIGCONT)
		}
	}
}
