package local

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

// A Worker is a process that stands for another of a hospital's machines. The caller must stop it.
type Worker struct {
	*Node
	Address, PublicKey string
	hospital           *Node
}

var addCommand = regexp.MustCompile(`hospital worker add (\S+) ([0-9a-f]{64})`)

// StartWorker starts a worker for a hospital, and waits until it listens. It logs each job, and keeps its address when it is started again.
func (n *Node) StartWorker(ctx context.Context, name string, cores int) (*Worker, error) {
	folder := filepath.Join(n.Folder, name)
	if err := os.Mkdir(folder, 0o700); err != nil {
		return nil, err
	}
	w := &Worker{Node: &Node{Name: name, Folder: folder, Binary: n.Binary, role: n.role, crashes: n.crashes}, hospital: n}
	listenAt := func(address string) {
		w.arguments = []string{"hospital", "worker", "run", "--verbose", "--card", identityfile.CardPath(n.Folder, n.Name), "--data", w.Data(), "--cores", strconv.Itoa(cores), "--listen", address}
	}
	listenAt("127.0.0.1:0")
	if err := w.Start(); err != nil {
		return nil, err
	}
	for wait.For(ctx, 20*time.Millisecond) {
		if said := addCommand.FindStringSubmatch(w.LogTail()); said != nil {
			w.Address, w.PublicKey = said[1], said[2]
			listenAt(w.Address)
			return w, nil
		}
	}
	w.Kill()
	return nil, context.Cause(ctx)
}

// Join runs the command that the worker has printed.
func (w *Worker) Join(ctx context.Context) error {
	out, err := exec.CommandContext(ctx, w.Binary, "hospital", "worker", "add", w.Address, w.PublicKey, "--config", w.hospital.Config()).CombinedOutput()
	if err != nil {
		return fmt.Errorf("adding %s: %w: %s", w.Name, err, out)
	}
	return nil
}

// SignalProvers sends a signal to each of a hospital's or a worker's provers, and returns how many there were.
func (n *Node) SignalProvers(signal syscall.Signal) (signalled int) {
	parent := n.PID()
	all, _ := procfs.AllProcs() // without which there are none
	for _, process := range all {
		if stat, err := process.Stat(); err != nil || parent == 0 || stat.PPID != parent {
			continue
		}
		if words, _ := process.CmdLine(); slices.Contains(words, "tallyboard-prover") && syscall.Kill(process.PID, signal) == nil {
			signalled++
		}
	}
	return signalled
}
