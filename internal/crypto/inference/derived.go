package inference

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Commitments add up. So those to several models' outcomes on one test set give a further enrolment, whose features are the
// outcomes, and a proof on that can read all of a record's outcomes together. A page's pack is Σ 2^bit·Out, and its rows are as enrolled.
//
// Each model's proof must have passed. That shows every outcome to be in range, sampled or not, and so no pack can be read in two ways.

// OverOutcomes returns the schema of such an enrolment, for a set of one table and so many models, each with so many outcomes.
// It has so many copies of that table, and the same pages and front.
func (p *Pagination) OverOutcomes(models, outcomes, tables int) Schema {
	s := p.Schema
	s.Features, s.Rows, s.DerivedPages = slices.Repeat([]intmodel.Range{{Max: int32(outcomes - 1)}}, models), slices.Repeat(s.Rows[:1], tables), p.PageSize
	return s
}

// PlaceValues returns the factor that each feature has in its pack.
func (p *Pagination) PlaceValues() []group.Scalar {
	powers := scalars.Powers(new(scalars.FromInt(2)), packBits)
	return lists.Map(p.Positions, func(at position) group.Scalar { return powers[at.Bit] })
}

// Derive returns the enrolment with a schema from [Pagination.OverOutcomes], given a proof for each model. It reads only the
// commitments with which those start.
func (e *Enrolment) Derive(schema Schema, proofs [][]byte) (*Enrolment, error) {
	p, err := schema.Paginate(e.Records)
	if err != nil {
		return nil, err
	}
	if e.Tables() != 1 || p.PageSize != e.PageSize || len(proofs) != len(schema.Features) {
		return nil, fmt.Errorf("%w: an enrolment derives from one of a single table, and a proof for each feature", ErrStatement)
	}
	pages, values := len(e.Pages), p.PlaceValues()
	packs, outcomes := make([]group.Terms, p.Packs()*pages), make([][]group.Point, len(proofs))
	for f, proof := range proofs {
		outcomes[f] = make([]group.Point, pages)
		if len(proof) < e.CommitmentSize() || group.DecodePoints(outcomes[f], proof[:e.CommitmentSize()]) != nil {
			return nil, fmt.Errorf("%w: proof %d does not start with a commitment", ErrStatement, f)
		}
		for k := range pages {
			packs[p.Positions[f].Pack*pages+k].Add(&values[f], &outcomes[f][k])
		}
	}
	points := make([]group.Point, len(packs))
	for n := range packs {
		points[n].VarTimeSum(&packs[n])
	}
	rows := e.Encoded[len(e.Encoded)-e.CommitmentSize():]
	return ParseEnrolment(schema, e.Records, append(group.AppendPoints(nil, points), slices.Repeat(rows, p.Tables())...))
}
