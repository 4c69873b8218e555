//go:build !purego

package group

import (
	"slices"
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
	m.buckets = slices.Grow(m.buckets[:0], n)[:n]
	m.buckets[0].Empty(&w.one)
	for b := 1; b < n; b++ {
		m.buckets[b] = m.buckets[0]
	}
	return m.buckets
}

func bestWidthInLanes(points int) int {
	if field8.IFMA {
		return min(bestWidth(points, laneCount), 8) // the buckets of wider ones take longer to fetch and to weigh than they save
	}
	return bestWidth(points, laneCount)
}

// termsTogether is how many are made ready at once. They stay in the second cache through all their windows.
const termsTogether = 2048

// sumTermsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func sumTermsInLanes(t *Terms, width int) extended {
	w, m := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(m)
	groups, each, d := windowGroups(width, laneCount), 1<<(width-1)+1, &m.digits
	buckets := m.empty(w, groups*each)
	d.width, d.windows = width, groups*laneCount
	for from := 0; from < len(t.points); from += termsTogether {
		n := min(termsTogether, len(t.points)-from)
		m.points = w.prepare(m.points, t.points[from:][:n])
		d.set(t.scalars[from:][:n])
		for g := range groups {
			field8.FillBuckets(buckets[g*each:], m.points, n, d.all[g*laneCount:], d.windows, &w.scratch)
		}
	}
	// Each lane joins its own windows, since a doubling takes half as long there.
	joined := &w.held[0]
	w.weigh(buckets[(groups-1)*each:])
	*joined = w.total
	for g := groups - 2; g >= 0; g-- {
		w.double(joined, laneCount*width)
		w.weigh(buckets[g*each:][:each])
		w.add(joined, &w.total)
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
