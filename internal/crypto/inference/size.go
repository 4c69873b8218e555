package inference

import "time"

// Size says how large a proof is, and what it costs. It is the same on every machine.
type Size struct {
	Sampled int // the records on which inference is proved
	Bytes   int // exactly

	// These estimate the time of one busy core with AVX-512 IFMA. With AVX2 alone, expect
	// two to three times as much. Commit leaves out the model's own evaluation, and Verify is
	// for one proof in a large batch. Serial is the part of Prove that more cores do not shorten.
	Commit, Prove, Serial, Verify time.Duration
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
	// The nanoseconds for each item were fitted to BenchmarkProve and BenchmarkScore.
	each := func(items int, nanoseconds time.Duration) time.Duration { return time.Duration(items) * nanoseconds }
	points, sampled := l.messages().Points, l.chunks*l.run
	masked := l.length() + columns*p.pageSize + l.jointCounts()
	ofCircuit := each(m.program.Bits, 20) + each(m.coefficients, 4) + each(len(m.sides), 40)

	verify := 300*time.Microsecond + ofCircuit + each(points+p.enrolledPoints()+2*len(m.counts), 2000) +
		each(l.chunks, 1500) + each(sampled, 60) + each(l.jointCounts(), 150) + each(l.width, 15)
	serial := verify + 3*ofCircuit + each(l.width, 6000) + each(masked, 1000) + each(records, 100) +
		each(sampled, each(m.words, 64*3)+each(len(m.terms), 60))
	parallel := each(l.run, ofCircuit) + each(l.width, 4000) + each(masked, 2000) + each(points, 6000) +
		each(records, 70+each(p.packs(), 15)) + each(len(p.pages)*min(m.cells(), p.pageSize), 1800) +
		each(sampled, each(m.words, 64*9)+each(len(m.program.Wires), 8)+each(len(m.terms), 60)+each(len(m.sides), 5))
	return Size{l.sampled, l.bytes(), time.Millisecond + each(records, 60), serial + parallel, serial, verify}, nil
}
