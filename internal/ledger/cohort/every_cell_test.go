package cohort

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

func TestAPanelThatHasLostAHospitalFromEachCellGetsASafeCohort(t *testing.T) {
	if bugtest.StillOpen(t, "S804") {
		return
	}
	const k = 5
	var everyone, remaining []int
	remains := func(hospital int) bool { return hospital%k != 0 }
	for hospital := range k * k {
		everyone = append(everyone, hospital)
		if remains(hospital) {
			remaining = append(remaining, hospital)
		}
	}
	cells := slices.Collect(slices.Chunk(everyone, k))
	if leak, err := Exposed(append(slices.Clone(cells), remaining), k); leak != nil || err != nil {
		bugtest.SetUpFailed(t, "the sum over those who remain is not safe")
	}
	rule := Rule{K: k, Records: slices.Repeat([]uint64{100}, k*k)}
	history, _ := rule.PatchAhead(History{Cells: cells}, remains)
	if _, _, _, err := rule.ChooseAndPatch(history, remains); err != nil {
		t.Error(err)
	}
}
