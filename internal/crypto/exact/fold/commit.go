package fold

import (
	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/wide"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// Enrol commits to the enrolled wires of each chunk, given a blinder for each. The
// wires' values must be from 0 to 2^bits − 1.
func Enrol(workers parallel.Pool, c *circuit.Circuit, records, bits int, a Assigner, blinders []group.Scalar) ([]group.Point, error) {
	l := newLayout(&Statement{Circuit: c, Records: records})
	commitments := make([]group.Point, l.chunks)
	return commitments, eachChunk(workers, l, a, func(w *chunk) {
		strip := make([]wide.Limbs, c.Enrolled*l.run)
		for i := range strip {
			strip[i][0] = uint64(w.wires[1+i/l.run][i%l.run])
		}
		commitments[w.index] = *pedersen.Commit(strip, bits, &blinders[w.index])
	})
}

const (
	// chunksTogether is enough to fill the processor's lanes several times.
	chunksTogether = 32
	// mostLoaded bounds memory on many cores, since a loaded chunk can take 100 MB.
	mostLoaded = 6
)

// eachChunk loads every chunk, in any order.
func eachChunk(workers parallel.Pool, l *layout, a Assigner, use func(*chunk)) error {
	return workers.AtMost(mostLoaded).Split(l.chunks, chunksTogether/4, func(from, to int) {
		w := newChunk(l, a)
		for k := from; k < to; k++ {
			w.load(k)
			use(w)
		}
	})
}

// commitChunks commits to the bits of every chunk. It returns the commitments by
// strip and then by chunk, and sets the blinders of strips 1 and up.
func (p *prover) commitChunks() ([]group.Point, error) {
	packed := make([][]uint64, chunksTogether*min(p.workers.Workers(), mostLoaded))
	commitments := make([]group.Point, (p.strips-1)*p.chunks)
	for range p.strips - 1 {
		p.blinders = append(p.blinders, scalars.Random(p.chunks))
	}
	for first := 0; first < p.chunks; first += len(packed) {
		batch := packed[:min(len(packed), p.chunks-first)]
		groups := ceil(len(batch), chunksTogether)
		if err := p.workers.AtMost(mostLoaded).Split(len(batch), chunksTogether/4, func(from, to int) {
			w := newChunk(p.layout, p.Assigner)
			for k := from; k < to; k++ {
				w.load(first + k)
				batch[k] = w.bits()
			}
		}); err != nil {
			return nil, err
		}
		if err := p.workers.Each(groups*(p.strips-1), func(task int) {
			t, k := 1+task/groups, task%groups*chunksTogether
			from, to := p.strip(t)
			var strips [][]uint64
			for _, words := range batch[k:min(k+chunksTogether, len(batch))] {
				strips = append(strips, words[(from-p.width())/64:(to-p.width())/64])
			}
			copy(commitments[(t-1)*p.chunks+first+k:], pedersen.CommitBits(strips, p.blinders[t][first+k:][:len(strips)]))
		}); err != nil {
			return nil, err
		}
	}
	return commitments, nil
}

// commitMask draws a uniform vector for the slots in use, and commits to it.
func (p *prover) commitMask() ([]group.Point, error) {
	p.mask, p.maskBlinders = make([]group.Scalar, p.length()), scalars.Random(p.strips)
	commitments := make([]group.Point, p.strips)
	return commitments, p.workers.Each(p.strips, func(t int) {
		from, to := p.strip(t)
		copy(p.mask[from:], scalars.Random(to-from))
		commitments[t] = *pedersen.Commit(wide.LimbsOf(p.mask[from:to]), pedersen.ScalarBits, &p.maskBlinders[t])
	})
}
