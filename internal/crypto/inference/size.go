package inference

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
)

// Size says how large a proof is, and what it costs. It is the same on every machine.
type Size struct {
	Sampled int // the records on which inference is proved
	Bytes   int // exactly

	// These estimate the time of one busy core with AVX-512 IFMA. With AVX2 alone, expect
	// nearly three times as much. Commit leaves out the model's own evaluation, and more cores
	// shorten half of it. Verify is for one proof in a large batch. Serial is the part of Prove that more cores do not shorten.
	Commit, Prove, Serial, Verify time.Duration
	// LargeTables is the part of Prove that only an accelerated processor needs, since its buckets gain less from that than the rest of a proof.
	LargeTables time.Duration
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
	// The nanoseconds for each item were fitted to BenchmarkProve and BenchmarkScore. An idle core takes 0.6 of them.
	each := func(items int, nanoseconds time.Duration) time.Duration { return time.Duration(items) * nanoseconds }
	places, tableEntries, buckets := records*p.tables(), 0, 0
	for _, page := range p.pages {
		tableEntries += pedersen.TableWork(m.cells(page.table), p.pageSize)
		buckets += min(m.cells(page.table), p.pageSize)
	}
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
	return Size{l.sampled, l.bytes(), time.Millisecond + each(places, 38), serial + parallel, serial, verify, each(tableEntries-buckets, 1300)}, nil
}
