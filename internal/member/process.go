package member

import (
	"os"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/heap"
)

// These are sixteenths of the bound on memory. The capacity is for all that others can make a member hold. The ceiling is for that, the member's
// own heap and the garbage. The rest is for the program and the database's caches: see internal/BOUNDS.md.
const capacityParts, ceilingParts, garbageParts, mostGarbageParts = 11, 13, 4, 5

// Pools and garbage grow with the bound up to mostStretch times the least. No honest load gains from more.
const mostStretch = 8

// leastForPools is what is left of the capacity when its large and small rooms are full. The room for sums can take 16 MiB of that.
const leastForPools = 80 << 20

// cores is how many a member uses for each kind of work. More would only spin, and join in each collection.
var cores = min(runtime.GOMAXPROCS(0), 8)

// FitProcess sets Go's runtime up for a process that is only a member. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess(cfg *Config) {
	// The batch verifier's threads come on top, so that it is the kernel that shares the cores out.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(2 * cores)
	}
	part, leastPart := cfg.MemoryMiB.Bytes()/16, heap.LeastBound.Bytes()/16
	useful := min(part, mostStretch*leastPart)
	fair.Memory.Limit(int(capacityParts*part), leastForPools)
	fair.Memory.Stretch(int(useful / leastPart))
	heap.UseHugePages(ceilingParts * useful)
	heap.Pace(garbageParts*useful, mostGarbageParts*useful, 0.5, ceilingParts*part)
}
