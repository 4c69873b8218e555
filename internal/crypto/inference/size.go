package inference

import "time"

// Size says how large a proof is, and what it costs. It is the same on every machine.
type Size struct {
	Sampled int // the records on which inference is proved
	Bytes   int // exactly

	// These are the costs that challenges set limits on, in time of one core. They stay as they are when the prover gets faster,
	// so that the same models are admitted. Commit leaves out the model's own evaluation. Verify is for one proof in a large batch.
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
	places := records * p.tables()
	tableEntries, _ := l.tableWork()
	points, sampled := l.messages().Points, l.chunks*l.run
	masked := l.length() + columns*p.pageSize + l.jointCounts()
	ofCircuit := each(m.program.Bits, 16) + each(m.coefficients, 3) + each(len(m.sides), 120)

	verify := 250*time.Microsecond + ofCircuit + each(points+p.enrolledPoints(), 1300) +
		each(l.chunks, 2000) + each(sampled, 30) + each(l.jointCounts(), 150) + each(l.width, 100)
	ownCheck := verify + 600*time.Microsecond + each(l.width, 650) + each(2*len(m.counts), 1200)
	serial := 6*time.Millisecond + ownCheck + 4*ofCircuit + each(l.width, 2400) + each(masked, 300) + each(l.length(), 250) +
		each(places, 35) + each(l.chunks, 7000) + each(sampled, each(m.words, 100)+each(len(m.terms), 50))
	parallel := each(l.run, ofCircuit) + each(l.width, 2200) + each(masked, 670) + each(points, 950) +
		each(places, 50) + each(records, each(p.packs(), 5)) + each(tableEntries, 1300) +
		each(sampled, each(m.words, 400)+each(len(m.program.Wires), 2)+each(len(m.terms), 100)+each(len(m.sides), 15))
	return Size{l.sampled, l.bytes(), time.Millisecond + each(places, 38), serial + parallel, verify}, nil
}
