package inferenceprover

import (
	"math/bits"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
)

// A Step is the processor time of one step of a proof, on a machine with AVX-512 IFMA. With AVX2 alone, expect over twice as much.
type Step struct {
	Serial   time.Duration
	Parallel time.Duration // what several cores can share
	// Parts is the most cores that can, or 0 if any number can.
	Parts int
}

// Total returns how long the step takes one core.
func (s Step) Total() time.Duration { return s.Serial + s.Parallel }

// On returns how long it takes so many cores.
func (s Step) On(cores int) time.Duration {
	if s.Parts == 0 {
		return s.Serial + s.Parallel/time.Duration(cores)
	}
	return s.Serial + s.Parallel/time.Duration(s.Parts)*time.Duration(inference.Ceil(s.Parts, cores))
}

// Work estimates what a proof takes this prover. It follows from public facts and the kind of processor alone.
type Work struct {
	Commit Step // without the model's own evaluation
	Stages [Stages]Step
}

// WorkOf returns that of a proof on a test set, if the model takes so many operations to assign a record.
// The nanoseconds for each item were fitted to proving.BenchmarkStages.
func WorkOf(m *inference.Model, records int, strides inference.Strides, operations int, accelerated bool) (w Work, _ error) {
	p, err := m.Schema.Paginate(records)
	if err != nil {
		return w, err
	}
	l, err := inference.NewLayout(p, m, strides, inference.Padded)
	if err != nil {
		return w, err
	}
	const lanes = 8
	places, sampled, points := records*p.Tables(), l.Chunks*l.Run, l.Messages().Points
	ofCircuit := inference.Each(m.Program.Bits, 16) + inference.Each(m.Coefficients, 3) + inference.Each(len(m.Sides), 120)
	assigning := 300 + inference.Each(operations+len(m.Steps), 1) + inference.Each(len(m.Numbers), 3) + inference.Each(len(m.Kept), 4) + inference.Each(len(m.Program.Trees), 40)
	// With AVX2 alone the curve is what slows down most, and the rehearsal by which these are scaled is mostly that.
	isNarrow := accelerated && group.Narrow()
	if isNarrow {
		assigning /= 2
	}
	entries, buckets := l.TableWork()
	if !accelerated {
		entries = buckets // it keeps to buckets, and its slots are over ten times the estimate, so this alone could stall it
	}
	// The pages of a zone, like the chunks, fill whole lanes.
	inLanes := func(d time.Duration) time.Duration {
		return d / time.Duration(len(p.Pages)) * time.Duration(len(p.Pages)+lanes/2*len(p.Zones))
	}
	reciprocals := inLanes(inference.Each(buckets, 850) + inference.Each(entries-buckets, 1400))
	outcomes := inLanes(inference.Each(places, 17) + inference.Each(buckets, 60))
	if !keepsBuckets(l) {
		reciprocals, outcomes = reciprocals+outcomes, inference.Each(places, inference.Each(bits.Len(uint(mostOutcomes(m))), 4))
	}

	w.Commit = Step{
		Serial:   150*time.Microsecond + inference.Each(places, 3),
		Parallel: outcomes,
	}
	if !placesAreRecords(p) {
		w.Commit.Serial += inference.Each(places, 4)
	}
	w.Stages[Committing] = Step{
		Serial:   700*time.Microsecond + inference.Each(l.Strips()*l.Width, 3) + inference.Each(places, 2) + inference.Each(points, 400) + inference.Each(len(m.Sides), 20) + inference.Each(l.JointCounts(), 150),
		Parallel: inference.Each(lanes*inference.Ceil(l.Chunks, lanes)*l.Run, committingWork(m)) + inference.Each(sampled, assigning) + inference.Each(points, 800) + reciprocals,
		Parts:    min(max(l.ChunkStrips()*inference.Ceil(l.Chunks, lanes), inference.Ceil(len(p.Pages), lanes)), mostChunkWorkers(l)),
	}
	w.Stages[Folding] = foldingWork(l, assigning)
	if folding := &w.Stages[Folding]; isNarrow {
		folding.Serial, folding.Parallel = folding.Serial*4/5, folding.Parallel*4/5
	}
	w.Stages[Opening] = Step{
		Serial:   time.Millisecond + 2*ofCircuit + inference.Each(points+2*len(m.Counts), 900) + inference.Each(l.JointCounts(), 200),
		Parallel: 2*ofCircuit + inference.Each(l.Width, 2300) + inference.Each(l.Length(), 50),
	}
	if l.HalvesAnswer() {
		w.Stages[Opening].Serial += inference.Each(l.Width/opening.Blocks(l.Width), 9000)
		w.Stages[Opening].Parallel += inference.Each(l.Width, 700)
	}
	return w, nil
}

// committingWork returns what one record's bits take. A look-up serves six of them, or up to 31 leaves of a tree.
func committingWork(m *inference.Model) time.Duration {
	const perLookUp = 19
	lookUps := 64 * m.Words / 6
	for _, tree := range m.Program.Trees {
		lookUps -= max(tree.Leaves-16, 0) / 8
	}
	return inference.Each(lookUps, perLookUp)
}

func foldingWork(l *inference.Layout, assigning time.Duration) Step {
	// Cores share a chunk's fold in parts of so many words, and it takes longer once it is far larger than the second cache.
	// One that outgrows the last cache too goes at the speed of memory.
	const partWords, cachedWords, inCacheWords = 5120, 2500, 12_000
	m, words, perWord := l.Model, l.Length()/64, time.Duration(45)
	if words > cachedWords {
		perWord = 68
	}
	if words > inCacheWords {
		perWord = 160
	}
	places, sampled := l.Records*l.Tables(), l.Chunks*l.Run
	furtherHits := sampled * (l.Tables() - 1) // each sampled place is linked in every table
	return Step{
		Serial: 300*time.Microsecond + inference.Each(len(m.Program.Wires), 20) + inference.Each(l.Chunks, 6000+inference.Each(min(words, partWords), perWord)) +
			inference.Each(sampled, 300+inference.Each(len(m.Terms), 12)) + inference.Each(places, 16) + inference.Each(furtherHits, 40) + inference.Each(l.PageSize+l.JointCounts(), 100),
		Parallel: inference.Each(l.Chunks, inference.Each(max(words-partWords, 0), perWord)) + inference.Each(l.Length(), 25) + inference.Each((l.Chunks-savedChunks(l))*l.Run, assigning) +
			inference.Each(sampled, 500+inference.Each(len(m.Terms), 30)+inference.Each(m.Paths, 14)+inference.Each(len(m.Kept), 4)) + inference.Each(places, 20) + inference.Each(furtherHits, 15) + inference.Each(l.Records, inference.Each(l.Packs(), 4)),
	}
}
