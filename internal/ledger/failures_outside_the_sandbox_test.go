package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The hospitals refuse an unproved model that the members admitted, as those with an older version might.
func TestHospitalsThatCannotAdmitAModelCostItNoMoreThanTheirAbsence(t *testing.T) {
	for _, failing := range [][]uint32{{3}, {0, 4, 8, 12, 16}} {
		s := newStage(20, nil)
		number := s.save("ada")
		s.report(number, firstSeats(20, failing...)...)
		silent := &stage{Consortium: s.Clone()}
		silent.wait(2*time.Minute, silent.sealed(number))

		s.Accept(lt.Each(failing, func(seat uint32) []byte {
			return s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Failures: []uint64{number}}}})
		})...)
		if waited := s.wait(2*time.Minute, s.sealed(number), failing...); waited < time.Minute || waited > 65*time.Second {
			t.Errorf("with failures at %v, it waited for %v: %s", failing, waited, whyItWaits(s.Consortium, number))
		}
		if got, want := s.Tally(number).Seal.GetCohort(), silent.Tally(number).Seal.Cohort; !slices.Equal(got, want) {
			t.Errorf("the failures of %v leave %v, and their absence leaves %v", failing, got, want)
		}
		if s.isAbsent(failing[0], "sepsis/test") {
			t.Errorf("%v are absent", failing)
		}
	}
}

func TestASignOfLifeHasOneBoundForBothKindsOfClaim(t *testing.T) {
	s := newStage(5, nil)
	working := &wire.Working{SeenHeight: s.At.Height, Overruns: make([]uint64, ledger.MaxClaims), Failures: []uint64{1}}
	if err := s.Block(s.Entry("h0", &wire.Entry{Step: &wire.Entry_Working{Working: working}})).Verdicts[0]; wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED {
		t.Errorf("got %v", err)
	}
}
