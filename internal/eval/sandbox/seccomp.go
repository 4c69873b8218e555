package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// allowlist returns all that a locked-down child may ask of the kernel. Nothing
// in it takes a path, makes a socket or a process, or names another process.
func allowlist() []rule {
	const (
		all = 1<<32 - 1
		// Memory of these kinds does not count towards RLIMIT_DATA.
		uncounted = unix.MAP_SHARED | unix.MAP_GROWSDOWN
	)
	rules := []rule{
		{unix.SYS_MMAP, []condition{{2, unix.PROT_EXEC, 0}, {3, uncounted, 0}}},
		{unix.SYS_MPROTECT, []condition{{2, unix.PROT_EXEC, 0}}},
		// Threads only. clone3 hides its flags from a filter, so it is left
		// out, and the C library falls back to clone.
		{unix.SYS_CLONE, []condition{{0, unix.CLONE_THREAD, unix.CLONE_THREAD}}},
		// Go preempts its own threads with a signal.
		{unix.SYS_TGKILL, []condition{{0, all, uint32(os.Getpid())}}},
		{unix.SYS_RECVMSG, []condition{{0, all, parentFD}}},
		// Other advice reaches beyond the process: root can poison a page.
		{unix.SYS_MADVISE, []condition{{2, all, unix.MADV_DONTNEED}}},
	}
	for _, call := range []uint32{
		unix.SYS_FUTEX, unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_CLOSE,
		unix.SYS_BRK, unix.SYS_MUNMAP, unix.SYS_MREMAP,
		unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLOCK_GETTIME, unix.SYS_SCHED_YIELD, unix.SYS_EPOLL_PWAIT,
		unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK, unix.SYS_RESTART_SYSCALL,
		unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ,
		unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
	} {
		rules = append(rules, rule{call: call})
	}
	return rules
}

// A rule allows a system call if all its conditions hold.
type rule struct {
	call       uint32
	conditions []condition
}

// A condition holds if the low 32 bits of an argument, masked, equal want.
type condition struct{ argument, mask, want uint32 }

// Offsets in the kernel's struct seccomp_data, on a little-endian machine.
const (
	callOffset      = 0
	archOffset      = 4
	argumentsOffset = 16
)

// refusal is an error, and not death, because a library that finds a call
// missing carries on without it, whereas a death looks like the machine's fault.
const refusal = unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)

// compile turns rules into a BPF program that refuses everything else,
// including calls through the 32-bit entries, whose numbers mean other things.
//
// github.com/elastic/go-seccomp-bpf v1.6.0 is not used for this: after a failed
// condition, its programs go on to compare the argument with the next calls'
// numbers, and may allow the call. Here, each rule ends in a verdict.
func compile(rules []rule) []unix.SockFilter {
	program := []unix.SockFilter{load(archOffset), skipIfEqual(auditArch()), verdict(refusal), load(callOffset)}
	for _, r := range rules {
		var body []unix.SockFilter
		for _, c := range r.conditions {
			body = append(body, load(argumentsOffset+8*c.argument), and(c.mask), skipIfEqual(c.want), verdict(refusal))
		}
		body = append(body, verdict(unix.SECCOMP_RET_ALLOW))
		program = append(program, skipUnlessEqual(r.call, len(body)))
		program = append(program, body...)
	}
	return append(program, verdict(refusal))
}

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func and(mask uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: mask}
}

func skipIfEqual(value uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jt: 1}
}

func skipUnlessEqual(value uint32, instructions int) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(instructions)}
}

func verdict(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

// auditArch returns the kernel's name for this architecture, or 0 for one that
// the allowlist was not written for.
func auditArch() uint32 {
	switch runtime.GOARCH {
	case "amd64":
		return unix.AUDIT_ARCH_X86_64
	case "arm64":
		return unix.AUDIT_ARCH_AARCH64
	}
	return 0
}

// installFilter binds every thread of the process, for good.
func installFilter(program []unix.SockFilter) error {
	// Both calls must come from one thread. The second spreads to the rest.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	thread, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&filter)))
	if errno != 0 {
		return errno
	}
	if thread != 0 {
		return fmt.Errorf("thread %d could not take the filter", thread)
	}
	return nil
}
