//go:build !purego

package group

import (
	"math/bits"

	"filippo.io/edwards25519/field"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
)

// planSparseInLanes leaves out the rows that lie wholly in a span. Their points are cut into pieces that each fit one look-up,
// with an entry to spare for a subset that has none of them.
func planSparseInLanes(s *SparseBasis, length int, spans []Span) {
	const fewestRows = 3
	b, next := s.basis, 0
	b.inRows.Do(func() { b.lanes.setRows(b.points) })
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
			to := min(end*rowBits, from+rowEntries-1, (from/rowEntries+1)*rowEntries)
			s.pieces, from = append(s.pieces, Span{from, to}), to
		}
	}
	keepRows(min(len(b.lanes.rows), (length+rowBits-1)/rowBits))
}

// addPieces uses words as scratch.
func (w *workspace) addPieces(sums []field8.Quad, words [][laneCount]uint64, subsets [][]uint64, s *SparseBasis) {
	for _, piece := range s.pieces {
		first := piece.From / rowEntries * rowEntries
		mask, none := uint64(1)<<(piece.To-first)-1<<(piece.From-first), uint(piece.To%rowEntries)
		copy(w.piece[:], s.basis.singles(w)[first/laneCount:])
		nothing, lane := &w.piece[none/laneCount], int(none%laneCount)
		nothing.Diff.SetLane(lane, feOne)
		nothing.Sum.SetLane(lane, feOne)
		nothing.T2D.SetLane(lane, new(field.Element))
		w.entries.Set(&w.piece)
		for k, subset := range subsets {
			set := subset[first/64] >> (first & 63) & mask
			set |= (set - 1) >> 63 << (none & 63)
			words[k/laneCount][k%laneCount] = uint64(bits.OnesCount64(set-1) % rowEntries)
		}
		field8.AddLookedUp(sums, &w.entries, words, 0, &w.scratch)
	}
}

func (b *Basis) singles(w *workspace) []field8.Affine {
	b.singly.Do(func() { b.lanes.singles = w.prepare(nil, pointers(b.points)) })
	return b.lanes.singles
}
