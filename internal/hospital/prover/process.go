// Package prover compiles, runs and proves teams' integer models in child processes, so that none is parsed beside the identity key.
//
// A prover is a copy of this program that gives up its rights before it is sent anything. It can then compute on the sets
// that it is given, and answer its parent, and nothing else. The parent keeps the order of work and the time slots.
//
//  1. [Start] a process, or get a [Shared] one.
//  2. [Process.Admit] a model, and take the [Proof] through its steps.
//
// A prover that dies or hangs gives [ErrLost]. The same steps in another give the same commitment.
package prover

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
	"weak"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/workerwire"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// MostBytes is what the kernel lets a prover take for any circuit that members admit, with its garbage.
const MostBytes = 4 << 30

// ErrLost means that a prover has ended, with all its work.
var ErrLost = errors.New("a prover was lost")

// Options say what a prover may take.
type Options struct {
	Cores int
	// The first three are for [heap.Pace]. The kernel ends the process at MostBytes.
	GarbageBytes, MostGarbageBytes, UsualBytes, MostBytes int64
}

// On the control socket, each message brings a descriptor: a file for the next conversation, or that conversation's socket.
const (
	controlFD                 = 3
	aFile, aConversation byte = 'f', 'c'
)

// A Process is the parent's hold on a prover. It is safe for concurrent use.
type Process struct {
	options Options
	// life ends with the process, and has the reason.
	life   context.Context
	end    context.CancelCauseFunc
	exited chan struct{}
	watch  watchdog

	mu      sync.Mutex // held to use either field
	control *os.File
	sets    map[weak.Pointer[recordset.Set]]bool // that it has been given
}

// Start returns without waiting for the prover to be ready.
func Start(o Options) (*Process, error) {
	ours, theirs, err := sandbox.SocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	// The prover then waits in Go's poller. A system call that blocks would keep its only thread from the work that has just come.
	if err := unix.SetNonblock(int(theirs.Fd()), true); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0) // a panic could print records
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	defer null.Close()

	p := &Process{options: o, exited: make(chan struct{}), control: ours, sets: map[weak.Pointer[recordset.Set]]bool{}}
	p.life, p.end = context.WithCancelCause(context.Background())
	started := make(chan error)
	go func() {
		defer close(p.exited)
		defer ours.Close()
		// Pdeathsig fires when the thread that started the child ends, so that thread is kept from other goroutines.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// The child inherits this. With a node's own slack, each core that joins in a loop would come that much late.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(50*time.Microsecond), 0, 0, 0)
		defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
		child, err := os.StartProcess("/proc/self/exe", []string{processName, fmt.Sprint(o.GarbageBytes, o.MostGarbageBytes, o.UsualBytes, o.MostBytes)}, &os.ProcAttr{
			Dir: "/", Env: environment(o.Cores), Files: []*os.File{null, null, null, controlFD: theirs},
			Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
		})
		if err != nil {
			started <- fmt.Errorf("starting a prover: %w", err)
			return
		}
		p.watch.pid, p.watch.kill = child.Pid, p.end
		started <- nil
		context.AfterFunc(p.life, func() { _ = child.Kill() })
		state, _ := child.Wait()
		p.end(fmt.Errorf("%w (%v); the machine may be short of memory", ErrLost, state))
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Close ends the prover, and returns once its memory is free.
func (p *Process) Close() {
	p.end(fmt.Errorf("%w, since it was closed", ErrLost))
	<-p.exited
}

// converse opens a conversation, with some files for its first message. The caller holds p.mu.
func (p *Process) converse(files ...*os.File) (*workerwire.Conn, error) {
	ours, theirs, err := sandbox.SocketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	for _, file := range files {
		if err == nil {
			err = p.send(file, aFile)
		}
	}
	if err == nil {
		err = unix.SetNonblock(int(theirs.Fd()), true)
	}
	if err == nil {
		err = p.send(theirs, aConversation)
	}
	if err != nil {
		ours.Close()
		return nil, p.lose(err)
	}
	return workerwire.NewConn(ours), nil
}

// send waits while the socket is full, as it can be when the prover has only just started.
func (p *Process) send(file *os.File, kind byte) error {
	for {
		err := sandbox.SendDescriptor(p.control, file, kind)
		if !errors.Is(err, unix.EAGAIN) || !wait.For(p.life, time.Millisecond) {
			return err
		}
	}
}

// lose ends a prover that can no longer be talked to, and returns why it ended.
func (p *Process) lose(err error) error {
	wait.For(p.life, lookEvery) // for its own end, which says more
	p.end(fmt.Errorf("%w: %w", ErrLost, err))
	return context.Cause(p.life)
}

// Give has the prover map a set, unless it has. It keeps that until the set is collected here.
func (p *Process) Give(set *recordset.Set) error {
	copied, err := set.Copy()
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	key := weak.Make(set)
	if p.sets[key] {
		return nil
	}
	defer p.watch.over(&call{cores: 1, limit: allowance + time.Duration(set.Records.Len())*time.Microsecond})()
	conn, err := p.converse(copied.Data...)
	if err != nil {
		return err
	}
	if _, _, err := p.ask(conn, &workerwire.Message{Is: &workerwire.Message_Set{Set: copied.Set}}, nil); err != nil {
		conn.Close()
		return err
	}
	p.sets[key] = true
	cleanup := runtime.AddCleanup(set, (*workerwire.Conn).Close, conn)
	context.AfterFunc(p.life, func() {
		cleanup.Stop()
		conn.Close()
	})
	return nil
}

// errHungUp is for a conversation that either end has closed.
var errHungUp = errors.New("it hung up")

// exchange sends a request, and returns the answer.
func exchange(conn *workerwire.Conn, request *workerwire.Message, follows []byte, resultsBytes int) (*workerwire.Message, []byte, error) {
	if err := conn.Send(request, follows); err != nil {
		return nil, nil, errHungUp
	}
	answer, result, err := conn.Receive(workerwire.MaxResultBytes + resultsBytes)
	if err != nil {
		return nil, nil, errHungUp
	}
	return answer, result, answer.Err()
}

// ask is exchange on a conversation that this end does not close meanwhile.
func (p *Process) ask(conn *workerwire.Conn, request *workerwire.Message, follows []byte) (*workerwire.Message, []byte, error) {
	answer, result, err := exchange(conn, request, follows, 0)
	if err == errHungUp {
		err = p.lose(err)
	}
	return answer, result, err
}

// Shared is the prover for all small circuits. It starts when it is first needed, and again whenever it has been lost.
type Shared struct {
	Options

	mu       sync.Mutex
	process  *Process
	isClosed bool
}

// Get returns the process.
func (s *Shared) Get() (_ *Process, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return nil, errors.New("the prover is closed")
	}
	if s.process == nil || s.process.life.Err() != nil {
		s.process, err = Start(s.Options)
	}
	return s.process, err
}

// Close ends it for good.
func (s *Shared) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed = true
	if s.process != nil {
		s.process.Close()
	}
}

// environment has nothing of the parent's but the processor's features that GODEBUG turns off, which must be off in a prover too.
func environment(cores int) []string {
	features := slices.DeleteFunc(strings.Split(os.Getenv("GODEBUG"), ","), func(setting string) bool { return !strings.HasPrefix(setting, "cpu.") })
	return []string{"GOMAXPROCS=" + strconv.Itoa(cores), "MALLOC_ARENA_MAX=1", "GODEBUG=" + strings.Join(features, ",")}
}
