package group

// A Span is the places from From up to, and without, To.
type Span struct{ From, To int }

// A SparseBasis is for subsets that have at most one point in each of some public spans, as a tree has one leaf.
// Up to 31 points of a span, or with AVX2 alone 64, then take one addition. It is safe for concurrent use.
type SparseBasis struct {
	basis *Basis
	// The accelerator sets these. The pieces have the points that the rows lack, and halves is the sum of the rows' halves.
	rows, pieces []Span
	halves       Point
}

// Sparse takes the length of the subsets, which is a multiple of 64, and spans within that, which rise and do not overlap.
func (b *Basis) Sparse(length int, spans []Span) *SparseBasis {
	s := &SparseBasis{basis: b}
	if lanes != nil && len(spans) > 0 {
		lanes.planSparse(s, length, spans)
	}
	return s
}

// Sums is [SubsetSums].
func (s *SparseBasis) Sums(subsets [][]uint64) []Point {
	if len(s.pieces) == 0 {
		return SubsetSums(subsets, s.basis)
	}
	sums := make([]Point, len(subsets))
	lanes.addSparse(pointers(sums), subsets, s)
	return sums
}
