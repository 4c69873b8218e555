package cli

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is the signal that the starter of this process wants it to get when that starter dies, or 0.
// Linux keeps it for the first thread alone, and that is the thread on which Go initialises variables.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0) // it stays 0 if this is refused
	return signal
}()

// timerSlack is how late a node's timers may be. Whenever a Go program has work, its monitor thread asks to be woken every
// 20 microseconds, which took up to a tenth of a node's time. That thread starts before any of our code, so it must inherit this.
const timerSlack = 500 * time.Microsecond

// become replaces this process with the program at path, and returns only if that fails.
// The process keeps its id, so a service manager's signals reach the node itself.
func become(path string) error {
	// The new program inherits only the settings of the thread that starts it. Without the signal, a node
	// could outlive a supervisor that was killed, and keep its data folder locked.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if parentDeathSignal != 0 {
		if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0); err != nil {
			return fmt.Errorf("starting %s: %w", path, err)
		}
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // without it the node only uses more time
	return fmt.Errorf("starting %s: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}
