//go:build !purego

package group

import (
	"slices"
	"sync"

	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

var bucketMemory = sync.Pool{New: func() any { return new([][laneCount]field8.Row) }}

// windowSumsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func windowSumsInLanes(points []affine, d digits) []extended {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	sums := make([]extended, 0, d.windows)
	memory := bucketMemory.Get().(*[][laneCount]field8.Row)
	defer bucketMemory.Put(memory)
	*memory = slices.Grow((*memory)[:0], 1<<(d.width-1)+1)
	buckets := (*memory)[:1<<(d.width-1)+1]
	for first := 0; first < d.windows; first += laneCount {
		emptyBuckets(buckets)
		// Buckets are picked and fetched a few points before they are needed.
		const ahead = 4
		var picks [ahead]pick
		for k := range len(points) + ahead {
			p := &picks[k%ahead]
			if k >= ahead {
				w.point.Gather(&p.rows)
				w.setAffine(&points[k-ahead], p.negative)
				w.addAffine(&w.point)
				w.point.Scatter(&p.rows)
			}
			if k < len(points) {
				p.negative = field8.Pick(&p.rows, &buckets[0], (*[laneCount]int16)(d.of(k)[first:]))
				field8.Prefetch(&p.rows, &points[k].sum)
			}
		}
		w.weigh(buckets)
		for i := range laneCount {
			sums = append(sums, lane(&w.total, i))
		}
	}
	return sums
}

// pick is where one point goes in each lane.
type pick struct {
	rows     [laneCount]*field8.Row
	negative field8.Mask
}

// weigh sets w.total to Σ b·buckets[b].
func (w *workspace) weigh(buckets [][laneCount]field8.Row) {
	w.setIdentity(&w.total)
	w.setIdentity(&w.running)
	for b := len(buckets) - 1; b > 0; b-- {
		var rows [laneCount]*field8.Row
		for i := range rows {
			rows[i] = &buckets[b][i]
		}
		w.point.Gather(&rows)
		w.add(&w.running, &w.point)
		w.add(&w.total, &w.running)
	}
}

// setAffine readies q for addAffine, or in the negative lanes −q.
func (w *workspace) setAffine(q *affine, negative field8.Mask) {
	var minusT2D field.Element
	w.e.Choose(negative, &q.sum, &q.diff)
	w.f.Choose(negative, &q.diff, &q.sum)
	w.g.Choose(negative, minusT2D.Negate(&q.t2d), &q.t2d)
}
