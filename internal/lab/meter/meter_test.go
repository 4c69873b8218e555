package meter

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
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
