package member

import (
	"os"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/heap"
)

// budgetBytes is for all that others can make a member hold. ceilingBytes is for that, the member's own heap and the garbage.
// The rest of 1 GiB is for the program and the database's caches: see docs/reference/bounds.md.
const budgetBytes, ceilingBytes = 704 << 20, 832 << 20

// leastForPools is what is left of the budget when its large and small rooms are full. The room for sums can take 16 MiB of that.
const leastForPools = 80 << 20

// cores is how many a member uses for each kind of work. More would only spin, and join in each collection.
var cores = min(runtime.GOMAXPROCS(0), 8)

// FitProcess sets Go's runtime up for a process that is only a member. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess() {
	// The batch verifier's threads come on top, so that it is the kernel that shares the cores out.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(2 * cores)
	}
	fair.Memory.Limit(budgetBytes, leastForPools)
	heap.Pace(256<<20, 320<<20, 0.5, ceilingBytes)
}
