package hospital

import (
	"math"
	"os"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/host/heap"
)

// FitProcess sets Go's runtime up for a process that is only this hospital. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess(cfg *Config) {
	// Threads beyond the provers, and one for the network, would only spin and join in each collection.
	if os.Getenv("GOMAXPROCS") == "" && cfg.cores() < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cfg.cores() + 1)
	}
	heap.Pace(64<<20, 64<<20, 0.25, math.MaxInt64/2)
}
