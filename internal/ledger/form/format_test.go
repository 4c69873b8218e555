package form

import (
	"slices"
	"sort"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Members vouched for so many records that version 1's proof left a tenth of a report free.
func TestTodaysProofOfAModelOfVersion1FitsInAReport(t *testing.T) {
	const vouched, span = wire.MaxReportBytes * 9 / 10, 1 << 24
	for _, features := range []int{1, 32, 1024} {
		for bits := 50; bits < 200_000; bits += bits / 2 {
			c := circuit.New(slices.Repeat([]int64{span}, features))
			for range bits / 50 {
				c.Require(c.Multiply(circuit.Total(c.Number(1)), circuit.Total(c.Number(49))))
			}
			c.Outcomes = []circuit.Outcome{{Wire: c.UpTo(31), Values: 32}}
			schema := inference.Schema{Features: slices.Repeat([]intmodel.Range{{Max: span}}, features), Rows: []int{2}}
			m, err := inference.NewModel(schema, &circuit.Program{Circuit: c, Encoding: []byte{1}}, nil)
			if err != nil {
				t.Fatal(err)
			}
			isOver := func(records, most int, format inference.Format) bool {
				size, err := m.Size(records, inference.Strides{Front: 1, Rest: 1}, format)
				return err != nil || size.Bytes > most
			}
			room := sort.Search(1<<22, func(records int) bool { return isOver(records+1, vouched, inference.Masked) })
			now := FormatOf(&wire.Tally{ReportFormat: version.Reports.Newest(), Proof: &wire.ProofDue{Version: 1, MostRecords: uint32(room)}})
			if isOver(int(now.MostRecords), vouched+vouched/100, now.Inference) {
				t.Errorf("%d features and %d bits: a proof on %d records does not fit", features, bits, now.MostRecords)
			}
		}
	}
}
