//go:build !purego

package group

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// bucketMemory is that of one multiplication. A batch of reports needs megabytes.
type bucketMemory struct {
	buckets [][laneCount]field8.Row
	points  []field8.Affine
}

var bucketMemories = sync.Pool{New: func() any { return new(bucketMemory) }}

// empty returns n buckets that hold the identity. It spoils w.point.
func (m *bucketMemory) empty(w *workspace, n int) [][laneCount]field8.Row {
	m.buckets = slices.Grow(m.buckets[:0], n)[:n]
	w.setIdentity(&w.point)
	w.point.Scatter(new(rowsOf(&m.buckets[0])))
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
func (w *workspace) weigh(buckets [][laneCount]field8.Row) {
	// The running sum is cached once, for the total and for the next bucket.
	running, next := &w.running, &w.point
	w.setIdentity(&w.total)
	for b := len(buckets) - 1; b > 0; b-- {
		next.Gather(new(rowsOf(&buckets[b])))
		if b < len(buckets)-1 {
			next.AddCached(running, false, &w.scratch)
		}
		running, next = next, running
		running.Cache(&w.twoD)
		w.total.AddCached(running, false, &w.scratch)
	}
}

func rowsOf(bucket *[laneCount]field8.Row) (rows [laneCount]*field8.Row) {
	for i := range rows {
		rows[i] = &bucket[i]
	}
	return rows
}
