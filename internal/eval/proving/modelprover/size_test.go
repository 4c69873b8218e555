package modelprover

import (
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Otherwise a team could make the largest hospitals absent, with a model whose proof no member will read.
func TestWhoeverCanEnrolCanSendAnyProof(t *testing.T) {
	envelope := 1<<10 + coin.ProofSize(tally.MaxMembers) // a signature, ids and lengths, and the coin
	for _, size := range []struct{ features, classes, subgroups, rare, further int }{
		{1, 2, 0, 0, 0}, {32, 10, 0, 1, 0}, {256, 2, 0, 500, 0}, {1024, 12, 64, 30, 0}, {32, 2, 0, 0, 13}, {256, 3, 4, 0, target.MaxTables - 1},
	} {
		spec := &wire.ChallengeSpec{
			Name: "sepsis", Inference: wire.Inference_INFERENCE_PROVABLE, Features: make([]string, size.features), Targets: []*wire.Target{{Classes: make([]string, size.classes)}},
			Scales:       slices.Repeat([]*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, size.features),
			RareClasses:  make([]uint32, min(size.rare, 1)),
			RarePerMille: uint32(size.rare),
		}
		spec.Targets = slices.Repeat(spec.Targets, 1+size.further)
		if size.subgroups > 0 {
			spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Values: make([]string, size.subgroups)}}, 1
		}
		spec.Lanes = uint32(form.MaxProvedCiphertexts - form.Layout(spec).Decrypted())
		if err := form.CanProve(spec); err != nil {
			t.Fatal(err)
		}
		largest := sort.Search(ledger.MaxRecords, func(n int) bool { return ledger.CheckSetSize(form.TestPanel(spec.Name), spec, uint64(n+1)) != nil })
		if largest < 50_000 {
			t.Errorf("%+v: a hospital can enrol only %d records", size, largest)
		}
		rowProof := rowProofSize(t, spec, largest)
		for _, bits := range []int{100, 20_000, 1_000_000} {
			m := modelOfSize(t, spec, bits)
			most := m.MostRecords()
			for _, records := range []int{min(most, largest), min(most+1, largest), min(3*most, largest), largest} {
				// The ledger's sample for a final whose other hospitals are small.
				proof, err := m.Circuit.Size(max(records, 1), form.Strides(form.SamplingFor(spec, uint64(records), uint64(most))), inference.Padded)
				if total := envelope + rowProof + proof.Bytes; err != nil || most == 0 || total > wire.MaxReportBytes {
					t.Errorf("%+v: a model of %d bits has room for %d records, and on %d its report takes %d bytes (%v)", size, bits, most, records, total, err)
				}
			}
		}
	}
}

func rowProofSize(t *testing.T, spec *wire.ChallengeSpec, records int) int {
	layout := form.Layout(spec)
	enrolment, err := layout.EnrolmentStatement(nil, uint64(records))
	if err != nil {
		t.Fatal(err)
	}
	row, err := layout.Statement(nil, uint64(records), slices.Repeat([]tally.Anchor{{Bound: uint64(records)}}, len(enrolment.Bounds)))
	if err != nil {
		t.Fatal(err)
	}
	size, err := row.ReportSize()
	if err != nil {
		t.Fatal(err)
	}
	return size
}

func TestAReportHasRoomForTheRecordsThatOrganisersAreToldOf(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(10, 0)}, Features: []string{"a"}, Scales: []*wire.Scale{{Low: -scale.MaxInteger, High: scale.MaxInteger}}, Lanes: 20}
	if most := modelOfSize(t, spec, circuit.MaxBits-100).MostRecords(); most < proving.RoomForLargest || most > 2*proving.RoomForLargest {
		t.Errorf("it has room for %d records of the largest circuit", most)
	}
}

// modelOfSize returns a model whose circuit has about so many bits beside the features, and a gate for each 50.
func modelOfSize(t *testing.T, spec *wire.ChallengeSpec, bits int) *proving.Model {
	c := circuit.New(slices.Repeat([]int64{2 * scale.MaxInteger}, len(spec.Features)))
	for range bits / 50 {
		c.Require(c.Multiply(circuit.Total(c.Number(1)), circuit.Total(c.Number(49))))
	}
	layout := form.Layout(spec)
	for _, table := range layout.Tables {
		c.Outcomes = append(c.Outcomes, circuit.Outcome{Wire: c.UpTo(int64(table.Columns - 1)), Values: table.Columns})
	}
	counts := proving.CountsOf(layout)
	compiled, err := inference.NewModel(form.Schema(spec), &circuit.Program{Circuit: c, Encoding: []byte{1}}, counts)
	if err != nil {
		t.Fatal(err)
	}
	m := &proving.Model{Layout: layout, Program: &circuit.Program{Circuit: c}, Circuit: compiled, ProvedCounts: len(counts)}
	m.Assigning, m.Running = func() int { return 0 }, func() time.Duration { return m.Counted.Time() }
	return m
}
