package proving

import (
	"bytes"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	inference "github.com/tallyboard/tallyboard/internal/crypto/exact"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Columns are a hospital's commitments, whose proof has passed. Nothing else can be given to [Check],
// since a proof of inference means nothing on records that may be out of range.
type Columns struct{ commitment []byte }

// Verified checks columns, and remembers those that passed, since every score on a panel uses the same.
// It is safe for concurrent use.
type Verified struct {
	consortium []byte
	passed     *lru.Cache[string, *Columns] // by a digest of the statement and the blob
}

// NewVerified returns one that has checked nothing yet.
func NewVerified(consortium []byte) *Verified {
	passed, _ := lru.New[string, *Columns](8192) // it refuses only a size below 1
	return &Verified{consortium, passed}
}

// Find returns the columns that an enrolment names, or nil if they have not been checked.
func (v *Verified) Find(spec *wire.ChallengeSpec, e *wire.Enrolment) *Columns {
	columns, _ := v.passed.Get(v.name(spec, e))
	return columns
}

func (v *Verified) name(spec *wire.ChallengeSpec, e *wire.Enrolment) string {
	return string(wire.Digest("verified", ledger.ColumnsID(v.consortium, spec.Name, e), e.Columns, wire.Encode(spec)))
}

// Check checks in one batch that each blob is good columns for its enrolment.
// For each, either columns[i] or errs[i] is set.
func (v *Verified) Check(spec *wire.ChallengeSpec, enrolments []*wire.Enrolment, blobs [][]byte) (columns []*Columns, errs []error) {
	columns, errs = make([]*Columns, len(blobs)), make([]error, len(blobs))
	var items []inference.Item
	var places []int
	for i, e := range enrolments {
		size, err := schemaOf(spec).CommitmentSize(int(e.Records))
		switch blob := blobs[i]; {
		case err != nil:
			errs[i] = err
		case len(blob) < size || !bytes.Equal(wire.Hash(blob), e.Columns):
			errs[i] = errors.New("they are too short, or not the ones that were enrolled")
		default:
			if columns[i] = v.Find(spec, e); columns[i] == nil {
				statement := columnsStatement(v.consortium, spec, e, bytes.Clone(blob[:size]))
				items, places = append(items, inference.Item{Statement: statement, Proof: blob[size:]}), append(places, i)
			}
		}
	}
	for n, err := range inference.VerifyBatch(items) {
		i := places[n]
		if errs[i] = err; err == nil {
			columns[i] = &Columns{items[n].Statement.Commitment}
			v.passed.Add(v.name(spec, enrolments[i]), columns[i])
		}
	}
	return columns, errs
}

// CheckOne is [Verified.Check] for one enrolment.
func (v *Verified) CheckOne(spec *wire.ChallengeSpec, e *wire.Enrolment, blob []byte) (*Columns, error) {
	columns, errs := v.Check(spec, []*wire.Enrolment{e}, [][]byte{blob})
	return columns[0], errs[0]
}

// Sent is a report on which a proof is due, with what the ledger says about it.
type Sent struct {
	Form    *ledger.Form
	Model   *Model
	Columns *Columns
	// Row is what the form made of the report, and Inference is the report's other proof.
	Row       tally.SentReport
	Inference []byte
}

// ErrFalse is the verdict on a report that its hospital is to blame for.
var ErrFalse = errors.New("the counts are not proved to be the model's results on the enrolled records")

// Check checks proofs of inference in one batch, for any mix of tallies. It does not check row proofs.
// Each verdict is that of checking the report alone.
func Check(sent []Sent) []error {
	items := make([]inference.Item, len(sent))
	for i, s := range sent {
		items[i] = inference.Item{Statement: reportStatement(s.Form, s.Row.Statement, s.Model, s.Columns.commitment, s.Row.Bytes), Proof: s.Inference}
	}
	errs := inference.VerifyBatch(items)
	for i, err := range errs {
		if err != nil && !errors.Is(err, inference.ErrStatement) {
			errs[i] = fmt.Errorf("%w: %w", ErrFalse, err)
		}
	}
	return errs
}
