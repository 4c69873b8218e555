//go:build !purego

package group

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

func addEachInLanes(sums, points []*Point) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for first := 0; first < len(sums); first += laneCount {
		end := min(first+laneCount, len(sums))
		setLanes(&w.total, sums[first:end])
		setLanes(&w.point, points[first:end])
		w.add(&w.total, &w.point)
		putLanes(sums[first:end], &w.total)
	}
}

// smallCombineInLanes follows Point.VarTimeSmallMult. All lanes have the same factors.
func smallCombineInLanes(dst []Point, factors []int64, columns [][]Point) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	signed := make([][2]field8.Quad, len(factors)) // each point, and its negative
	for first := 0; first < len(dst); first += laneCount {
		end := min(first+laneCount, len(dst))
		var used uint64
		for t, factor := range factors {
			p, minus := &signed[t][0], &signed[t][1]
			setLanes(p, pointers(columns[t][first:end]))
			minus.Y, minus.Z = p.Y, p.Z
			minus.X.Subtract(&w.zero, &p.X)
			minus.T.Subtract(&w.zero, &p.T)
			added, subtracted := nonAdjacentForm(factor)
			used |= added | subtracted
		}
		w.setIdentity(&w.total)
		for bit := bits.Len64(used) - 1; bit >= 0; bit-- {
			w.double(&w.total, 1)
			for t, factor := range factors {
				if added, subtracted := nonAdjacentForm(factor); (added|subtracted)>>bit&1 == 1 {
					w.add(&w.total, &signed[t][subtracted>>bit&1])
				}
			}
		}
		for i := range end - first {
			dst[first+i].put(lane(&w.total, i))
		}
	}
}
