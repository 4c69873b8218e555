package proving

import (
	"slices"
	"sort"
	"testing"

	inference "github.com/tallyboard/tallyboard/internal/crypto/exact"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Otherwise a team could make the largest hospitals absent, with a model whose proof no member will read.
func TestWhoeverCanEnrolCanSendAnyProof(t *testing.T) {
	const envelope = 1 << 10 // a signature, ids and lengths
	for _, size := range []struct{ features, classes, subgroups int }{{1, 2, 0}, {32, 10, 0}, {256, 2, 0}, {256, 12, 64}} {
		spec := &wire.ChallengeSpec{
			Name: "sepsis", Inference: wire.Inference_INFERENCE_PROVABLE, Features: make([]string, size.features), Classes: make([]string, size.classes),
			Scales: slices.Repeat([]*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, size.features),
		}
		if size.subgroups > 0 {
			spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Values: make([]string, size.subgroups)}}, 1
		}
		spec.Lanes = uint32(inference.MaxCiphertexts - ledger.Layout(spec).Decrypted())
		if err := ledger.CanProve(spec); err != nil {
			t.Fatal(err)
		}
		records := sort.Search(ledger.MaxRecords, func(n int) bool { return ledger.CheckSetSize(ledger.TestPanel(spec.Name), spec, uint64(n+1)) != nil })
		if report, columns := largestBlobs(t, spec, records); max(report, columns)+envelope > wire.MaxReportBytes {
			t.Errorf("%+v: %d records can need a report of %d bytes, and columns of %d", size, records, report, columns)
		}
	}
}

func largestBlobs(t *testing.T, spec *wire.ChallengeSpec, records int) (report, columns int) {
	bytes := func(n int, err error) int {
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	layout, schema := ledger.Layout(spec), schemaOf(spec)
	enrolment, err := layout.EnrolmentStatement(nil, uint64(records))
	if err != nil {
		t.Fatal(err)
	}
	row, err := layout.Statement(nil, uint64(records), slices.Repeat([]tally.Anchor{{Bound: uint64(records)}}, len(enrolment.Bounds)))
	if err != nil {
		t.Fatal(err)
	}
	s := &inference.Statement{Schema: schema, Records: records}
	columns = bytes(schema.CommitmentSize(records)) + bytes(s.ProofSize())
	s.Model = widestNetwork(schema, len(spec.Classes))
	s.Counts, s.Lanes = countsOf(layout, s.Model), layout.Lanes
	return bytes(row.ReportSize()) + bytes(s.ProofSize()), columns
}

// widestNetwork has as many hidden units as a proof has room for. Its circuit is nearly all bits.
func widestNetwork(schema inference.Schema, classes int) *intmodel.Model {
	network := func(hidden int) *intmodel.Model {
		return &intmodel.Model{
			Features: schema.Features, Shift: intmodel.MaxShift,
			Hidden: slices.Repeat([]intmodel.Unit{{Weights: make([]int64, len(schema.Features))}}, hidden),
			Output: slices.Repeat([]intmodel.Unit{{Weights: make([]int64, hidden)}}, classes),
		}
	}
	return network(sort.Search(intmodel.MaxHidden, func(n int) bool { return inference.Provable(schema, network(n+1)) != nil }))
}
