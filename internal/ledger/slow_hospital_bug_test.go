package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// One hospital of forty gives signs of life, and keeps each report back until its lease has nearly run out.
func TestOneHospitalThatIsAlwaysJustInTimeDelaysNoScoreByAMinute(t *testing.T) {
	if bugtest.StillOpen(t, "S3") {
		return
	}
	const slow = 39
	s := newStage(40, nil)
	var waited time.Duration
	for range 12 {
		number := s.save("ada")
		s.report(number, firstSeats(slow)...)
		waited = s.wait(59*time.Second, s.sealed(number), slow)
		s.report(number, slow)
	}
	if waited > 30*time.Second {
		t.Errorf("the twelfth score in a row has waited %v for it", waited)
	}
}
