package sandbox

// #cgo LDFLAGS: -ldl
// #include "forker.h"
import "C"

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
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

	forkTimeout = time.Minute
)

// A forker is the parent's hold on the process that children are copied from: see forker.c.
// One goroutine uses it at a time.
type forker struct {
	control *net.UnixConn
	kill    func()
}

// startForker returns without waiting for it to be ready. It is killed when ctx ends,
// and counts in running until it has been reaped.
func startForker(ctx context.Context, running *sync.WaitGroup, library string, support Support) (*forker, error) {
	trial, err := trialModel()
	if err != nil {
		return nil, err
	}
	ours, theirs, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer theirs.Close()

	ctx, kill := context.WithCancel(ctx)
	// This path stays the running program even if its file is replaced. The
	// standard streams are left nil, which makes them /dev/null.
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args = argumentsFor(library, support)
	cmd.Env = childEnvironment
	cmd.Dir = "/"
	cmd.ExtraFiles = []*os.File{theirs}
	// In a group of their own, the children are spared a Ctrl-C that is meant for the parent.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	started := make(chan error)
	running.Go(func() {
		// Pdeathsig fires when the thread that started the forker ends, for its copies too,
		// so that thread is kept from other goroutines, which might end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err == nil {
			cmd.Wait() // the next fork finds out
		}
	})
	f := &forker{control: ours, kill: kill}
	if err = <-started; err == nil {
		_, err = ours.Write(trial.Runnable())
	}
	if err != nil {
		f.discard()
		return nil, fmt.Errorf("starting a child: %w", err)
	}
	return f, nil
}

// fork makes a child whose socket to its parent is theirs.
func (f *forker) fork(theirs *os.File) (*os.Process, error) {
	f.control.SetDeadline(time.Now().Add(forkTimeout))
	if _, _, err := f.control.WriteMsgUnix([]byte{0}, unix.UnixRights(int(theirs.Fd())), nil); err != nil {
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
