package inference

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Subject is all that is fixed before a hospital commits to its outcomes.
type Subject struct {
	// Context ties the proof to one use by one hospital. It must fix the model.
	Context   []byte
	Enrolment *Enrolment
	Model     *Model
	Strides   Strides
	Format    Format
}

func (s *Subject) Layout() (*Layout, error) {
	if s.Enrolment == nil || s.Model == nil || !s.Enrolment.Schema.equal(s.Model.Schema) {
		return nil, fmt.Errorf("%w: it needs an enrolment and a model with the same schema", ErrStatement)
	}
	return NewLayout(s.Enrolment.Pagination, s.Model, s.Strides, s.Format)
}

func (s *Subject) AppendTo(t *transcript.Transcript) {
	t.Append("context", s.Context)
	t.Append("enrolment", s.Enrolment.Digest[:])
	appendInts(t, "strides", s.Strides.Front, s.Strides.Rest)
}

func (s *Subject) DigestOf(commitment []byte) [32]byte {
	t := transcript.New("inference/commitment")
	s.AppendTo(t)
	t.Append("outcomes", commitment)
	return digestOf(t)
}

// Digest returns the digest of the commitment with which a proof starts, for which
// its coin must have been tossed. It does not check the proof, or read s.Model.
func Digest(s Subject, proof []byte) ([32]byte, error) {
	if s.Enrolment == nil {
		return [32]byte{}, fmt.Errorf("%w: it has no enrolment", ErrStatement)
	}
	size := s.Enrolment.CommitmentSize()
	if len(proof) < size {
		return [32]byte{}, ErrLength
	}
	return s.DigestOf(proof[:size]), nil
}
