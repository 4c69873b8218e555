package sandbox

import (
	"errors"
	"fmt"

	landlocksys "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// ErrUnsupported means that the system offers no sandbox. The operator must
// move to one that does, or choose [Options.AllowUnconfined].
var ErrUnsupported = errors.New("this system offers no sandbox for models: it needs Linux on x86-64 or arm64, with seccomp filters allowed")

// Support says which means of confinement the system offers.
type Support struct {
	Seccomp  bool `json:"seccomp"`  // filters on system calls
	Landlock int  `json:"landlock"` // the version of its ABI, or 0 if it is absent
}

// Probe asks the kernel what it offers, and changes nothing.
func Probe() Support {
	// A kernel that would install a filter gets as far as failing to read it.
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, 0)
	support := Support{Seccomp: errno == unix.EFAULT && auditArch() != 0}
	if version, err := landlocksys.LandlockGetABIVersion(); err == nil {
		support.Landlock = version
	}
	return support
}

// Sufficient reports whether models can be confined. The seccomp filter is a
// whole sandbox by itself. Landlock is only a second wall behind it: alone, it
// leaves most of the kernel, and on most versions some sockets, within reach.
func (s Support) Sufficient() bool { return s.Seccomp }

func (s Support) String() string {
	switch {
	case !s.Sufficient():
		return "no sandbox (seccomp filters are unavailable)"
	case s.Landlock == 0:
		return "seccomp, without Landlock"
	}
	return fmt.Sprintf("seccomp and Landlock (ABI %d)", s.Landlock)
}
