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

	_ "github.com/tallyboard/tallyboard/internal/host/trouble" // as every node does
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

// The monitor starts a thread whenever all the others are in system calls. A new thread gets the slack of the one that started it.
func TestNoThreadInheritsTheMonitorsSlack(t *testing.T) {
	Calm()
	var sleeping sync.WaitGroup
	for range 8*runtime.GOMAXPROCS(0) + 32 {
		sleeping.Go(func() {
			runtime.LockOSThread()
			slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			runtime.UnlockOSThread()
			if slack >= 2_000_000 {
				t.Errorf("a goroutine's thread has a slack of %d ns", slack)
			}
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 500e6}, nil)
		})
	}
	sleeping.Wait()
}
