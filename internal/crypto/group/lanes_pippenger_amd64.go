//go:build !purego

package group

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// bucketMemory is that of one multiplication. A batch of reports needs megabytes.
type bucketMemory struct {
	buckets []field8.Bucket
	points  []field8.Affine
}

var bucketMemories = sync.Pool{New: func() any { return new(bucketMemory) }}

// empty returns n buckets that hold the identity.
func (m *bucketMemory) empty(w *workspace, n int) []field8.Bucket {
	m.buckets = slices.Grow(m.buckets[:0], n)[:n]
	m.buckets[0].Empty(&w.one)
	for b := 1; b < n; b++ {
		m.buckets[b] = m.buckets[0]
	}
	return m.buckets
}

// sumWindowsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func sumWindowsInLanes(points []*Point, d digits) extended {
	w, memory := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(memory)
	memory.points = w.prepare(memory.points, points)
	// Each lane joins its own windows, since a doubling takes half as long there.
	joined := &w.held[0]
	w.setIdentity(joined)
	for first := d.windows - laneCount; first >= 0; first -= laneCount {
		buckets := memory.empty(w, 1<<(d.width-1)+1)
		field8.FillBuckets(buckets, memory.points, len(points), d.all[first:], d.windows, &w.scratch)
		w.weigh(buckets)
		w.add(joined, &w.total)
		if first > 0 {
			w.double(joined, laneCount*d.width)
		}
	}
	var sums [laneCount]extended
	for i := range sums {
		sums[i] = lane(joined, i)
	}
	return join(sums[:], d.width)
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
