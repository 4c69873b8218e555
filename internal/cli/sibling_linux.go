package cli

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is the signal that the starter of this process wants it to get when that starter dies, or 0.
// Linux keeps it for the first thread alone, and that is the thread on which Go initialises variables.
var parentDeathSignal = func() (number int32) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&number)), 0) // it stays 0 if this is refused
	return number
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
	stopHandling(syscall.SIGINT, syscall.SIGTERM)
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // without it the node only uses more time
	return fmt.Errorf("starting %s: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}

// handlerPatience bounds the wait for other threads, in case one never sleeps.
const handlerPatience = 10 * time.Second

// stopHandling has Linux itself end the process on these signals, and waits until no thread can be handling an earlier one.
// Go handles even a signal that nobody catches, on any thread. Replacing the program would end that thread, and lose the signal.
func stopHandling(signals ...syscall.Signal) {
	for _, s := range signals {
		if !signal.Ignored(s) {
			var byDefault [4]uint64 // the kernel's struct sigaction, whose set of signals takes 8 bytes
			_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(s), uintptr(unsafe.Pointer(&byDefault)), 0, 8, 0, 0)
		}
	}
	// A thread that handles one of them does not sleep again before it has ended the process.
	threads, _ := os.ReadDir("/proc/self/task")  // without /proc there is no way to tell
	own, err := os.Readlink("/proc/thread-self") // /proc may be another namespace's, with other numbers than Gettid's
	if err != nil {
		return
	}
	giveUp := time.Now().Add(handlerPatience)
	for _, thread := range threads {
		for thread.Name() != filepath.Base(own) && isAwake(thread.Name()) && time.Now().Before(giveUp) {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil) // time.Sleep would wake the other threads
		}
	}
}

func isAwake(thread string) bool {
	status, err := os.ReadFile("/proc/self/task/" + thread + "/status")
	return err == nil && !bytes.Contains(status, []byte("\nState:\tS"))
}
