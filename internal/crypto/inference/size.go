package inference

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
)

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
func (m *Model) Size(records int, strides Strides, format Format) (Size, error) {
	p, err := m.Schema.Paginate(records)
	if err != nil {
		return Size{}, err
	}
	l, err := NewLayout(p, m, strides, format)
	if err != nil {
		return Size{}, err
	}
	places := records * p.Tables()
	tableEntries, _ := l.TableWork()
	points, sampled := l.Messages().Points, l.Chunks*l.Run
	masked := l.Length() + Columns*p.PageSize + l.JointCounts()
	ofCircuit := Each(m.Program.Bits, 16) + Each(m.Coefficients, 3) + Each(len(m.Sides), 120)

	verify := 250*time.Microsecond + ofCircuit + Each(points+p.EnrolledPoints(), 1300) +
		Each(l.Chunks, 2000) + Each(sampled, 30) + Each(l.JointCounts(), 150) + Each(l.Width, 100)
	ownCheck := verify + 600*time.Microsecond + Each(l.Width, 650) + Each(2*len(m.Counts), 1200)
	serial := 6*time.Millisecond + ownCheck + 4*ofCircuit + Each(l.Width, 2400) + Each(masked, 300) + Each(l.Length(), 250) +
		Each(places, 35) + Each(l.Chunks, 7000) + Each(sampled, Each(m.Words, 100)+Each(len(m.Terms), 50))
	parallel := Each(l.Run, ofCircuit) + Each(l.Width, 2200) + Each(masked, 670) + Each(points, 950) +
		Each(places, 50) + Each(records, Each(p.Packs(), 5)) + Each(tableEntries, 1300) +
		Each(sampled, Each(m.Words, 400)+Each(len(m.Program.Wires), 2)+Each(len(m.Terms), 100)+Each(len(m.Sides), 15))
	return Size{l.sampled, l.bytes(), time.Millisecond + Each(places, 38), serial + parallel, verify}, nil
}

// Each returns the time that so many items take.
func Each(items int, nanoseconds time.Duration) time.Duration {
	return time.Duration(items) * nanoseconds
}

// TableWork adds up [pedersen.TableWork] over the pages, and also their buckets.
func (l *Layout) TableWork() (entries, buckets int) {
	for _, page := range l.Pages {
		entries += pedersen.TableWork(l.Model.Cells(page.Table), l.PageSize)
		buckets += min(l.Model.Cells(page.Table), l.PageSize)
	}
	return entries, buckets
}
