package sysmon

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A later Go might start its threads in another order. Time slots would then end late on one of them.
func TestOnlyAThreadThatRunsNoGoroutineIsCalmed(t *testing.T) {
	Calm()
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	var placed, done sync.WaitGroup
	placed.Add(len(threads))
	for range threads { // enough to take every thread that runs any
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if unix.Gettid() == sysmonThread() {
				t.Error("a goroutine runs on the thread that was taken for the monitor")
			}
			placed.Done()
			placed.Wait()
		})
	}
	done.Wait()
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		slack, err := os.ReadFile(fmt.Sprintf("/proc/%d/timerslack_ns", sysmonThread()))
		switch {
		case os.IsPermission(err), strings.TrimSpace(string(slack)) == map[bool]string{false: "2000000", true: "10000000"}[runtime.GOMAXPROCS(0) == 1]:
			return
		case time.Since(began) > time.Minute:
			t.Fatalf("its slack is %q: %v", slack, err)
		}
	}
}
