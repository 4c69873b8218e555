//go:build !purego

package group

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// fillBucketsInLanes gives each list a lane. A spare bucket swallows the points
// that come after the end of a list.
func fillBucketsInLanes(buckets []Point, stride int, indices [][]uint16, b *Basis) {
	w, memory := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(memory)
	spare := len(buckets) / stride
	for first := 0; first < len(indices); first += laneCount {
		lists, longest := indices[first:min(first+laneCount, len(indices))], 0
		for _, list := range lists {
			longest = max(longest, len(list))
		}
		digits, rows := slices.Repeat([]int16{int16(spare)}, laneCount*longest), memory.empty(w, spare+1)
		for k, list := range lists {
			for i, index := range list {
				// The assembly checks no bounds.
				digits[i*laneCount+k] = int16(min(int(index), spare))
			}
		}
		field8.FillBuckets(rows, b.singles(w), longest, digits, laneCount, &w.scratch)
		for index := range spare {
			w.point.SetSums(&rows[index])
			for k := range laneCount {
				buckets[index*stride+first+k].put(lane(&w.point, k))
			}
		}
	}
}
