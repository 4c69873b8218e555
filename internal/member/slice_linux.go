package member

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is how long one of a member's threads runs while another waits. A vote passes through five threads,
// and with Linux's usual slice each waited for milliseconds behind those that check proofs.
const timeSlice = 300 * time.Microsecond

// shortenTimeSlices changes how finely the kernel deals the member's share of the cores out, and not that share.
// Later threads inherit it. Linux before 6.12 ignores it, and a refusal costs only time.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
