package sandbox

// #cgo LDFLAGS: -ldl
// #include "forker.h"
import "C"

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	childName      = C.CHILD_NAME
	childArguments = C.CHILD_ARGUMENTS
	// parentFD is the child's end of the socket.
	parentFD = C.PARENT_FD

	// Every run waits while a forker is asked or tried, so one that is silent has hung as soon as a child would have.
	// A pool's first has longer, since it may have to read the runtime from a slow disk, and no run waits yet.
	forkTimeout, firstForkTimeout = hungAfter * patience, time.Minute
)

// A forker is the parent's hold on the process that children are copied from: see forker.c.
// One goroutine uses it at a time.
type forker struct {
	control *os.File
	kill    func()
	timeout time.Duration // for an answer
}

// startForker returns without waiting for it to be ready. It is killed when ctx ends,
// and counts in running until it has been reaped.
func startForker(ctx context.Context, running *sync.WaitGroup, library string, support Support, trial []byte) (*forker, error) {
	ours, theirs, err := SocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer theirs.Close()

	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	defer null.Close()

	ctx, kill := context.WithCancel(ctx)
	started := make(chan error)
	running.Go(func() {
		// Pdeathsig fires when the thread that started the forker ends, for its copies too,
		// so that thread is kept from other goroutines, which might end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// This path stays the running program even if its file is replaced.
		process, err := os.StartProcess("/proc/self/exe", argumentsFor(library, support), &os.ProcAttr{
			Dir: "/", Env: childEnvironment, Files: []*os.File{null, null, null, parentFD: theirs},
			// In a group of their own, the children are spared a Ctrl-C that is meant for the parent.
			Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
		})
		started <- err
		if err == nil {
			defer context.AfterFunc(ctx, func() { process.Kill() })()
			process.Wait() // the next fork finds out
		}
	})
	f := &forker{control: ours, kill: kill, timeout: forkTimeout}
	err = <-started
	if err == nil {
		_, err = ours.Write(trial)
	}
	if err != nil {
		f.discard()
		return nil, fmt.Errorf("starting a child: %w", err)
	}
	return f, nil
}

// fork makes a child whose socket to its parent is theirs.
func (f *forker) fork(theirs *os.File, at priority) (*os.Process, error) {
	f.control.SetDeadline(time.Now().Add(f.timeout))
	if err := SendDescriptor(f.control, theirs, byte(at)); err != nil {
		return nil, err
	}
	var pid int32
	if err := binary.Read(f.control, binary.NativeEndian, &pid); err != nil {
		return nil, err
	}
	if pid <= 0 {
		return nil, errors.New("the system allows no more processes")
	}
	// Only this process can reap the child, so its number cannot have been used again.
	return os.FindProcess(int(pid))
}

func (f *forker) discard() {
	f.kill()
	f.control.Close()
}
