package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/landlock-lsm/go-landlock/landlock"
	"golang.org/x/sys/unix"
)

// lockDown gives up the process's rights. The limit on memory depends on the
// model, so the parent sets that one later.
func lockDown(support Support, also ...rule) error {
	// When memory runs out, the kernel should kill a child before the hospital.
	// Some containers forbid asking, and nothing else depends on it.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)

	if err := closeInherited(); err != nil {
		return fmt.Errorf("closing inherited descriptors: %w", err)
	}
	// A core dump would hold the records, and one that is piped ignores RLIMIT_CORE.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return fmt.Errorf("forbidding core dumps: %w", err)
	}
	for _, resource := range []int{unix.RLIMIT_CORE, unix.RLIMIT_FSIZE, unix.RLIMIT_MEMLOCK} {
		if err := unix.Setrlimit(resource, &unix.Rlimit{}); err != nil {
			return fmt.Errorf("setting resource limits: %w", err)
		}
	}
	// Go creates its poller on the first timer, with calls that the filter refuses.
	time.Sleep(time.Nanosecond)

	if support.Landlock > 0 {
		if err := landlock.V11.BestEffort().Restrict(); err != nil {
			return fmt.Errorf("entering Landlock: %w", err)
		}
	}
	if support.Seccomp {
		if err := installFilter(compile(append(allowlist(), also...))); err != nil {
			return fmt.Errorf("installing the seccomp filter: %w", err)
		}
	}
	return nil
}

// closeInherited closes whatever the parent's own parent, or a C library, left
// open across exec. The descriptors that Go has opened here are close-on-exec.
func closeInherited() error {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		fd, err := strconv.Atoi(entry.Name())
		if err != nil {
			return err
		}
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		if err == nil && fd > parentFD && flags&unix.FD_CLOEXEC == 0 {
			unix.Close(fd)
		}
	}
	return nil
}
