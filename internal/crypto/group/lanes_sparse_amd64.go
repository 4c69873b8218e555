//go:build !purego

package group

import (
	"math/bits"

	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// planSparseInLanes leaves out the rows that lie wholly in a span. Their points are cut into pieces that each fit one look-up,
// with an entry to spare for a subset that has none of them. AVX2 needs no such entry.
func planSparseInLanes(s *SparseBasis, length int, spans []Span) {
	const fewestRows = 3
	b, next := s.basis, 0
	b.inRows.Do(func() { b.lanes.setRows(b.points, false) })
	keepRows := func(to int) {
		s.rows = append(s.rows, Span{next, to})
		s.halves.Add(&s.halves, &b.lanes.halves[to]).Sub(&s.halves, &b.lanes.halves[next])
	}
	for _, span := range spans {
		first, end := (span.From+rowBits-1)/rowBits, span.To/rowBits
		if end-first < fewestRows {
			continue
		}
		keepRows(first)
		next = end
		for from := first * rowBits; from < end*rowBits; {
			to := min(end*rowBits, (from/rowEntries+1)*rowEntries)
			if !field8.Narrow() {
				to = min(to, from+rowEntries-1)
			}
			s.pieces, from = append(s.pieces, Span{from, to}), to
		}
	}
	keepRows(min(b.lanes.rows.Len(), (length+rowBits-1)/rowBits))
}

// addPieces uses words as scratch.
func (w *workspace) addPieces(sums []field8.Quad, words [][laneCount]uint64, subsets [][]uint64, s *SparseBasis) {
	var own field8.Tables
	for _, piece := range s.pieces {
		first := piece.From / rowEntries * rowEntries
		mask := uint64(1)<<(piece.To-first) - 1<<(piece.From-first)
		// index is that of a subset's one point, or 64 if it has none.
		index := func(subset []uint64) uint64 { return uint64(bits.OnesCount64(subset[first/64]>>(first&63)&mask - 1)) }
		if field8.Narrow() {
			for k, subset := range subsets {
				words[k/laneCount][k%laneCount] = index(subset)
			}
			s.basis.words(w).AddOrNot(sums, first/64, words, &w.scratch)
			continue
		}
		none := piece.To % rowEntries
		copy(w.piece[:], s.basis.singles(w)[first/laneCount:])
		nothing, lane := &w.piece[none/laneCount], none%laneCount
		nothing.Diff.SetLane(lane, feOne)
		nothing.Sum.SetLane(lane, feOne)
		nothing.T2D.SetLane(lane, new(field.Element))
		for k, subset := range subsets {
			at := index(subset)
			words[k/laneCount][k%laneCount] = at&63 | at>>6*uint64(none)
		}
		if own.Len() == 0 {
			own = field8.NewTables(1)
		}
		own.Set(0, w.piece[:])
		own.Add(sums, 0, words, 0, &w.scratch)
	}
}

func (b *Basis) words(w *workspace) field8.Tables {
	b.inWords.Do(func() {
		b.lanes.words = field8.NewTables((len(b.points) + 63) / 64)
		for i := range b.lanes.words.Len() {
			b.lanes.words.Set(i, w.prepare(nil, pointers(b.points[64*i:min(64*i+64, len(b.points))])))
		}
	})
	return b.lanes.words
}

func (b *Basis) singles(w *workspace) []field8.Affine {
	b.singly.Do(func() { b.lanes.singles = w.prepare(nil, pointers(b.points)) })
	return b.lanes.singles
}
