package inference

import "time"

// Size says how large a proof is, and what it costs. It is the same on every machine.
type Size struct {
	Sampled int // the records on which inference is proved
	Bytes   int // exactly

	// These estimate the time of one core with AVX-512 IFMA. With AVX2 alone, expect
	// about twice as much. Commit leaves out the model's own evaluation, and Verify is
	// for one proof in a large batch.
	Commit, Prove, Verify time.Duration
}

// Size returns the size of the model's proof on a test set. It fails if there can be
// no such proof.
func (m *Model) Size(records int, strides Strides) (Size, error) {
	p, err := m.schema.paginate(records)
	if err != nil {
		return Size{}, err
	}
	l, err := newLayout(p, m, strides)
	if err != nil {
		return Size{}, err
	}
	// Each line is a number of items, and the nanoseconds for one.
	each := func(n int, nanoseconds time.Duration) time.Duration { return time.Duration(n) * nanoseconds }
	points := l.messages().Points
	ofCircuit := each(m.program.Bits, 20) + each(m.coefficients, 4) + each(len(m.sides), 40)
	verify := 300*time.Microsecond + ofCircuit + each(points+p.enrolledPoints()+2*len(m.counts), 2000) +
		each(l.chunks, 1500) + each(l.sampled, 60) + each(l.jointCounts(), 150) + each(l.width, 15)

	ofRecord := each(m.words, 64*14) + each(len(m.program.Wires), 8) + each(len(m.terms), 120) + each(len(m.sides), 5)
	ofCells := each(len(p.pages)*min(m.cells(), p.pageSize), 1800)
	prove := verify + each(l.width, 10_000) + each(l.length()+columns*p.pageSize+l.jointCounts(), 3000) + each(l.run+3, ofCircuit) +
		each(l.chunks*l.run, ofRecord) + each(points, 6000) + each(records, 170+each(p.packs(), 15)) + ofCells
	return Size{l.sampled, l.bytes(), time.Millisecond + each(records, 80), prove, verify}, nil
}
