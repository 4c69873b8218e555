package inference

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Subject is all that is fixed before a hospital commits to its outcomes.
type Subject struct {
	// Context ties the proof to one use by one hospital. It must fix the model.
	Context   []byte
	Enrolment *Enrolment
	Model     *Model
	Strides   Strides
}

func (s *Subject) layout() (*layout, error) {
	if s.Enrolment == nil || s.Model == nil || !s.Enrolment.schema.equal(s.Model.schema) {
		return nil, fmt.Errorf("%w: it needs an enrolment and a model with the same schema", ErrStatement)
	}
	return newLayout(s.Enrolment.pagination, s.Model, s.Strides)
}

func (s *Subject) appendTo(t *transcript.Transcript) {
	t.Append("context", s.Context)
	t.Append("enrolment", s.Enrolment.digest[:])
	appendInts(t, "strides", s.Strides.Front, s.Strides.Rest)
}

func (s *Subject) digest(commitment []byte) [32]byte {
	t := transcript.New("inference/commitment")
	s.appendTo(t)
	t.Append("outcomes", commitment)
	return digestOf(t)
}

// Digest returns the digest of the commitment with which a proof starts, for which
// its coin must have been tossed. It does not check the proof, or read s.Model.
func Digest(s Subject, proof []byte) ([32]byte, error) {
	if s.Enrolment == nil {
		return [32]byte{}, fmt.Errorf("%w: it has no enrolment", ErrStatement)
	}
	size := s.Enrolment.commitmentSize()
	if len(proof) < size {
		return [32]byte{}, ErrLength
	}
	return s.digest(proof[:size]), nil
}

// Commitment is a hospital's commitment to the outcome of every record, with what
// opens it. All but its digest is secret. It is immutable.
type Commitment struct {
	set             *TestSet
	model           *Model
	outcomes, cells []uint16         // by place
	buckets         []*group.Buckets // of each group of pages, or nil
	blinders        []group.Scalar
	encoded         []byte
	digest          [32]byte
}

// Digest returns what the hospital asks a coin for.
func (c *Commitment) Digest() [32]byte { return c.digest }

// Outcomes returns each record's outcome in every table, with the records in the order in which they were enrolled. They must not be changed.
func (c *Commitment) Outcomes() []uint16 {
	if c.set.placesAreRecords() {
		return c.outcomes
	}
	outcomes, tables := make([]uint16, len(c.outcomes)), c.set.tables()
	for table := range tables {
		for place, record := range c.set.recordAt {
			outcomes[int(record)*tables+table] = c.outcomes[table*c.set.records+place]
		}
	}
	return outcomes
}

// placesAreRecords reports whether each record has one place, which is its own number.
func (p *pagination) placesAreRecords() bool {
	return p.tables() == 1 && p.schema.Front(p.records) == 0
}

// isFor reports whether a model numbers the cells as the commitment does.
func (c *Commitment) isFor(m *Model) bool {
	return slices.EqualFunc(c.model.program.Outcomes, m.program.Outcomes, func(a, b circuit.Outcome) bool { return a.Values == b.Values })
}

// fits reports whether each of the outcomes is one that the model has in its table.
func (c *Commitment) fits(m *Model) bool {
	for table := range c.set.tables() {
		last, over := m.outcomes(table)-1, 0
		for _, outcome := range inTable(c.set.pagination, c.outcomes, table) {
			over |= last - int(outcome)
		}
		if over < 0 {
			return false
		}
	}
	return true
}

// Commit evaluates the model on every record, and commits to the outcomes, on as
// many cores as there are workers.
//
// The same subject gives the same commitment. A hospital gets a coin for only one,
// so that is what lets it carry on after a restart, with nothing on its disk.
func (t *TestSet) Commit(ctx context.Context, s Subject, workers int) (*Commitment, error) {
	if err := t.check(&s); err != nil {
		return nil, err
	}
	const least, most = 64, 1024
	pool, recordsTogether := parallel.New(ctx, workers), most
	if limit := s.Model.program.MostEvaluating; limit > 0 { // such a model takes long enough for fewer to be worth a task
		pool, recordsTogether = pool.AtMost(limit), least
	}
	outcomes, n, tables := make([]uint16, len(t.rows)), len(t.schema.Features), t.tables()
	if err := pool.Split(t.records, recordsTogether, func(from, to int) {
		s.Model.program.Evaluate(t.features[from*n:to*n], outcomes[from*tables:to*tables])
	}); err != nil {
		return nil, err
	}
	if !t.placesAreRecords() {
		outcomes = byPlace(t, outcomes)
	}
	return t.commitByPlace(parallel.New(ctx, workers), s, outcomes)
}

// CommitTo is [TestSet.Commit] for outcomes that the caller has worked out.
func (t *TestSet) CommitTo(ctx context.Context, s Subject, outcomes []uint16, workers int) (*Commitment, error) {
	if err := t.check(&s); err != nil {
		return nil, err
	}
	if len(outcomes) != len(t.rows) {
		return nil, ErrWitness
	}
	return t.commitByPlace(parallel.New(ctx, workers), s, byPlace(t, outcomes))
}

func (t *TestSet) commitByPlace(workers parallel.Pool, s Subject, outcomes []uint16) (*Commitment, error) {
	l, err := s.layout()
	if err != nil {
		return nil, err
	}
	c, encoded := &Commitment{set: t, model: s.Model, outcomes: outcomes}, make([]byte, 2*len(outcomes))
	if !c.fits(s.Model) {
		return nil, ErrWitness
	}
	for place, outcome := range c.outcomes {
		binary.LittleEndian.PutUint16(encoded[2*place:], outcome)
	}
	// The outcomes go in, since two commitments with one blinder would show their difference.
	h := transcript.New("inference/outcome-blinders")
	h.Append("seed", t.seed[:])
	s.appendTo(h)
	h.Append("outcomes", encoded)
	c.blinders = h.Challenges("beta", len(t.pages))

	points, err := c.commitOutcomes(workers, l)
	if err != nil {
		return nil, err
	}
	c.encoded = group.AppendPoints(nil, points)
	c.digest = s.digest(c.encoded)
	return c, nil
}

func (t *TestSet) check(s *Subject) error {
	if _, err := s.layout(); err != nil {
		return err
	}
	if s.Enrolment.digest != t.enrolment.digest {
		return ErrWitness
	}
	return nil
}
