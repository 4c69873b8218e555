// Package meter measures what processes on this machine use, from /proc.
//
// Call [Start] when the clock starts and [Meter.Stop] when it stops, while the processes still run.
// CPU time is exact to the kernel's tick of 10 ms for each process, and includes its children, ended
// or not. A process's own peak memory is exact. Its children's is sampled, so it is a lower bound.
package meter

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	sampleEvery = 100 * time.Millisecond
	tick        = 10 * time.Millisecond // the unit of /proc's times on every Linux
)

// Usage is what one process used.
type Usage struct {
	// CPU is the time from Start to Stop, the children's included.
	CPU time.Duration
	// PeakBytes is the most resident memory of the process itself, since it began.
	PeakBytes uint64
	// ChildPeakBytes is the most resident memory of any one child.
	ChildPeakBytes uint64
}

// A Meter watches some processes, and the one that it runs in.
type Meter struct {
	proc      procfs.FS
	before    map[int]time.Duration // the CPU time of each process that is watched, by id
	ownBefore time.Duration

	// The sampler owns these until it has sent its CPU time on sampled.
	parents    map[int]int // of every process at the last sample
	childPeaks map[int]uint64
	stop       chan struct{}
	sampled    chan time.Duration
}

// Start begins to measure the processes with these ids.
func Start(pids []int) (*Meter, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	m := &Meter{proc: proc, childPeaks: map[int]uint64{}, stop: make(chan struct{}), sampled: make(chan time.Duration)}
	if m.before, err = m.cpu(pids); err != nil {
		return nil, err
	}
	for _, pid := range pids {
		if _, running := m.before[pid]; !running {
			return nil, fmt.Errorf("process %d is not running", pid)
		}
	}
	m.ownBefore = clock(unix.CLOCK_PROCESS_CPUTIME_ID)
	go m.sample()
	return m, nil
}

// Stop returns the usage of each process that still runs, by id, and the CPU time of this one,
// without its children's or the meter's own.
func (m *Meter) Stop() (usage map[int]Usage, own time.Duration, err error) {
	close(m.stop)
	sampling := <-m.sampled
	own = clock(unix.CLOCK_PROCESS_CPUTIME_ID) - m.ownBefore - sampling
	after, err := m.cpu(slices.Collect(maps.Keys(m.before)))
	usage = map[int]Usage{}
	for pid, cpu := range after {
		usage[pid] = Usage{CPU: cpu - m.before[pid], PeakBytes: m.peak(pid), ChildPeakBytes: m.childPeaks[pid]}
	}
	return usage, own, err
}

// cpu returns the CPU time so far of each process that runs, with that of its children.
func (m *Meter) cpu(pids []int) (map[int]time.Duration, error) {
	all, err := m.proc.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("listing processes: %w", err)
	}
	own, children := map[int]time.Duration{}, map[int]time.Duration{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil { // it may have ended since it was listed
			// The kernel adds a child's time to CUTime and CSTime only once the child is reaped.
			own[p.PID] = time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
			children[stat.PPID] += own[p.PID]
		}
	}
	times := map[int]time.Duration{}
	for _, pid := range pids {
		if cpu, running := own[pid]; running {
			times[pid] = cpu + children[pid]
		}
	}
	return times, nil
}

// sample keeps to one thread, so that what it costs can be told from what it measures.
func (m *Meter) sample() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := clock(unix.CLOCK_THREAD_CPUTIME_ID)
	for {
		m.sampleChildren()
		select {
		case <-time.After(sampleEvery):
		case <-m.stop:
			m.sampled <- clock(unix.CLOCK_THREAD_CPUTIME_ID) - began
			return
		}
	}
}

func (m *Meter) sampleChildren() {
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
		if _, watched := m.before[parent]; watched {
			m.childPeaks[parent] = max(m.childPeaks[parent], m.peak(p.PID))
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

func clock(id int32) time.Duration {
	var now unix.Timespec
	unix.ClockGettime(id, &now) // fails only for a clock that does not exist
	return time.Duration(now.Nano())
}
