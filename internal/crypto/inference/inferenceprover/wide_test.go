package inferenceprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

func TestImagesAndSignalsOf100000RecordsFitInAnEnrolment(t *testing.T) {
	for name, features := range map[string][]intmodel.Range{
		"3 × 64 × 64 bytes":            slices.Repeat([]intmodel.Range{{Max: 255}}, 3*64*64),
		"12 × 1,000 numbers":           slices.Repeat([]intmodel.Range{{Min: -8e6, Max: 8e6}}, 12_000),
		"3 × 64 × 64 other than bytes": slices.Repeat([]intmodel.Range{{Min: -8e6, Max: 8e6}}, 3*64*64),
	} {
		schema := inference.Schema{Features: features, Rows: []int{10}}
		for _, records := range []int{1, 700, 2500, 40_000, 100_000} {
			if size := must(schema.EnrolmentSize(records)); size > inference.MaxEnrolmentSize {
				t.Errorf("%d records of %s take %d bytes", records, name, size)
			}
		}
	}
}

func TestASetWithLongPagesIsProved(t *testing.T) {
	if testing.Short() {
		t.Skip("it commits to 12 million packs")
	}
	features := slices.Concat(toyFeatures, slices.Repeat([]intmodel.Range{{Min: -1 << 31, Max: 1<<31 - 1}}, 15_000))
	f := newFixture(t, scene{records: 5500, features: features, front: true, strides: inference.Strides{Front: 300, Rest: 900}})
	if f.set.PageSize <= inference.MaxPageSize {
		t.Fatalf("its pages have %d places", f.set.PageSize)
	}
	outcomes := f.outcomes()
	if item := f.report(t, outcomes, [32]byte{}); inference.Verify(item.Statement, item.Proof) != nil {
		t.Error("the true outcomes are refused")
	}
	for i := range outcomes {
		outcomes[i] = (outcomes[i] + 1) % 3
	}
	if item := f.report(t, outcomes, [32]byte{}); inference.Verify(item.Statement, item.Proof) == nil {
		t.Error("false outcomes pass")
	}
}
