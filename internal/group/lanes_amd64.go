//go:build !purego

package group

import (
	"math/bits"
	"slices"
	"sync"

	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/group/field8"
)

var lanes = func() *accelerator {
	if !field8.Supported {
		return nil
	}
	return &accelerator{decodeInLanes, windowSumsInLanes}
}()

// workspace keeps temporaries on the heap, where they are aligned to cache lines.
// It holds no pointer, because the allocator would put a header before it.
type workspace struct {
	a, b, c, d, e, f, g, h field8.Element
	point, running, total  field8.Quad
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func decodeInLanes(dst []*Point, b []byte) (good int) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for chunk := range slices.Chunk(dst, laneCount) {
		var bad field8.Mask
		for i := range laneCount {
			var s field.Element // spare lanes decode the identity
			if i < len(chunk) && !parseEncoding(&s, b[(good+i)*PointSize:][:PointSize]) {
				bad |= 1 << i
			}
			w.a.SetLane(i, &s)
		}
		bad |= w.decode()
		for i, p := range chunk[:min(len(chunk), bits.TrailingZeros8(uint8(bad)))] {
			w.point.X.Lane(i, &p.e.x)
			w.point.Y.Lane(i, &p.e.y)
			w.point.T.Lane(i, &p.e.t)
			p.e.z, p.isSet = *feOne, true
			good++
		}
		if bad != 0 {
			break
		}
	}
	return good
}

// decode follows Point.Decode, from s in w.a to w.point, and returns the lanes
// that hold no element.
func (w *workspace) decode() (bad field8.Mask) {
	s, u1, u2, v, root, ratio, tmp := &w.a, &w.b, &w.c, &w.d, &w.e, &w.f, &w.g
	x, y, t, one := &w.point.X, &w.point.Y, &w.point.T, w.point.Z.Broadcast(feOne)
	var zero field8.Element
	u1.Subtract(one, tmp.Square(s))
	u2.Add(one, tmp)
	v.Multiply(v.Square(u1), tmp.Broadcast(feD))
	v.Subtract(&zero, v.Add(v, ratio.Square(u2)))
	ratio.Multiply(ratio, v)

	// ratio·root² is 1 or −1 if ratio is a nonzero square, and neither otherwise.
	// The root's sign does not matter: y uses it twice, and x is made positive.
	root.Pow22523(ratio)
	ratio.Multiply(ratio, tmp.Square(root))
	right, _ := tmp.Subtract(ratio, one).Classify()
	flipped, _ := tmp.Add(ratio, one).Classify()
	root.Take(flipped, tmp.Multiply(root, tmp.Broadcast(sqrtM1)))

	denX := u2.Multiply(root, u2)
	x.Multiply(x.Add(s, s), denX)
	_, negative := x.Classify()
	x.Take(negative, tmp.Subtract(&zero, x))
	y.Multiply(u1, y.Multiply(y.Multiply(root, denX), v))
	yZero, _ := y.Classify()
	_, tNegative := t.Multiply(x, y).Classify()
	return ^(right | flipped) | tNegative | yZero
}

// windowSumsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func windowSumsInLanes(points []affine, d digits) []extended {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	sums := make([]extended, 0, d.windows)
	buckets := make([][laneCount]field8.Row, 1<<(d.width-1)+1)
	for first := 0; first < d.windows; first += laneCount {
		for b := range buckets {
			for i := range laneCount {
				buckets[b][i] = field8.Row{Y: *feOne, Z: *feOne}
			}
		}
		// Buckets are picked and fetched a few points before they are needed.
		const ahead = 4
		var picks [ahead]pick
		for k := range len(points) + ahead {
			p := &picks[k%ahead]
			if k >= ahead {
				w.point.Gather(&p.rows)
				w.addAffine(&points[k-ahead], p.negative)
				w.point.Scatter(&p.rows)
			}
			if k < len(points) {
				p.set(buckets, (*[laneCount]int16)(d.of(k)[first:]))
				field8.Prefetch(&p.rows, &points[k].sum)
			}
		}
		w.weigh(buckets)
		for i := range laneCount {
			var sum extended
			w.total.X.Lane(i, &sum.x)
			w.total.Y.Lane(i, &sum.y)
			w.total.Z.Lane(i, &sum.z)
			w.total.T.Lane(i, &sum.t)
			sums = append(sums, sum)
		}
	}
	return sums
}

// pick is where one point goes in each lane.
type pick struct {
	rows     [laneCount]*field8.Row
	negative field8.Mask
}

func (p *pick) set(buckets [][laneCount]field8.Row, digits *[laneCount]int16) {
	var negative field8.Mask
	for i, digit := range digits {
		sign := digit >> 15
		p.rows[i] = &buckets[(digit^sign)-sign][i]
		negative |= field8.Mask(sign) & (1 << i)
	}
	p.negative = negative
}

// weigh sets w.total to Σ b·buckets[b].
func (w *workspace) weigh(buckets [][laneCount]field8.Row) {
	w.total = field8.Quad{}
	w.total.Y.Broadcast(feOne)
	w.total.Z.Broadcast(feOne)
	w.running = w.total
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

// addAffine adds q to w.point, or in the negative lanes subtracts it.
func (w *workspace) addAffine(q *affine, negative field8.Mask) {
	v := &w.point
	var minusT2D field.Element
	w.e.Choose(negative, &q.sum, &q.diff)
	w.f.Choose(negative, &q.diff, &q.sum)
	w.g.Choose(negative, minusT2D.Negate(&q.t2d), &q.t2d)
	w.a.Subtract(&v.Y, &v.X)
	w.b.Add(&v.Y, &v.X)
	w.d.Add(&v.Z, &v.Z)
	w.c.Multiply(&v.T, &w.g)
	w.complete(v)
}

// add adds q to v.
func (w *workspace) add(v, q *field8.Quad) {
	w.c.Multiply(&v.T, &q.T)
	w.d.Multiply(&v.Z, &q.Z)
	w.a.Subtract(&v.Y, &v.X)
	w.b.Add(&v.Y, &v.X)
	w.e.Subtract(&q.Y, &q.X)
	w.f.Add(&q.Y, &q.X)
	w.d.Add(&w.d, &w.d)
	w.c.Multiply(&w.c, w.g.Broadcast(fe2D))
	w.complete(v)
}

// complete ends an addition, given c and d, and the factors of a and b in a, e
// and b, f.
func (w *workspace) complete(v *field8.Quad) {
	w.a.Multiply(&w.a, &w.e)
	w.b.Multiply(&w.b, &w.f)
	w.f.Subtract(&w.d, &w.c)
	w.g.Add(&w.d, &w.c)
	w.e.Subtract(&w.b, &w.a)
	w.h.Add(&w.b, &w.a)
	v.Z.Multiply(&w.f, &w.g)
	v.X.Multiply(&w.e, &w.f)
	v.Y.Multiply(&w.g, &w.h)
	v.T.Multiply(&w.e, &w.h)
}
