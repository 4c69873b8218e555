package hospital

import (
	"os"
	"runtime"
	"strings"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/host/sysmon"
	"github.com/tallyboard/tallyboard/internal/host/trouble"
)

// FitProcess sets Go's runtime up for a process that is only this hospital. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess(cfg *settings.Config) {
	trouble.WaitForThreads(trouble.NodesPatience)
	if os.Getenv("GOMAXPROCS") == "" && cfg.UsableCores() < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cfg.Threads())
	}
	sysmon.Calm()
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") && (cfg.Monitor == "" || cfg.MemoryMiB == heap.LeastBound) {
		runtime.MemProfileRate = 0 // its tables take 2 MB, which is a tenth of a small node
	}
	bound := cfg.MemoryMiB.Bytes()
	garbage, mostGarbage := cfg.GarbageBytes()
	// A prover has garbage of its own.
	// Three thirty-seconds are for all of the heap but heavy models. Beyond both, the collector leaves only a tenth to garbage.
	heap.Pace(garbage/2, mostGarbage, 0.25, int64(cfg.HeavyBytes())+bound/32*3)
}
