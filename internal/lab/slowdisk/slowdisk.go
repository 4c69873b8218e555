// Package slowdisk delays the syncs of programs that know nothing of it. It needs Linux 5.19, and no privilege.
//
// Lock a goroutine to its thread for good, call [Disk.SlowThisThread], and start a program from it.
// A seccomp filter then holds each fsync and fdatasync of that program and its children, until this process lets it go on.
// Syncs wait side by side, and reads and writes are not slowed, so a real disk with that delay is no faster.
package slowdisk

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Disk delays syncs, and counts them. It is safe for concurrent use.
type Disk struct {
	delay time.Duration

	mu    sync.Mutex
	usage Usage
	until time.Time // when the latest sync goes on
}

// Usage is what a disk has been asked for.
type Usage struct {
	Syncs int `json:"syncs"`
	// Busy is the time in which at least one sync was held.
	Busy time.Duration `json:"busy_ns"`
}

// New returns a disk that holds each sync for so long.
func New(delay time.Duration) *Disk { return &Disk{delay: delay} }

// Usage returns the totals so far.
func (d *Disk) Usage() Usage {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usage
}

// SlowThisThread slows the calling thread, and all that it starts from now on. That cannot be undone, so the thread must end with its goroutine.
func (d *Disk) SlowThisThread() error {
	const load, jumpIfEqual, end = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: end, K: unix.SECCOMP_RET_ALLOW},
		{Code: end, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("slowing the disk: %w", err)
	}
	// As with a real disk, only a fatal signal ends the wait. The other flag keeps the kernel from slowing all code against speculation.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("slowing the disk needs Linux 5.19 or later, with seccomp filters allowed: %w", errno)
	}
	go d.serve(int(listener))
	return nil
}

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id uint64
		_  [72]byte
	}
	verdict struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// serve returns once every thread under the filter has ended.
func (d *Disk) serve(listener int) {
	var held sync.WaitGroup
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		unix.Poll(events, -1) // one that is interrupted has no events
		if events[0].Revents&unix.POLLHUP != 0 {
			break
		}
		var call heldCall
		if events[0].Revents&unix.POLLIN == 0 || ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &call) != 0 {
			continue // a signal took the call back
		}
		d.count()
		held.Go(func() {
			time.Sleep(d.delay)
			ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) // fails if its caller was killed
		})
	}
	held.Wait()
	unix.Close(listener)
}

func (d *Disk) count() {
	d.mu.Lock()
	defer d.mu.Unlock()
	until := time.Now().Add(d.delay)
	d.usage.Syncs++
	d.usage.Busy += min(d.delay, until.Sub(d.until))
	d.until = until
}

func ioctl[T any](fd int, request uintptr, argument *T) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(argument))); errno != unix.EINTR {
			return errno
		}
	}
}
