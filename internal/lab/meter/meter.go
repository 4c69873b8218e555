// Package meter measures what processes on this machine use, from /proc.
//
// Call [Start] before the clock starts, [Meter.Watch] for each process, and [Meter.Stop] while they
// still run. A node that is killed and started again keeps its name: call [Meter.Settle] just before
// the kill, and Watch again after the start.
//
// CPU time is exact to the kernel's tick of 10 ms for each process, and includes its children, ended
// or not. A process's own peak memory is exact. Its children's is sampled, so it is a lower bound.
// Bytes sent are the kernel's count for each TCP connection, and lack what one that has closed sent after its last sample.
package meter

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	sampleEvery = 100 * time.Millisecond
	sampleRest  = 5                     // times as long as a sample took, or among thousands of processes the meter would keep a core from them
	tick        = 10 * time.Millisecond // the unit of /proc's times on every Linux
)

// Usage is what one node used.
type Usage struct {
	// CPU is the time while it was watched, the children's included.
	CPU time.Duration `json:"cpu_ns"`
	// PeakBytes is the most resident memory of the process itself, since it began.
	PeakBytes uint64 `json:"peak_bytes"`
	// ChildPeakBytes is the most resident memory of any one child or grandchild.
	ChildPeakBytes uint64 `json:"child_peak_bytes"`
	// SentBytes is what the process itself sent over TCP while it was watched, without the headers of TCP and IP.
	SentBytes int64 `json:"sent_bytes"`
}

// A Meter watches some processes. It is safe for concurrent use.
type Meter struct {
	proc procfs.FS
	stop chan struct{}

	mu      sync.Mutex
	parents map[int]int       // of every process at the last sample
	sockets map[uint32]socket // by inode
	watched map[string]watch
	usage   map[string]Usage
	looked  time.Time // when Settle last began to look at the machine
}

type watch struct {
	pid    int
	before time.Duration
}

// Start returns a meter that watches nothing yet.
func Start() (*Meter, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	m := &Meter{proc: proc, stop: make(chan struct{}), sockets: map[uint32]socket{}, watched: map[string]watch{}, usage: map[string]Usage{}}
	m.sample()
	m.countSent()
	go func() {
		for processes, sockets := time.NewTimer(sampleEvery), time.NewTimer(socketsEvery); ; {
			select {
			case <-processes.C:
				began := time.Now()
				m.sample()
				processes.Reset(max(sampleEvery, sampleRest*time.Since(began)))
			case <-sockets.C:
				m.mu.Lock()
				began := time.Now()
				m.countSent()
				m.mu.Unlock()
				sockets.Reset(max(socketsEvery, socketsRest*time.Since(began)))
			case <-m.stop:
				return
			}
		}
	}()
	return m, nil
}

// Watch charges what a process uses from now on to a name. It ignores 0, which is a node that is down.
func (m *Meter) Watch(name string, pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if pid != 0 {
		m.watched[name] = watch{pid, m.cpu(pid)}
		for _, inode := range m.socketsOf(pid) {
			m.sockets[inode] = socket{name, m.sockets[inode].sent}
		}
	}
}

// Settle stops watching a name's process, and keeps what it has used.
//
// Callers that come together share one look at the machine. On busy cores a look takes a second,
// so with one each, the last of many nodes that are to be killed at once would die long after its time.
func (m *Meter) Settle(name string) {
	called := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.looked.After(called) {
		m.looked = time.Now()
		m.sampleProcesses()
		m.countSent()
	}
	m.settle(name)
}

func (m *Meter) settle(name string) {
	if w, watched := m.watched[name]; watched {
		u := m.usage[name]
		u.CPU += max(m.cpu(w.pid)-w.before, 0) // one that crashed shows nothing
		u.PeakBytes = max(u.PeakBytes, m.peak(w.pid))
		m.usage[name] = u
		delete(m.watched, name)
	}
}

// Stop returns the usage of each name.
func (m *Meter) Stop() map[string]Usage {
	close(m.stop)
	m.sample()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.countSent()
	for name := range m.watched {
		m.settle(name)
	}
	usage := m.usage
	m.usage = map[string]Usage{}
	return usage
}

// cpu returns the CPU time so far of a process, with that of its children.
func (m *Meter) cpu(pid int) (total time.Duration) {
	if p, err := m.proc.Proc(pid); err == nil {
		if stat, err := p.Stat(); err == nil { // it may have ended
			// The kernel adds a child's time to CUTime and CSTime only once the child is reaped.
			total = time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
		}
		for child, parent := range m.parents {
			if parent == pid {
				total += m.cpu(child)
			}
		}
	}
	return total
}

func (m *Meter) sample() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sampleProcesses()
}

// sampleProcesses finds each process's parent, and the children's peaks. Hold mu.
func (m *Meter) sampleProcesses() {
	names := make(map[int]string, len(m.watched))
	for name, w := range m.watched {
		names[w.pid] = name
	}
	all, _ := m.proc.AllProcs() // a sample can be missed
	parents := make(map[int]int, len(all))
	for _, p := range all {
		parent, known := m.parents[p.PID]
		if !known {
			// Its memory waits for the next sample: until it has called exec, it shows its parent's.
			if stat, err := p.Stat(); err == nil {
				parents[p.PID] = stat.PPID
			}
			continue
		}
		parents[p.PID] = parent
		// A sandbox is a child of the process that a hospital forks them from.
		if name := cmp.Or(names[parent], names[m.parents[parent]]); name != "" {
			u := m.usage[name]
			u.ChildPeakBytes = max(u.ChildPeakBytes, m.peak(p.PID))
			m.usage[name] = u
		}
	}
	m.parents = parents
}

// peak returns 0 for a process that has ended.
func (m *Meter) peak(pid int) uint64 {
	p, err := m.proc.Proc(pid)
	if err != nil {
		return 0
	}
	status, _ := p.NewStatus()
	return status.VmHWM
}

// OwnCPU returns the CPU time so far of this process, without its children's.
func OwnCPU() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // fails only for a clock that does not exist
	return time.Duration(now.Nano())
}
