package inferenceprover

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/bitfold"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// This file is the prover's work on the sample. Beyond what fits in 32 MB, a chunk is worked out twice,
// once to commit to it and once to fold it, so that memory does not grow with the sample.

// savedChunks counts those that are worked out once.
func savedChunks(l *inference.Layout) int {
	return min(l.Chunks, 32<<20/(l.Length()/8+l.Run*(8*len(l.Model.Kept)+4*l.Model.Paths)))
}

// commitChunks commits to every strip of every chunk. The first also holds its pad.
func (p *prover) commitChunks() error {
	// A task has enough chunks to fill the processor's lanes several times. Each worker gets several tasks, so that a slow core holds up little.
	const lanes, mostTogether, tasksEach = 8, 64, 4
	strips, loaders := p.ChunkStrips(), p.chunkWorkers()
	points, bases := make([]group.Point, strips*p.Chunks), make([]func() *group.SparseBasis, strips)
	for t, leaves := range leavesByStrip(p.Layout) {
		bases[t] = sync.OnceValue(func() *group.SparseBasis { return pedersenprover.Sparse(p.Used(t), leaves) })
	}
	p.saved = make([]savedChunk, savedChunks(p.Layout))
	p.chunkBlinders = scalars.Random(len(points))
	batch := max(mostTogether*loaders.Workers(), lanes*inference.Ceil(len(p.saved), lanes))
	for first := 0; first < p.Chunks; first += batch {
		loaded, err := p.loadBits(loaders, first, min(batch, p.Chunks-first))
		if err != nil {
			return err
		}
		parts := max(inference.Ceil(len(loaded), mostTogether), inference.Ceil(tasksEach*(p.workers.Workers()-1), strips))
		together := lanes * inference.Ceil(len(loaded), lanes*parts)
		parts = inference.Ceil(len(loaded), together)
		if err := p.workers.Each(strips*parts, func(task int) {
			t, from := task%strips, task/strips*together
			bits := lists.Map(loaded[from:min(from+together, len(loaded))], func(chunk []uint64) []uint64 { return chunk[t*p.Width/64:][:p.Used(t)/64] })
			at := t*p.Chunks + first + from
			copy(points[at:], pedersenprover.Blind(bases[t]().Sums(bits), p.chunkBlinders[at:][:len(bits)]))
		}); err != nil {
			return err
		}
	}
	pedersenprover.AddValues(points[:p.Chunks], p.chunkPads[1:])
	p.out.Points("C", points...)
	return nil
}

// loadBits returns the bits of so many chunks, and saves those that it can.
func (p *prover) loadBits(workers parallel.Pool, first, chunks int) ([][]uint64, error) {
	loaded, idle := make([][]uint64, chunks), make(chan *loader, workers.Workers())
	return loaded, workers.Each(chunks, func(n int) {
		var c *loader
		select {
		case c = <-idle:
		default:
			c = p.newLoader()
		}
		loaded[n] = make([]uint64, p.Length()/64)
		if first+n < len(p.saved) {
			c.save(first+n, loaded[n])
		} else {
			c.load(first+n, loaded[n], nil)
		}
		idle <- c
	})
}

// leavesByStrip returns the runs of bits in each strip of a chunk that stand for leaves of one tree, for one record.
func leavesByStrip(l *inference.Layout) [][]group.Span {
	byWord, at := make([][]group.Span, l.Model.Words), 0
	for _, n := range l.Model.Numbers {
		end := at + n.Width()
		for ; n.Leaves && at < end; at = at/64*64 + 64 {
			byWord[at/64] = append(byWord[at/64], group.Span{From: at % 64, To: min(end-at/64*64, 64)})
		}
		at = end
	}
	byStrip := make([][]group.Span, l.ChunkStrips())
	for word := range l.Length() / 64 {
		t, first := 64*word/l.Width, 64*word%l.Width
		for _, span := range byWord[word/l.Run] {
			byStrip[t] = append(byStrip[t], group.Span{From: first + span.From, To: first + span.To})
		}
	}
	return byStrip
}

// foldChunks folds every chunk into f, and gives the link's value before and after.
func (p *prover) foldChunks() error {
	f := p.f[:p.Length()]
	delta, bits, firstLink, firstForm := p.Delta.Expand(p.Run), bitfold.New(p.Y, len(f)), p.pad(inference.LinkPad), p.pad(inference.ChunksPad)
	p.gates = newSides(p.GateSides())
	p.maskLinkBlinder = group.RandomScalar()
	p.out.Points("M", pedersenprover.CommitValues([]group.Scalar{*firstLink}, []group.Scalar{*p.maskLinkBlinder})...)
	p.out.Scalars("q", firstForm.Add(firstForm, &p.chunkPads[0]))

	if err := p.eachChunk(delta, func(c *chunk) error {
		cross, err := bits.Cross(p.workers, c.bits)
		if err != nil {
			return err
		}
		cross.Add(cross, scalars.Dot(p.gates.left, c.sides.right))
		scalars.AddProduct(cross, scalars.Dot(p.gates.right, c.sides.left), scalars.ForLimbs())
		p.out.Scalars("q", cross.Add(cross, &p.chunkPads[1+len(p.R)]))
		r := p.out.Challenge("r")
		bits.Add(r, c.bits)
		scalars.AddScaled(p.gates.left, scalars.Product(r, scalars.ForLimbs()), c.sides.left)
		scalars.AddScaled(p.gates.right, r, c.sides.right)
		p.R = append(p.R, *r)
		return nil
	}); err != nil {
		return err
	}
	for _, s := range p.saved {
		spareWires.Give(s.wires)
	}
	p.saved = nil
	if err := bits.Vector(p.workers, f); err != nil {
		return err
	}
	for t := range p.ChunkStrips() {
		p.blinders[t].Add(&p.blinders[t], scalars.Dot(p.R, p.chunkBlinders[t*p.Chunks:]))
	}
	linked := p.linkOfChunk()
	p.out.Scalars("linked", foldPads(p.chunkPads, p.R), linked.Add(linked, p.pad(inference.LinkPad)))
	return nil
}

// linkOfChunk returns the link's value on f. Its weights take as much memory as f, so they are not kept through the fold.
func (p *prover) linkOfChunk() *group.Scalar {
	link := onBits(p.Model, addLink(p.Weights, newLinear(p.Model)))
	defer inference.Spare.Give(link)
	return weighChunk(p.Layout, p.f[:p.Length()], link, p.Gamma)
}

// foldPads returns the first pad, plus each other pad times its challenge.
func foldPads(pads, challenges []group.Scalar) *group.Scalar {
	return new(group.Scalar).Add(&pads[0], scalars.Dot(pads[1:], challenges))
}

// eachChunk calls use on the chunks in turn, while other workers load those that come next.
func (p *prover) eachChunk(delta []group.Scalar, use func(*chunk) error) error {
	// A task of fewer bits would take hardly longer than waking a worker.
	const bitsTogether = 1 << 17
	together := inference.Ceil(bitsTogether, p.Length())
	return parallel.InTurn(p.chunkWorkers(), p.Chunks, together, func(c *loader, from, to int) {
		if c.prover == nil {
			*c = *p.newLoader()
		}
		for n := range to - from {
			if n == len(c.loaded) {
				c.loaded = append(c.loaded, chunk{make([]uint64, p.Length()/64), newSides(p.GateSides())})
			}
			c.loadWithSides(&c.loaded[n], from+n, delta)
		}
	}, func(c *loader, from, to int) error {
		for n := range to - from {
			if err := use(&c.loaded[n]); err != nil {
				return err
			}
		}
		return nil
	})
}
