// Package cputime reads how long a thread has spent on a core. Unlike the wall clock, that leaves out other programs' turns.
package cputime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Thread returns the CPU time of the calling thread, to which its goroutine must stay locked.
func Thread() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // it fails only for an unknown clock
	return time.Duration(used.Nano())
}

// Process returns the CPU time of all of a child's threads, or 0 once it has gone. It works only on Linux.
func Process(pid int) time.Duration {
	const scheduled = 2 // the kernel's CPUCLOCK_SCHED; this is the id that clock_getcpuclockid gives
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &used)
	return time.Duration(used.Nano())
}
