package cohort

import "testing"

// The smallest hospitals would hide one of the largest with the fewest records, but it would take hundreds of them.
func TestALargeHospitalIsSplitOffWithFewOthers(t *testing.T) {
	r := Rule{K: 5, Records: zipf(1000)}
	for absent := range 10 {
		_, next, err := r.Choose(oneCell(1000), allBut(absent))
		if err != nil || len(next.Cells) != 2 {
			t.Fatalf("without %d: %v", absent, err)
		}
		in, out := next.Cells[0], next.Cells[1]
		if len(out) > maxCutCell || len(in)+len(out) != 1000 || !fair(r, in) || !fair(r, out) || 10*r.recordsOf(out) > 16*r.Records[absent] {
			t.Errorf("without %d, a score leaves out %d hospitals with %d records", absent, len(out), r.recordsOf(out))
		}
	}
}
