package heap

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// A Bound is a node's setting memory_mib: the most memory that others can make it take, in MiB. Zero is half of the machine's.
type Bound uint32

// LeastBound has room for the largest model that a challenge can allow.
const LeastBound Bound = 1024

// Share returns the bound for each of so many nodes that have this machine between them.
func Share(nodes int) Bound { return max(Bound(machineBytes()>>20/int64(2*nodes)), LeastBound) }

// Bytes returns the bound that is in force.
func (b Bound) Bytes() int64 {
	if b == 0 {
		b = Share(1)
	}
	return int64(b) << 20
}

// Check refuses a bound that a node could not keep.
func (b Bound) Check() error {
	if b != 0 && b < LeastBound {
		return fmt.Errorf("memory_mib is %d; give at least %d, or leave it out for half of this machine's memory", b, LeastBound)
	}
	return nil
}

// machineBytes returns the memory of the machine, or of the process's cgroup if that has less, or 0 if neither is known.
var machineBytes = sync.OnceValue(func() (bytes int64) {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemTotalBytes != nil {
			bytes = int64(*info.MemTotalBytes)
		}
	}
	return withinCgroups(os.DirFS("/"), bytes)
})

// withinCgroups lowers a size, which is 0 if unknown, to the limit of this process's cgroup and of each above it.
func withinCgroups(root fs.FS, bytes int64) int64 {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // only Linux has it
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(rest, ":")
		file, limitsMemory := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for group = path.Join("/", group); limitsMemory; group = path.Dir(group) {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", controller, group, file)) // absent, or "max", where there is no limit
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil && (bytes == 0 || limit < bytes) {
				bytes = limit
			}
			if group == "/" {
				break
			}
		}
	}
	return bytes
}
