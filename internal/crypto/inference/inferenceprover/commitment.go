package inferenceprover

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Commitment is a hospital's commitment to the outcome of every record, with what
// opens it. All but its digest is secret. It is immutable.
type Commitment struct {
	set             *TestSet
	model           *inference.Model
	outcomes, cells []uint16         // by place
	buckets         []*group.Buckets // of each group of pages, or nil
	blinders        []group.Scalar
	encoded         []byte
	digest          [32]byte
}

// Digest returns what the hospital asks a coin for.
func (c *Commitment) Digest() [32]byte { return c.digest }

// Bytes returns the commitment itself, which every proof of it makes public. They must not be changed.
func (c *Commitment) Bytes() []byte { return c.encoded }

// Outcomes returns each record's outcome in every table, with the records in the order in which they were enrolled. They must not be changed.
func (c *Commitment) Outcomes() []uint16 {
	if placesAreRecords(c.set.Pagination) {
		return c.outcomes
	}
	outcomes, tables := make([]uint16, len(c.outcomes)), c.set.Tables()
	for table := range tables {
		for place, record := range c.set.recordAt {
			outcomes[int(record)*tables+table] = c.outcomes[table*c.set.Records+place]
		}
	}
	return outcomes
}

// placesAreRecords reports whether each record has one place, which is its own number.
func placesAreRecords(p *inference.Pagination) bool {
	return p.Tables() == 1 && p.Schema.Front(p.Records) == 0
}

// isFor reports whether a model numbers the cells as the commitment does.
func (c *Commitment) isFor(m *inference.Model) bool {
	return slices.EqualFunc(c.model.Program.Outcomes, m.Program.Outcomes, func(a, b circuit.Outcome) bool { return a.Values == b.Values })
}

// fits reports whether each of the outcomes is one that the model has in its table.
func (c *Commitment) fits(m *inference.Model) bool {
	for table := range c.set.Tables() {
		last, over := m.Outcomes(table)-1, 0
		for _, outcome := range inference.InTable(c.set.Pagination, c.outcomes, table) {
			over |= last - int(outcome)
		}
		if over < 0 {
			return false
		}
	}
	return true
}

// Commit evaluates the model on every record, and commits to the outcomes, on as
// many cores as there are workers. It returns [ErrWitness] if any feature is not as it was enrolled, as when a disk has changed it.
//
// The same subject gives the same commitment. A hospital gets a coin for only one,
// so that is what lets it carry on after a restart, with nothing on its disk.
func (t *TestSet) Commit(ctx context.Context, s inference.Subject, workers int) (*Commitment, error) {
	if err := t.check(&s); err != nil {
		return nil, err
	}
	const least, most = checkedTogether, 16 * checkedTogether
	pool, recordsTogether := parallel.New(ctx, workers), most
	if limit := s.Model.Program.MostEvaluating; limit > 0 { // such a model takes long enough for fewer to be worth a task
		pool, recordsTogether = pool.AtMost(limit), least
	}
	outcomes, n, tables := make([]uint16, len(t.rows)), len(t.Schema.Features), t.Tables()
	var isDamaged atomic.Bool
	if err := pool.Split(t.Records, recordsTogether, func(from, to int) {
		s.Model.Program.Evaluate(t.features[from*n:to*n], outcomes[from*tables:to*tables])
		for ; from < to; from += checkedTogether { // while they are in the cache
			if t.checksumFrom(from) != t.checksums[from/checkedTogether] {
				isDamaged.Store(true)
			}
		}
	}); err != nil {
		return nil, err
	}
	if isDamaged.Load() { // a second commitment, to the true results, would go on record as a lie
		return nil, ErrWitness
	}
	if !placesAreRecords(t.Pagination) {
		outcomes = byPlace(t, outcomes)
	}
	return t.commitByPlace(parallel.New(ctx, workers), s, outcomes)
}

// CommitTo is [TestSet.Commit] for outcomes that the caller has worked out.
func (t *TestSet) CommitTo(ctx context.Context, s inference.Subject, outcomes []uint16, workers int) (*Commitment, error) {
	if err := t.check(&s); err != nil {
		return nil, err
	}
	if len(outcomes) != len(t.rows) {
		return nil, ErrWitness
	}
	return t.commitByPlace(parallel.New(ctx, workers), s, byPlace(t, outcomes))
}

func (t *TestSet) commitByPlace(workers parallel.Pool, s inference.Subject, outcomes []uint16) (*Commitment, error) {
	l, err := s.Layout()
	if err != nil {
		return nil, err
	}
	c := &Commitment{set: t, model: s.Model, outcomes: outcomes, blinders: t.outcomeBlinders(s, outcomes)}
	if !c.fits(s.Model) {
		return nil, ErrWitness
	}
	points, err := c.commitOutcomes(workers, l)
	if err != nil {
		return nil, err
	}
	c.encoded = group.AppendPoints(nil, points)
	c.digest = s.DigestOf(c.encoded)
	return c, nil
}

// outcomeBlinders takes the outcomes by place. They go in, since two commitments with one blinder would show their difference.
func (t *TestSet) outcomeBlinders(s inference.Subject, outcomes []uint16) []group.Scalar {
	encoded := make([]byte, 2*len(outcomes))
	for place, outcome := range outcomes {
		binary.LittleEndian.PutUint16(encoded[2*place:], outcome)
	}
	h := transcript.New("inference/outcome-blinders")
	h.Append("seed", t.seed[:])
	s.AppendTo(h)
	h.Append("outcomes", encoded)
	return h.Challenges("beta", len(t.Pages))
}

func (t *TestSet) check(s *inference.Subject) error {
	if _, err := s.Layout(); err != nil {
		return err
	}
	if s.Enrolment.Digest != t.enrolment.Digest {
		return ErrWitness
	}
	return nil
}
