//go:build !purego

package group

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// elligatorInLanes is [elligator] for each 32 bytes of b.
func elligatorInLanes(dst []*Point, b []byte) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var k elligatorConstants
	k.minusOne.Subtract(&w.zero, &w.one)
	k.oneMinusDSq.Broadcast(oneMinusDSq)
	k.dMinusOneSq.Broadcast(dMinusOneSq)
	k.sqrtADMinusOne.Broadcast(sqrtADMinusOne)
	for points := range slices.Chunk(dst, rootsTogether) {
		n := (len(points) + laneCount - 1) / laneCount
		for c := range n {
			t, r, u, v := &w.held[c].X, &w.held[c].Y, &w.held[c].Z, &w.held[c].T
			t.SetBytes(b)
			b = b[min(len(b), laneCount*32):]
			r.Multiply(&w.sqrtM1, r.Square(t))
			u.Multiply(u.Add(r, &w.one), &k.oneMinusDSq)
			v.Multiply(v.Subtract(&k.minusOne, v.Multiply(r, &w.curveD)), w.g.Add(r, &w.curveD))
			w.powers.Base[c].Multiply(u, v)
		}
		w.powers.Raise(n)
		for c := range n {
			w.finishElligator(c, &k)
			putLanes(points[c*laneCount:], &w.point)
		}
	}
}

type elligatorConstants struct{ minusOne, oneMinusDSq, dMinusOneSq, sqrtADMinusOne field8.Element }

// finishElligator sets w.point, once uv has been raised to its power.
func (w *workspace) finishElligator(c int, k *elligatorConstants) {
	t, r, u, v := &w.held[c].X, &w.held[c].Y, &w.held[c].Z, &w.held[c].T
	s, n, tmp := &w.powers.Power[c], &w.powers.Base[c], &w.g
	// This is SQRT_RATIO_M1 of RFC 9496, section 4.2.
	s.Multiply(s, u)
	check := n.Multiply(v, tmp.Square(s))
	right, _ := tmp.Subtract(check, u).Classify()
	flipped, _ := tmp.Add(check, u).Classify()
	turned, _ := tmp.Add(check, tmp.Multiply(u, &w.sqrtM1)).Classify()
	s.Take(flipped|turned, tmp.Multiply(s, &w.sqrtM1))
	w.negateBy(s, s)

	wasSquare := right | flipped
	w.negateBy(tmp, tmp.Multiply(s, t))
	s.Take(^wasSquare, tmp.Subtract(&w.zero, tmp))
	n.Subtract(r, &w.one)
	n.Multiply(n, r.Take(wasSquare, &k.minusOne))
	n.Subtract(n.Multiply(n, &k.dMinusOneSq), v)

	w0, w1, w2, w3 := &w.a, &w.b, &w.d, &w.f
	w0.Multiply(w0.Add(s, s), v)
	w1.Multiply(n, &k.sqrtADMinusOne)
	w2.Subtract(&w.one, tmp.Square(s))
	w3.Add(&w.one, tmp)
	w.point.X.Multiply(w0, w3)
	w.point.Y.Multiply(w1, w2)
	w.point.Z.Multiply(w3, w1)
	w.point.T.Multiply(w0, w2)
}
