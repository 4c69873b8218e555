//go:build !purego

package group

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// The digits here are secret. They reach the arithmetic only as masks and
// permutations, and never decide a branch or an address.

// laneDigits is one window's digit, from −7 to 8, of each of eight scalars.
type laneDigits struct {
	entry          [laneCount]uint8 // its size less 1, modulo 8
	zero, negative field8.Mask
}

// set reads the scalars from first on, and gives any spare lanes 0.
func (l *laneDigits) set(d *digits, first, window int) {
	var zero, negative field8.Mask
	for i := range laneCount {
		var digit int16
		if at := (first+i)*d.windows + window; at < len(d.all) {
			digit = d.all[at]
		}
		sign := digit >> 15
		entry := (digit ^ sign) - sign - 1
		l.entry[i] = uint8(entry & 7)
		zero |= field8.Mask(entry>>15) & (1 << i)
		negative |= field8.Mask(sign) & (1 << i)
	}
	l.zero, l.negative = zero, negative
}

// wanting returns the lanes whose digit is plus or minus entry + 1.
func (l *laneDigits) wanting(entry uint8) (m field8.Mask) {
	for i, e := range l.entry {
		m |= field8.Mask((uint16(e^entry)-1)>>8) & (1 << i)
	}
	return m &^ l.zero
}

// laneSums is Straus's method: the points of a lane share its doublings.
func laneSums(d digits, points []*Point) (sums [laneCount]Point) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	tables := spareTables.Take((len(points) + laneCount - 1) / laneCount)
	defer spareTables.Give(tables)
	for c := range tables {
		multiples := &tables[c]
		setLanes(&multiples[0], points[c*laneCount:])
		for k := 1; k < len(multiples); k++ {
			multiples[k] = multiples[k-1]
			w.add(&multiples[k], &multiples[0])
		}
	}
	w.setIdentity(&w.total)
	for window := d.windows - 1; window >= 0; window-- {
		w.double(&w.total, d.width)
		for c := range tables {
			var l laneDigits
			l.set(&d, c*laneCount, window)
			w.add(&w.total, w.lookUp(&tables[c], &l))
		}
	}
	for i := range sums {
		sums[i].put(lane(&w.total, i))
	}
	return sums
}

func doublingsInLanes(p *Point, n int) (shifted [laneCount]Point) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	shifted[0] = *p
	setLanes(&w.total, []*Point{p})
	for i := 1; i < len(shifted); i++ {
		w.double(&w.total, n)
		shifted[i].put(lane(&w.total, 0))
	}
	return shifted
}

// lookUp returns each lane's digit times multiples[0]. It reads every multiple.
func (w *workspace) lookUp(multiples *[8]field8.Quad, l *laneDigits) *field8.Quad {
	v := &w.point
	w.setIdentity(v)
	for k := range multiples {
		m, q := l.wanting(uint8(k)), &multiples[k]
		v.X.Take(m, &q.X)
		v.Y.Take(m, &q.Y)
		v.Z.Take(m, &q.Z)
		v.T.Take(m, &q.T)
	}
	w.negate(&v.X, l.negative)
	w.negate(&v.T, l.negative)
	return v
}
