//go:build !purego

package group

import "github.com/tallyboard/tallyboard/internal/crypto/group/field8"

// fillBucketsInLanes gives each list a lane. A spare bucket swallows the points
// that come after the end of a list.
func fillBucketsInLanes(buckets []Point, stride int, indices [][]uint16, b *Basis) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	spare := len(buckets) / stride
	rows := make([][laneCount]field8.Row, spare+1)
	for first := 0; first < len(indices); first += laneCount {
		var lists [laneCount][]uint16
		copy(lists[:], indices[first:])
		longest := 0
		for _, list := range lists {
			longest = max(longest, len(list))
		}
		emptyBuckets(rows)
		for i := range longest {
			var picked [laneCount]*field8.Row
			for k, list := range lists {
				picked[k] = &rows[spare][k]
				if i < len(list) {
					picked[k] = &rows[list[i]][k]
				}
			}
			w.point.Gather(&picked)
			w.setAffine(b.point(i), 0)
			w.addAffine(&w.point)
			w.point.Scatter(&picked)
		}
		for index := range spare {
			for k, row := range rows[index] {
				buckets[index*stride+first+k].put(extended{row.X, row.Y, row.Z, row.T})
			}
		}
	}
}

func emptyBuckets(buckets [][laneCount]field8.Row) {
	for b := range buckets {
		for i := range laneCount {
			buckets[b][i] = field8.Row{Y: *feOne, Z: *feOne}
		}
	}
}
