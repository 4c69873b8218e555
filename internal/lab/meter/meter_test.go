package meter

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	roleVariable = "METER_TEST_ROLE"
	childCPU     = 300 * time.Millisecond
	childBytes   = 128 << 20
)

// TestMain also plays a node, which has one child that ends and one that stays, and those children.
func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "node":
		os.Stdin.Read(make([]byte, 1))
		start("child").end()
		stays := start("child")
		defer stays.end()
		stays.awaitWork()
	case "child":
		memory, err := unix.Mmap(-1, 0, childBytes, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
		if err != nil {
			panic(err)
		}
		defer unix.Munmap(memory)
		for OwnCPU() < childCPU {
			runtime.Gosched()
		}
	default:
		m.Run()
		return
	}
	fmt.Println("done")
	io.Copy(io.Discard, os.Stdin)
}

type process struct {
	*exec.Cmd
	in  io.WriteCloser
	out io.Reader
}

func start(role string) *process {
	p := &process{Cmd: exec.Command("/proc/self/exe")}
	p.Env = append(os.Environ(), roleVariable+"="+role)
	p.in, _ = p.StdinPipe()
	p.out, _ = p.StdoutPipe()
	if err := p.Start(); err != nil {
		panic(err)
	}
	return p
}

func (p *process) awaitWork() { bufio.NewReader(p.out).ReadString('\n') }

func (p *process) end() {
	p.in.Close()
	p.Wait()
}

func TestChildrenAndEarlierLivesCount(t *testing.T) {
	m, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		node := start("node")
		m.Watch("node", node.Process.Pid)
		node.in.Write([]byte{0})
		node.awaitWork()
		m.sample() // and the one in Settle make sure of the child that stays, however slow the machine
		m.Settle("node")
		node.end()
	}
	u := m.Stop()["node"]
	if u.CPU < 4*childCPU-8*tick {
		t.Errorf("got %v of CPU time, and the children alone took %v", u.CPU, 4*childCPU)
	}
	if u.ChildPeakBytes < childBytes || u.PeakBytes == 0 || u.PeakBytes >= childBytes {
		t.Errorf("got peaks of %d for the node and %d for a child, which holds %d", u.PeakBytes, u.ChildPeakBytes, childBytes)
	}
}

func TestOnlyBytesSentWhileWatchedCount(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// This process holds both ends. The far one answers with one byte, which acknowledges the rest.
	connect := func() (send func(int), hangUp func()) {
		near, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		far, _ := listener.Accept()
		return func(bytes int) {
			go far.Write(make([]byte, bytes))
			io.ReadFull(near, make([]byte, bytes))
			near.Write([]byte{0})
			far.Read([]byte{0})
		}, func() { near.Close(); far.Close() }
	}
	sendOnOld, closeOld := connect()
	defer closeOld()
	sendOnOld(1_000_000)
	m, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	m.Watch("node", os.Getpid())
	sendOnOld(200_000)
	sendOnNew, closeNew := connect()
	sendOnNew(30_000)
	m.Settle("another") // which takes a sample
	closeNew()
	if usage := m.Stop(); usage["node"].SentBytes/10 != 23_000 {
		t.Errorf("got %+v, want 230,000 bytes and a few", usage)
	}
}

func TestNodesThatAreKilledTogetherShareALook(t *testing.T) {
	m, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer m.Stop()
	const nodes = 22
	after, looks := make(chan time.Time), map[time.Time]bool{}
	m.mu.Lock() // as during a slow sample
	for node := range nodes {
		go func() {
			m.Settle(fmt.Sprint(node))
			m.mu.Lock()
			defer m.mu.Unlock()
			after <- m.looked
		}()
	}
	waiting := regexp.MustCompile(`\.Lock\(.*\n.*\n.*\.Settle\(`)
	for stacks := make([]byte, 1<<20); len(waiting.FindAll(stacks[:runtime.Stack(stacks, true)], -1)) < nodes; {
		runtime.Gosched()
	}
	released := time.Now()
	m.mu.Unlock()
	for range nodes {
		looked := <-after
		looks[looked] = true
		if looked.Before(released) {
			t.Error("a node was settled on a look from before it was asked for")
		}
	}
	if len(looks) != 1 {
		t.Errorf("it took %d looks or more", len(looks))
	}
}
