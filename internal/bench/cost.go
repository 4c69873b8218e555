package bench

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/bench/meter"
	"github.com/tallyboard/tallyboard/internal/local"
)

// cost is what the nodes and the clients used while the clock ran.
type cost struct {
	members, hospitals []meter.Usage
	clientCPU          time.Duration
	memberDiskBytes    int64 // the growth of all members' data, models aside
}

// gauges measure the nodes on this machine, and the clients in this process.
type gauges struct {
	consortium         *local.Consortium
	members, hospitals []int // process ids
	meter              *meter.Meter
	diskBytes          int64
}

func startGauges(c *local.Consortium) (_ *gauges, err error) {
	g := &gauges{consortium: c, members: pids(c.Members), hospitals: pids(c.Hospitals), diskBytes: diskBytes(c.Members)}
	g.meter, err = meter.Start(slices.Concat(g.members, g.hospitals))
	return g, err
}

func (g *gauges) stop() (*cost, error) {
	usage, own, err := g.meter.Stop()
	c := &cost{clientCPU: own, memberDiskBytes: diskBytes(g.consortium.Members) - g.diskBytes}
	for _, pid := range g.members {
		c.members = append(c.members, usage[pid])
	}
	for _, pid := range g.hospitals {
		c.hospitals = append(c.hospitals, usage[pid])
	}
	return c, err
}

func pids(nodes []*local.Node) (ids []int) {
	for _, n := range nodes {
		ids = append(ids, n.PID())
	}
	return ids
}

// diskBytes adds up the files of running members, which may remove one at any moment.
func diskBytes(members []*local.Node) (total int64) {
	for _, n := range members {
		filepath.WalkDir(n.Data(), func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil
			}
			if path == filepath.Join(n.Data(), "models") {
				return fs.SkipDir
			}
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				total += info.Size()
			}
			return nil
		})
	}
	return total
}

// combined returns the sum of the CPU times, and the greatest of each peak.
func combined(usages []meter.Usage) (all meter.Usage) {
	for _, u := range usages {
		all.CPU += u.CPU
		all.PeakBytes = max(all.PeakBytes, u.PeakBytes)
		all.ChildPeakBytes = max(all.ChildPeakBytes, u.ChildPeakBytes)
	}
	return all
}
