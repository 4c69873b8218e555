// Package heap paces Go's garbage collector for a node, whose allocations are nearly all blobs passing through.
//
// Go's own rule lets the heap double, which collects a small heap for every few reports and wastes
// half of a large one. A fixed limit is worse: a node whose live data nears it does little but collect.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Pace lets about room bytes of garbage gather between collections, or a share of the live heap if that is
// more. Only near the end of the machine's memory does the collector work harder than that.
// It does nothing if GOGC or GOMEMLIMIT is set.
func Pace(room int64, share float64) {
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if machine := machineBytes(); machine > 0 {
		room = min(room, machine/8)
		debug.SetMemoryLimit(machine / 10 * 9)
	}
	follow(room, share)
}

// follow sets the collector's goal, now and after each collection.
func follow(room int64, share float64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percent(int64(live[0].Value.Uint64()), room, share))
	runtime.AddCleanup(new(*byte), func(struct{}) { follow(room, share) }, struct{}{})
}

// percent keeps a very small heap to five times its size, since a thousand nodes may share one machine.
func percent(live, room int64, share float64) int {
	const most = 400
	return int(min(max(100*room/max(live, 1), int64(100*share)), most))
}

// machineBytes returns the memory of the machine, or of the container if that has less, or 0 if neither is known.
func machineBytes() (bytes int64) {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if info, err := fs.Meminfo(); err == nil && info.MemTotalBytes != nil {
			bytes = int64(*info.MemTotalBytes)
		}
	}
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // absent, or "max", where there is no limit
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil && (bytes == 0 || limit < bytes) {
		return limit
	}
	return bytes
}
