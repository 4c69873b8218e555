//go:build !purego

package group

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// bucketMemory is that of one multiplication.
type bucketMemory struct {
	buckets []field8.Bucket
	points  []field8.Affine
	digits  digits
}

var bucketMemories = sync.Pool{New: func() any { return new(bucketMemory) }}

// empty returns n buckets that hold the identity.
func (m *bucketMemory) empty(w *workspace, n int) []field8.Bucket {
	m.buckets = roomFor(m.buckets, n)
	w.empty(m.buckets)
	return m.buckets
}

func (w *workspace) empty(buckets []field8.Bucket) {
	buckets[0].Empty(&w.one)
	for b := 1; b < len(buckets); b++ {
		copy(buckets[b][:], buckets[0][:])
	}
}

func bestWidthInLanes(points int) int {
	if field8.IFMA {
		return min(bestWidth(points, laneCount), 8) // the buckets of wider ones take longer to fetch and to weigh than they save
	}
	return bestWidth(points, laneCount)
}

// termsTogether is how many are made ready at once. They stay in the second cache through all their windows.
const termsTogether = 4096

// sumTermsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func sumTermsInLanes(t *Terms, width int) extended {
	w, m := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(m)
	groups, each, d := windowGroups(width, laneCount), 1<<(width-1)+1, &m.digits
	d.width, d.windows = width, groups*laneCount
	// If the terms are all one part, the groups of windows take turns in the same buckets.
	sets := 1
	if len(t.points) > termsTogether {
		sets = groups
	}
	m.buckets = roomFor(m.buckets, sets*each)
	// Each lane joins its own windows, since a doubling takes half as long there.
	joined := &w.held[0]
	w.setIdentity(joined)
	for from := 0; from < len(t.points); from += termsTogether {
		to := min(from+termsTogether, len(t.points))
		m.points = w.prepare(m.points, t.points[from:to])
		d.set(t.scalars[from:to])
		for g := groups - 1; g >= 0; g-- {
			buckets := m.buckets[g%sets*each:][:each]
			if from == 0 {
				w.empty(buckets)
			}
			field8.FillBuckets(buckets, m.points, to-from, d.all[g*laneCount:], d.windows, &w.scratch)
			if to < len(t.points) {
				continue
			}
			w.weigh(buckets)
			w.add(joined, &w.total)
			if g > 0 {
				w.double(joined, laneCount*width)
			}
		}
	}
	var sums [laneCount]extended
	for i := range sums {
		sums[i] = lane(joined, i)
	}
	return join(sums[:], width)
}

// weigh sets w.total to Σ b·buckets[b]. It spoils w.point and w.running.
func (w *workspace) weigh(buckets []field8.Bucket) {
	w.setIdentity(&w.running)
	w.setIdentity(&w.total)
	for b := len(buckets) - 1; b > 0; b-- {
		w.point.SetCached(&buckets[b], &w.twoD)
		w.running.AddCached(&w.point, false, &w.scratch)
		w.add(&w.total, &w.running)
	}
}

func rowsOf(bucket *[laneCount]field8.Row) (rows [laneCount]*field8.Row) {
	for i := range rows {
		rows[i] = &bucket[i]
	}
	return rows
}
