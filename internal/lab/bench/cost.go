package bench

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/meter"
	"github.com/tallyboard/tallyboard/internal/lab/player"
)

// cost is what the nodes and the clients used while the clock ran.
type cost struct {
	player.Cost
	clientCPU time.Duration
	// restarts counts the players that were started again, and so forgot what their nodes had used.
	restarts int
}

func costOf(statuses []player.Status, clientCPU time.Duration) *cost {
	c := &cost{clientCPU: clientCPU}
	for _, s := range statuses {
		c.Members, c.Hospitals = append(c.Members, s.Cost.Members...), append(c.Hospitals, s.Cost.Hospitals...)
		c.MemberDiskBytes += s.Cost.MemberDiskBytes
		c.PlayerCPU += s.Cost.PlayerCPU
		c.restarts += s.Restarts
	}
	return c
}

// combined returns the sums of the CPU times and of the bytes sent, and the greatest of each peak.
func combined(usages []meter.Usage) (all meter.Usage) {
	for _, u := range usages {
		all.CPU += u.CPU
		all.SentBytes += u.SentBytes
		all.PeakBytes = max(all.PeakBytes, u.PeakBytes)
		all.ChildPeakBytes = max(all.ChildPeakBytes, u.ChildPeakBytes)
	}
	return all
}

func mostSent(usages []meter.Usage) (bytes int64) {
	for _, u := range usages {
		bytes = max(bytes, u.SentBytes)
	}
	return bytes
}
