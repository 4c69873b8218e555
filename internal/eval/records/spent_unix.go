//go:build unix

package records

import (
	"syscall"
	"time"
)

// timeSpent returns this process's processor time, which a busy machine does not stretch.
func timeSpent() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for an unknown argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
