//go:build !purego

package group

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

var lanes = func() *accelerator {
	if !field8.Supported {
		return nil
	}
	a := &accelerator{
		decodeInLanes, encodeInLanes, windowSumsInLanes, maxWidth,
		addTableMultsInLanes, laneSums, combineInLanes, subsetSumsInLanes, fillBucketsInLanes,
		addEachInLanes, smallCombineInLanes,
	}
	if field8.IFMA {
		a.widest = 8 // the buckets of wider ones take longer to fetch than to multiply
	}
	return a
}()

// workspace keeps temporaries on the heap, where they are aligned to cache lines.
// It holds no pointer, because the allocator would put a header before it.
type workspace struct {
	a, b, c, d, e, f, g, h field8.Element
	zero, one, twoD        field8.Element // never changed
	point, running, total  field8.Quad
	scratch                field8.Scratch
}

var workspaces = sync.Pool{New: func() any {
	w := new(workspace)
	w.one.Broadcast(feOne)
	w.twoD.Broadcast(fe2D)
	return w
}}

func (w *workspace) setIdentity(v *field8.Quad) {
	v.X, v.Y, v.Z, v.T = w.zero, w.one, w.one, w.zero
}

// setLanes puts up to eight points in v, and the identity in any spare lanes.
func setLanes(v *field8.Quad, points []*Point) {
	for i := range laneCount {
		p := &identity
		if i < len(points) {
			p = points[i].get()
		}
		v.X.SetLane(i, &p.x)
		v.Y.SetLane(i, &p.y)
		v.Z.SetLane(i, &p.z)
		v.T.SetLane(i, &p.t)
	}
}

func lane(v *field8.Quad, i int) (p extended) {
	v.X.Lane(i, &p.x)
	v.Y.Lane(i, &p.y)
	v.Z.Lane(i, &p.z)
	v.T.Lane(i, &p.t)
	return p
}

// addAffine adds to v the points whose y − x, y + x and 2dxy are in w.e, w.f and w.g.
func (w *workspace) addAffine(v *field8.Quad) {
	if field8.IFMA {
		v.AddAffine(&w.e, &w.f, &w.g, &w.scratch)
		return
	}
	w.a.Subtract(&v.Y, &v.X)
	w.b.Add(&v.Y, &v.X)
	w.d.Add(&v.Z, &v.Z)
	w.c.Multiply(&v.T, &w.g)
	w.complete(v)
}

// add adds q to v.
func (w *workspace) add(v, q *field8.Quad) {
	if field8.IFMA {
		v.Add(q, &w.twoD, &w.scratch)
		return
	}
	w.c.Multiply(&v.T, &q.T)
	w.d.Multiply(&v.Z, &q.Z)
	w.a.Subtract(&v.Y, &v.X)
	w.b.Add(&v.Y, &v.X)
	w.e.Subtract(&q.Y, &q.X)
	w.f.Add(&q.Y, &q.X)
	w.d.Add(&w.d, &w.d)
	w.c.Multiply(&w.c, &w.twoD)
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

// double doubles v n times. A doubling does not read T, so only the last sets it.
func (w *workspace) double(v *field8.Quad, n int) {
	for range n {
		w.e.Add(&v.X, &v.Y)
		w.a.Square(&v.X)
		w.b.Square(&v.Y)
		w.c.Square(&v.Z)
		w.e.Square(&w.e)
		w.h.Add(&w.a, &w.b)
		w.c.Add(&w.c, &w.c)
		w.g.Subtract(&w.a, &w.b)
		w.e.Subtract(&w.h, &w.e)
		w.f.Add(&w.c, &w.g)
		v.Y.Multiply(&w.g, &w.h)
		v.X.Multiply(&w.e, &w.f)
		v.Z.Multiply(&w.f, &w.g)
	}
	v.T.Multiply(&w.e, &w.h)
}

// negate negates v in the given lanes. It spoils w.h.
func (w *workspace) negate(v *field8.Element, m field8.Mask) {
	v.Take(m, w.h.Subtract(&w.zero, v))
}
