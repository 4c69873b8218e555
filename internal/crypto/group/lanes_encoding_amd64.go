//go:build !purego

package group

import (
	"math/bits"
	"slices"

	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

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
	x, y, t, one := &w.point.X, &w.point.Y, &w.point.T, &w.one
	u1.Subtract(one, tmp.Square(s))
	u2.Add(one, tmp)
	v.Multiply(v.Square(u1), tmp.Broadcast(feD))
	v.Subtract(&w.zero, v.Add(v, ratio.Square(u2)))
	ratio.Multiply(ratio, v)

	// The root's sign does not matter: y uses it twice, and x is made positive.
	isSquare := w.inverseRoot(root, ratio)
	denX := u2.Multiply(root, u2)
	w.negateBy(x, x.Multiply(x.Add(s, s), denX))
	y.Multiply(u1, y.Multiply(y.Multiply(root, denX), v))
	yZero, _ := y.Classify()
	_, tNegative := t.Multiply(x, y).Classify()
	return ^isSquare | tNegative | yZero
}

func encodeInLanes(b []byte, points []*Point) []byte {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for chunk := range slices.Chunk(points, laneCount) {
		setLanes(&w.point, chunk)
		encodings := w.encode()
		for i := range chunk {
			var s field.Element
			encodings.Lane(i, &s)
			b = append(b, s.Bytes()...)
		}
	}
	return b
}

// encode follows Point.AppendTo, and spoils w.point.
func (w *workspace) encode() (s *field8.Element) {
	p, u1, u2, root, zInv, i, tmp := &w.point, &w.a, &w.b, &w.c, &w.d, &w.e, &w.f
	u1.Multiply(u1.Add(&p.Z, &p.Y), tmp.Subtract(&p.Z, &p.Y))
	u2.Multiply(&p.X, &p.Y)
	// The root's sign does not matter: zInv uses it twice, and s is made positive.
	w.inverseRoot(root, tmp.Multiply(u1, tmp.Square(u2)))
	den1, den := u1.Multiply(root, u1), u2.Multiply(root, u2)
	zInv.Multiply(zInv.Multiply(den1, den), &p.T)

	_, rotate := tmp.Multiply(&p.T, zInv).Classify()
	ix := root.Multiply(&p.X, i.Broadcast(sqrtM1))
	p.X.Take(rotate, tmp.Multiply(&p.Y, i))
	p.Y.Take(rotate, ix)
	den.Take(rotate, tmp.Multiply(den1, tmp.Broadcast(invSqrtAMinusD)))
	w.negateBy(&p.Y, tmp.Multiply(&p.X, zInv))
	s = den.Multiply(den, tmp.Subtract(&p.Z, &p.Y))
	w.negateBy(s, s)
	return s
}

// inverseRoot sets root to ±1/√ratio in the lanes where ratio is a nonzero square,
// which it returns, and to 0 where ratio is 0. It spoils ratio and w.h.
func (w *workspace) inverseRoot(root, ratio *field8.Element) (isSquare field8.Mask) {
	// ratio·root² is 1 or −1 if ratio is a nonzero square, and neither otherwise.
	tmp := &w.h
	root.Pow22523(ratio)
	ratio.Multiply(ratio, tmp.Square(root))
	right, _ := tmp.Subtract(ratio, &w.one).Classify()
	flipped, _ := tmp.Add(ratio, &w.one).Classify()
	root.Take(flipped, tmp.Multiply(root, tmp.Broadcast(sqrtM1)))
	return right | flipped
}

// negateBy negates v in the lanes where sign is negative. It spoils w.h.
func (w *workspace) negateBy(v, sign *field8.Element) {
	_, negative := sign.Classify()
	w.negate(v, negative)
}
