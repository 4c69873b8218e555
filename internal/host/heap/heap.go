// Package heap paces Go's garbage collector for a node, whose allocations are nearly all blobs passing through.
//
// Go's own rule lets the heap double, which collects a small heap for every few reports and wastes
// half of a large one. A fixed limit is worse: a node whose live data nears it does little but collect.
package heap

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// The room grows by a step after each collection that took more than costly of a core since the one before,
// and shrinks after one that took less than half of that.
const costly, roomStep = 0.25, 1.25

// Pace lets about room bytes of garbage gather between collections, or a share of the live heap if that is
// more. Under a load at which collecting gets costly, it allows up to mostRoom. The collector works harder than that only
// near the end of the machine's memory, or where garbage would take the process past ceiling. Pace does nothing if GOGC or GOMEMLIMIT is set.
func Pace(room, mostRoom int64, share float64, ceiling int64) {
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if machine := machineBytes(); machine > 0 {
		room, mostRoom = min(room, machine/8), min(mostRoom, machine/8)
		setLimit(&limits.machine, machine/10*9)
	}
	(&pacer{least: room, most: mostRoom, room: room, share: share, ceiling: ceiling, at: time.Now()}).follow()
}

// hardBound is 0 for a process that has none.
var hardBound atomic.Int64

// KeepUnder has [Pace] collect harder, once a process is past its ceiling, for as long as that can keep it under so many bytes.
// It leaves a thirty-second of those to the program itself.
func KeepUnder(bytes int64) { hardBound.Store(forHeap(bytes)) }

func forHeap(bytes int64) int64 { return bytes - bytes/32 }

// limits are the reasons to keep the process small. The least of them holds.
var limits = struct {
	sync.Mutex
	machine, ceiling, work int64
}{machine: debug.SetMemoryLimit(-1), ceiling: math.MaxInt64, work: math.MaxInt64}

func setLimit(which *int64, bytes int64) {
	limits.Lock()
	defer limits.Unlock()
	*which = bytes
	debug.SetMemoryLimit(min(limits.machine, limits.ceiling, limits.work))
}

// limitFor returns the ceiling for a process that needs so much. It leaves a tenth for garbage, or down to a thirty-second to stay under a bound.
// A process that needs far more than the ceiling has none, since collecting harder would not bring it back there.
func limitFor(needed, ceiling, bound int64) int64 {
	if needed > ceiling+ceiling/4 {
		return math.MaxInt64
	}
	garbage := needed / 10
	if needed < bound {
		garbage = min(garbage, max(bound-needed, needed/32))
	}
	return max(ceiling, needed+garbage)
}

// needed returns the live heap, and what the runtime holds beside it that no collection would free.
func needed() (bytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		bytes += int64(sample.Value.Uint64())
	}
	return bytes
}

// A pacer belongs to whichever cleanup runs it, and there is one at a time.
type pacer struct {
	least, most, room, ceiling int64
	share                      float64

	at    time.Time // of the last collection
	spent float64   // on marking until then, in seconds, apart from cores that had nothing else to do
}

// Within runs work that briefly needs up to so many bytes, and has the collector keep the process to that much more than it
// holds now. The usual pace is a share of the live heap, so garbage could otherwise grow in proportion to the work's memory.
// What the work leaves goes back to the system before this returns. Calls must not overlap.
func Within(bytes int64, work func() error) error {
	debug.FreeOSMemory()
	held := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(held)
	setLimit(&limits.work, int64(held[0].Value.Uint64()-held[1].Value.Uint64())+bytes)
	defer setLimit(&limits.work, math.MaxInt64)
	defer debug.FreeOSMemory()
	return work()
}

// follow sets the collector's goal, now and after each collection.
func (p *pacer) follow() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}}
	metrics.Read(samples)
	spent := samples[1].Value.Float64() + samples[2].Value.Float64()
	p.adapt((spent - p.spent) / time.Since(p.at).Seconds())
	p.at, p.spent = time.Now(), spent
	debug.SetGCPercent(percent(int64(samples[0].Value.Uint64()), p.room, p.share))
	setLimit(&limits.ceiling, limitFor(needed(), p.ceiling, hardBound.Load()))
	runtime.AddCleanup(new(*byte), (*pacer).follow, p)
}

// adapt takes the cores that collecting has just used.
func (p *pacer) adapt(cores float64) {
	switch {
	case cores > costly:
		p.room = min(int64(float64(p.room)*roomStep), p.most)
	case cores < costly/2:
		p.room = max(int64(float64(p.room)/roomStep), p.least)
	}
}

// percent keeps a very small heap to five times its size, since a thousand nodes may share one machine.
// A node that was given ample room may use more of it.
func percent(live, room int64, share float64) int {
	most := max(400, room>>20)
	return int(min(max(100*room/max(live, 1), int64(100*share)), most))
}
