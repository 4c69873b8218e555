package challenge

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// Two results differ only in which of two like patients the model got wrong.
func TestByDefaultAReportHoldsEachRecordsCorrectness(t *testing.T) {
	if bugtest.StillOpen(t, "Q12") {
		return
	}
	const records = 1000
	for name, setting := range map[string]string{"per_record": "per_record = true\n", "the default": ""} {
		spec, err := read(t, Template+"bins = 0\n"+setting)
		if err != nil {
			bugtest.SetUpFailed(t, err)
		}
		wrongOn := func(record int) []uint64 {
			outcomes := make([]uint16, records)
			outcomes[record] = 1
			counts, err := form.Layout(spec).CountOutcomes(make([]int, records), outcomes)
			if err != nil {
				bugtest.SetUpFailed(t, err)
			}
			return counts
		}
		for other := 1; other < records; other++ {
			if slices.Equal(wrongOn(0), wrongOn(other)) {
				t.Errorf("with %s, a hospital encrypts the same counts whether record 0 or record %d was wrong", name, other)
				break
			}
		}
	}
}
