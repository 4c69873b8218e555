package member

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/host/trouble"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
)

// These are sixteenths of the bound on memory. The capacity is for all that others can make a member hold. The ceiling is for that, the member's
// own heap and the garbage. The rest is for the program and the database's caches: see internal/BOUNDS.md.
const capacityParts, ceilingParts, garbageParts, mostGarbageParts = 11, 13, 3, 5

// Pools and garbage grow with the bound up to mostStretch times the least. No honest load gains from more.
const mostStretch = 8

// leastForPools is what is left of the capacity when its large and small rooms are full. The room for sums can take 16 MiB of that.
const leastForPools = 80 << 20

// boundForCore keeps the checks under way, which take about checkBytes on each core, to a small part of the bound.
const boundForCore, checkBytes = 128 << 20, 19 << 20

// workingBytes is what honest work needs of the capacity beside all that cannot give way: the small room, and the pools for totals, shelves and calls.
const workingBytes = 384 << 20

// neededMiB returns the bound that suits a member which holds so much, in steps of 256 MiB.
func (c *Config) neededMiB(held int) heap.Bound {
	const step = 256
	return heap.Bound(((held+c.usableCores()*checkBytes+workingBytes)>>20*16/capacityParts + step - 1) / step * step)
}

// watchMemory warns at the start if the bound is too small for the ledger's hospitals and tallies, and whenever those then need more.
func (m *member) watchMemory(ctx context.Context) {
	enough := heap.Bound(m.config.MemoryMiB.Bytes() >> 20)
	for ok := true; ok; ok = wait.For(ctx, time.Minute) {
		held, _ := replica.Get(m.replica, tallies.HeldBytes) // a member that cannot read its state stops by itself
		if needed := m.config.neededMiB(held); needed > enough {
			m.log.Warn("memory_mib is too small for this ledger's hospitals and pending scores, so this member may be slow or take more; raise it and restart", "needed_mib", int(needed))
			enough = needed
		}
	}
}

// usableCores returns how many a member uses for each kind of work.
func (c *Config) usableCores() int {
	return min(cmp.Or(int(c.Cores), machineCores), machineCores, int(c.MemoryMiB.Bytes()/boundForCore))
}

// machineCores allows for the process's cgroup, and is read before [FitProcess] changes it.
var machineCores = runtime.GOMAXPROCS(0)

// ShareOfCores returns the setting for each of so many members that have this machine between them.
// They are seldom all busy at once, so each gets at least four.
func ShareOfCores(members int) uint32 { return uint32(max((machineCores+members-1)/members, 4)) }

// FitProcess sets Go's runtime up for a process that is only a member. Call it before [Run].
// Go's own variables in the environment take precedence.
func FitProcess(cfg *Config) {
	trouble.WaitForThreads(trouble.NodesPatience)
	// The batch verifier's threads come on top, so that it is the kernel that shares the cores out.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(2 * cfg.usableCores())
	}
	part, leastPart := cfg.MemoryMiB.Bytes()/16, heap.LeastBound.Bytes()/16
	useful := min(part, mostStretch*leastPart)
	fair.Memory.Limit(int(capacityParts*part), leastForPools)
	fair.Memory.Hold(cfg.usableCores() * checkBytes)
	fair.Memory.Stretch(int(useful / leastPart))
	heap.UseHugePages(ceilingParts * useful)
	heap.KeepUnder(cfg.MemoryMiB.Bytes())
	heap.Pace(garbageParts*useful, mostGarbageParts*useful, 0.5, ceilingParts*part)
}
