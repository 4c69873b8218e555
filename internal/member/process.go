package member

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

// cores is how many a member uses for each kind of work. More would only spin, and join in each collection.
var cores = min(runtime.GOMAXPROCS(0), 8)

// FitProcess sets Go's runtime up for a process that is only a member. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess() {
	// The batch verifier's threads come on top, so that it is the kernel that shares the cores out: see yield.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(2 * cores)
	}
	// Nearly all that a member allocates is blobs passing through, so collect less often while there is room.
	if os.Getenv("GOGC") == "" && debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetGCPercent(150)
		debug.SetMemoryLimit(800 << 20)
	}
}

// yield gives the calling goroutine a thread of its own, which makes way for the others.
//
// Reports come in bursts that fill every core. Go has no priorities, so each step of a vote would wait
// its turn behind them; blocks would then be slower, and each would set off a larger burst.
func yield() {
	runtime.LockOSThread() // for good, so the thread ends with the goroutine
	const lower = 8
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		// The kernel gives 20 less the nice value. If this is refused, the member is only slower.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-priority+lower)
	}
}

// threadTime returns how long the calling thread has spent on a core.
func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // it fails only for an unknown clock
	return time.Duration(used.Nano())
}
