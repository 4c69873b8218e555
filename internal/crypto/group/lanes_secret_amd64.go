//go:build !purego

package group

import (
	"slices"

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

// addTableMultsInLanes holds a row of the table with an entry in each lane, so
// that looking up eight digits is one permutation.
func addTableMultsInLanes(dst []*Point, d digits, t *Table) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	chunks := slices.Collect(slices.Chunk(dst, laneCount))
	sums := make([]field8.Quad, len(chunks))
	for c, chunk := range chunks {
		setLanes(&sums[c], chunk)
	}
	diff, sum, t2d := &w.point.X, &w.point.Y, &w.point.T
	for window := range d.windows {
		setEntries(&w.point, t.multiples[8*window:])
		for c := range sums {
			var l laneDigits
			l.set(&d, c*laneCount, window)
			w.e.Permute(diff, &l.entry).Take(l.zero, &w.one)
			w.f.Permute(sum, &l.entry).Take(l.zero, &w.one)
			w.g.Permute(t2d, &l.entry).Take(l.zero, &w.zero)
			w.negate(&w.g, l.negative)
			w.h = w.e
			w.e.Take(l.negative, &w.f)
			w.f.Take(l.negative, &w.h)
			w.addAffine(&sums[c])
		}
	}
	for k, p := range dst {
		p.put(lane(&sums[k/laneCount], k%laneCount))
	}
}

// laneSums is Straus's method: the points of a lane share its doublings.
func laneSums(d digits, points []*Point) (sums [laneCount]Point) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	tables := make([][8]field8.Quad, (len(points)+laneCount-1)/laneCount)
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

// subsetSumsInLanes gives each subset a lane. It holds a row of the basis in two
// halves, with an entry in each lane, so that looking up eight sums is one permutation.
func subsetSumsInLanes(subsets [][]uint64, b *Basis) []Point {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	sums := make([]field8.Quad, (len(subsets)+laneCount-1)/laneCount)
	for c := range sums {
		w.setIdentity(&sums[c])
	}
	low, high := &w.point, &w.running
	words := make([][laneCount]uint64, len(sums))
	for row := range b.rows(subsets[0]) {
		if row%16 == 0 {
			for k, bits := range subsets {
				words[k/laneCount][k%laneCount] = bits[row/16]
			}
		}
		setEntries(low, b.sums[16*row:])
		setEntries(high, b.sums[16*row+laneCount:])
		shift := uint(row % 16 * 4)
		for c := range sums {
			w.e.LookUp(&low.X, &high.X, &words[c], shift)
			w.f.LookUp(&low.Y, &high.Y, &words[c], shift)
			w.g.LookUp(&low.T, &high.T, &words[c], shift)
			w.addAffine(&sums[c])
		}
	}
	points := make([]Point, len(subsets))
	for k := range points {
		points[k].put(lane(&sums[k/laneCount], k%laneCount))
	}
	return points
}

// setEntries puts eight entries of a table in v: y − x in X, y + x in Y, 2dxy in T.
func setEntries(v *field8.Quad, entries []affine) {
	for k := range laneCount {
		v.X.SetLane(k, &entries[k].diff)
		v.Y.SetLane(k, &entries[k].sum)
		v.T.SetLane(k, &entries[k].t2d)
	}
}
