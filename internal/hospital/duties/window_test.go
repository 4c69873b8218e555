package duties

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
)

func TestALiarCannotHoldAHospitalBack(t *testing.T) {
	var h Window
	honest, liar := new(site.Member), new(site.Member)
	h.advise(honest, 40)
	h.advise(liar, 0)
	if tally, _ := h.Get(); tally != 40 {
		t.Errorf("the window is %d", tally)
	}
	h.advise(liar, 1<<60)
	h.forget(liar)
	h.advise(honest, 41)
	if tally, _ := h.Get(); tally != 41 {
		t.Errorf("once the liar is given up, the window is %d", tally)
	}
}
