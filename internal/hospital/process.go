package hospital

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Go's own rule would collect a small heap for every other report, and let a large one double.
// Here a small heap grows fivefold, up to memoryBytes, and a large one by a quarter.
const (
	gcPercent   = 400
	memoryBytes = 64 << 20
	// overheadBytes is for stacks and Go's own tables, which the limit counts too.
	overheadBytes = 16 << 20
)

// FitProcess sets Go's runtime up for a process that is only this hospital. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess(cfg *Config) {
	// Threads beyond the provers, and one for the network, would only spin and join in each collection.
	if os.Getenv("GOMAXPROCS") == "" && cfg.cores() < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cfg.cores() + 1)
	}
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gcPercent)
		followLiveHeap()
	}
}

// followLiveHeap sets the soft limit on memory, now and after each collection.
func followLiveHeap() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(max(memoryBytes, int64(live[0].Value.Uint64())*5/4+overheadBytes))
	runtime.AddCleanup(new(*byte), func(struct{}) { followLiveHeap() }, struct{}{})
}
