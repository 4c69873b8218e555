package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Enrolment is a hospital's public commitment to its records. It is immutable.
//
// It needs no proof of its own. Every proof of inference shows that each record has
// a row of the schema, that no rare record lies behind the front, and that the
// sampled records' features are in range. A record that is out of range can never
// be proved, so it counts among those that [Bound] allows to be misreported.
type Enrolment struct {
	*Pagination
	Encoded []byte
	Points  []group.Point // by column, which is a pack or at last the rows, and then by page
	Digest  [32]byte
}

// ParseEnrolment decodes an enrolment of this many records.
func ParseEnrolment(schema Schema, records int, b []byte) (*Enrolment, error) {
	p, err := schema.Paginate(records)
	if err != nil {
		return nil, err
	}
	e := &Enrolment{Pagination: p, Encoded: slices.Clone(b), Points: make([]group.Point, p.EnrolledPoints())}
	if group.DecodePoints(e.Points, b) != nil {
		return nil, ErrEnrolment
	}
	t := transcript.New("inference/enrolment")
	schema.AppendTo(t)
	appendInts(t, "records", records)
	t.Append("enrolment", b)
	e.Digest = digestOf(t)
	return e, nil
}

// Bytes returns what the hospital publishes.
func (e *Enrolment) Bytes() []byte { return slices.Clone(e.Encoded) }
