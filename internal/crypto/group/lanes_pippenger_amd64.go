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
	m.buckets[0].Empty(&w.one)
	for b := 1; b < n; b++ {
		copy(m.buckets[b][:], m.buckets[0][:])
	}
	return m.buckets
}

// sumTermsInLanes gives each of eight windows a lane and its own buckets, so that lanes never meet in a bucket.
// Bucket 0 swallows the digits that are 0. All terms go through one group of windows before the next, so that only its buckets need be in the cache.
func sumTermsInLanes(t *Terms, width int) extended {
	w, m := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(m)
	groups, d := windowGroups(width, laneCount), &m.digits
	d.width, d.windows = width, groups*laneCount
	d.set(t.scalars)
	m.points = w.prepare(m.points, t.points)
	// Each lane joins its own windows, since a doubling takes half as long there.
	joined := &w.held[0]
	w.setIdentity(joined)
	for g := groups - 1; g >= 0; g-- {
		buckets := m.empty(w, 1<<(width-1)+1)
		field8.FillBuckets(buckets, m.points, t.Len(), d.all[min(g*laneCount, len(d.all)):], d.windows, &w.scratch)
		w.weigh(buckets)
		w.add(joined, &w.total)
		if g > 0 {
			w.double(joined, laneCount*width)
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
