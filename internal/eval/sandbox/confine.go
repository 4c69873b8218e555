package sandbox

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Confine gives up the rights of a process that is no child of a [Pool], as such a child does, and lets its writable memory grow by so many bytes.
// It must have its parent's socket as descriptor 3. It can then compute, draw random numbers, and use the descriptors that it is sent there.
func Confine(growthBytes uint64) error {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return err
	}
	var (
		other, dataPages uint64
		limit            unix.Rlimit
	)
	_, err = fmt.Sscan(string(text), &other, &other, &other, &other, &other, &dataPages)
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_DATA, &limit)); err != nil {
		return err
	}
	most := min(limit.Cur, dataPages*uint64(os.Getpagesize())+growthBytes)
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: most, Max: most}); err != nil {
		return fmt.Errorf("limiting memory: %w", err)
	}
	// Go asks for a descriptor's flags before its poller takes it.
	return lockDown(Probe(), rule{call: unix.SYS_GETRANDOM}, rule{call: unix.SYS_EPOLL_CTL}, rule{unix.SYS_FCNTL, []condition{{1, 1<<32 - 1, unix.F_GETFL}}})
}

// File returns the file that has the features, which cannot be written through it.
func (f *Features) File() *os.File { return f.file }
