//go:build !purego

package field8

// IndexBits returns how many bits name an entry of a table.
func IndexBits() int {
	if Narrow() {
		return 6
	}
	return 5
}

// Tables each hold 2^[IndexBits] points, in the form that this processor looks up fastest.
// A look-up picks in registers, so the cache shows nothing of its index.
type Tables struct {
	whole  [][4]Affine // with AVX-512, which picks among whole limbs
	sliced []sliced    // with AVX2, which picks quickly only among bytes
}

// sliced has byte b of the encodings of an entry's three elements at [b][entry]. The lowest bits of the first two are
// flipped, so that zeros stand for the identity.
type sliced [3 * 32][64]byte

// NewTables returns n tables that have yet to be set.
func NewTables(n int) Tables {
	if Narrow() {
		return Tables{sliced: make([]sliced, n)}
	}
	return Tables{whole: make([][4]Affine, n)}
}

// Len returns how many there are.
func (t Tables) Len() int { return len(t.whole) + len(t.sliced) }

// Set fills table i with the first of some points, as far as those go.
func (t Tables) Set(i int, points []Affine) {
	if !Narrow() {
		copy(t.whole[i][:], points)
		return
	}
	var encoded [Lanes * 32]byte
	for c := range min(len(points), 1<<IndexBits()/Lanes) {
		for n, v := range [...]*Element{&points[c].Diff, &points[c].Sum, &points[c].T2D} {
			v.AppendTo(encoded[:0], Lanes)
			for b := range 32 {
				to := (*[Lanes]byte)(t.sliced[i][32*n+b][c*Lanes:])
				to[0], to[1], to[2], to[3] = encoded[b], encoded[32+b], encoded[64+b], encoded[96+b]
				to[4], to[5], to[6], to[7] = encoded[128+b], encoded[160+b], encoded[192+b], encoded[224+b]
			}
		}
		for entry := c * Lanes; entry < (c+1)*Lanes; entry++ {
			t.sliced[i][0][entry] ^= 1
			t.sliced[i][32][entry] ^= 1
		}
	}
}

// BeginLookUps puts the points in the form that [Tables.Add] keeps them in, which with IFMA is that of a [Bucket].
func (q *Quad) BeginLookUps(s *Scratch) {
	if IFMA {
		s.other.Diff.Subtract(&q.Y, &q.X)
		q.Y.Add(&q.Y, &q.X)
		q.X = s.other.Diff
	}
}

// EndLookUps undoes that. With IFMA it leaves every coordinate doubled, which is the same point.
func (q *Quad) EndLookUps(s *Scratch) {
	if IFMA {
		q.BeginLookUps(s)
		q.Z.Add(q.Z.Add(&q.Z, &zero), &q.Z) // the first carries it
		q.T.Add(&q.T, &q.T)
	}
}

// Add reads an index and one more bit from from[c][k], starting at shift, for each lane k of each sums[c].
// If that bit is 1 it negates the lane. Then it adds that entry of table i.
func (t Tables) Add(sums []Quad, i int, from [][Lanes]uint64, shift uint, s *Scratch) {
	switch {
	case IFMA:
		addLookedUp(&sums[0], len(sums), &t.whole[i], &from[:len(sums)][0], shift, s)
	case avx512:
		for c := range sums {
			lookUpAVX512(&s.other, &sums[c], &t.whole[i], &from[c], shift)
			addAffineAVX512(&sums[c], &s.other, s)
		}
	default:
		for c := range sums {
			negateAVX2(&sums[c], &from[c], 57-shift)
			t.addPicked(sums, c, i, from, shift, 63, s)
		}
	}
}

// AddOrNot adds entry from[c][k] of table i to each lane k of each sums[c], or nothing where that is 64. It needs [Narrow].
func (t Tables) AddOrNot(sums []Quad, i int, from [][Lanes]uint64, s *Scratch) {
	for c := range sums {
		t.addPicked(sums, c, i, from, 0, 127, s)
	}
}

// addPicked must be called for each c in turn, since it looks up for four at once.
func (t Tables) addPicked(sums []Quad, c, i int, from [][Lanes]uint64, shift uint, mask uint64, s *Scratch) {
	if c%len(s.picked) == 0 {
		copy(s.from[:], from[c:])
		lookUpAVX2(&s.picked, &t.sliced[i], &s.from, shift, mask)
	}
	addAffineAVX2(&sums[c], &s.picked[c%len(s.picked)], s)
}

//go:noescape
func addLookedUp(sums *Quad, n int, entries *[4]Affine, from *[Lanes]uint64, shift uint, s *Scratch)

// lookUpAVX512 sets each lane of v to the entry that [Tables.Add] picks for it. It negates q in the lanes where that does.
//
//go:noescape
func lookUpAVX512(v *Affine, q *Quad, entries *[4]Affine, from *[Lanes]uint64, shift uint)

// lookUpAVX2 sets each lane of v to the entry that from>>shift&mask names.
//
//go:noescape
func lookUpAVX2(v *[4]Affine, entries *sliced, from *[4][Lanes]uint64, shift uint, mask uint64)

// negateAVX2 negates the lanes in which from<<shift has its top bit set.
//
//go:noescape
func negateAVX2(q *Quad, from *[Lanes]uint64, shift uint)
