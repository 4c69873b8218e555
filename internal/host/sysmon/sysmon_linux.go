// Package sysmon keeps Go's monitor thread from waking so often.
package sysmon

/*
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int slack, isSlack;

static void slacken(int signal) {
	prctl(PR_SET_TIMERSLACK, slack);
	isSlack = 1;
}

// Without privileges a thread can set only its own slack, so it is sent a signal that Go and the C library have no use for.
static void slackenTimersOf(int thread, int ns) {
	slack = ns;
	struct sigaction action = {.sa_handler = slacken, .sa_flags = SA_ONSTACK | SA_RESTART};
	sigfillset(&action.sa_mask);
	if (sigaction(SIGRTMAX, &action, 0) == 0 && syscall(SYS_tgkill, getpid(), thread, SIGRTMAX) == 0) {
		for (int looks = 0; looks < 1000 && !isSlack; looks++) {
			usleep(50);
		}
	}
}
*/
import "C"

import (
	"os"
	"runtime"
	"strconv"
)

// Calm lets that thread sleep for 2 ms at a time. After each message it would otherwise wake every 20 microseconds, which adds
// a fifteenth to a small node's CPU. If this fails, the process only uses that much more. It returns once that is done, so a process may then confine itself.
// In a process with one thread, which is a small hospital's, it sleeps for 10 ms, and so long can a sync hold up other work there.
//
// No other thread must get so much slack. One that is about to take a goroutine from another first sleeps for 3 microseconds. Package trouble keeps it from new threads, unless the process is confined.
func Calm() {
	slack := 2_000_000 // in ns
	if runtime.GOMAXPROCS(0) == 1 {
		slack = 10_000_000
	}
	if thread := sysmonThread(); thread != 0 {
		C.slackenTimersOf(C.int(thread), C.int(slack))
	}
}

// sysmonThread returns the first thread that the runtime started, or 0. The kernel lists them by age.
func sysmonThread() int {
	folder, err := os.Open("/proc/self/task")
	if err != nil {
		return 0
	}
	defer folder.Close()
	threads, _ := folder.Readdirnames(2)
	if len(threads) < 2 {
		return 0
	}
	thread, _ := strconv.Atoi(threads[1])
	return thread
}
