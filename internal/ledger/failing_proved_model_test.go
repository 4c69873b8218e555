package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func requiresProofs(spec *wire.ChallengeSpec) {
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 5000
}

// claimAt has the hospitals in some seats say that they cannot finish a tally.
func (s *stage) claimAt(number uint64, seats ...uint32) {
	s.Accept(lt.Each(seats, func(seat uint32) []byte {
		return s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, Overruns: []uint64{number}}}})
	})...)
}

func (s *stage) isAbsent(seat uint32, panel string) bool {
	hospital := lt.Must(s.View().Hospital(lt.HospitalName(seat)))
	return ledger.Absent(hospital, ledger.DutyOn(hospital, panel), lt.Must(s.View().Challenge("sepsis")).Spec, s.Faulty())
}

// A claim on a proved model may be a lie, so it must do to that score just what an absence does, however many make it.
func TestAProvedModelThatFailsAtSomeHospitalsLeavesNoneOfThemAbsent(t *testing.T) {
	for _, failing := range [][]uint32{{3}, {0, 4, 8, 12, 16, 19}} {
		s := newStage(20, requiresProofs)
		number := saveProved(s.Consortium, "ada", "sepsis", "fails", 100).Number
		s.report(number, firstSeats(20, failing...)...)
		silent := &stage{Consortium: s.Clone()}
		silent.wait(2*time.Minute, silent.sealed(number))

		s.claimAt(number, failing...)
		if waited := s.wait(2*time.Minute, s.sealed(number), failing...); waited < time.Minute || waited > 65*time.Second {
			t.Fatalf("it waited for %v", waited)
		}
		if got, want := s.Tally(number).Seal.Cohort, silent.Tally(number).Seal.Cohort; !slices.Equal(got, want) {
			t.Errorf("the claims of %v leave %v, and their absence leaves %v", failing, got, want)
		}
		s.PretendToPublish(number)
		next := saveProved(s.Consortium, "bob", "sepsis", "works", 100).Number
		s.report(next, firstSeats(20, failing...)...)
		if s.isAbsent(failing[0], "sepsis/test") || s.Tally(next).Seal != nil {
			t.Errorf("the next score does not wait for %v", failing)
		}
	}
}

func TestAProvedModelThatFailsEverywhereSaysSoAndHoldsNothingUp(t *testing.T) {
	s, all := newStage(10, requiresProofs), firstSeats(10)
	number := saveProved(s.Consortium, "ada", "sepsis", "fails", 100).Number
	s.claimAt(number, all...)
	s.wait(90*time.Second, nil, all...)
	if why := whyItWaits(s.Consortium, number); s.isAbsent(0, "sepsis/test") || !strings.Contains(why, "could not prove") {
		t.Fatalf("a hospital is absent, or the status is %q", why)
	}
	s.report(saveProved(s.Consortium, "bob", "sepsis", "works", 100).Number, all...)
	s.report(number, all...)
	for _, number := range []uint64{number, number + 1} {
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) != 10 {
			t.Errorf("tally %d has the cohort %v", number, cohort)
		}
	}
}

func TestOneClaimOnAProvedFinalistDoesNotPostponeIt(t *testing.T) {
	s := newStage(10, func(spec *wire.ChallengeSpec) {
		requiresProofs(spec)
		closesInAnHour(spec)
		spec.FinalPatienceMs = spec.StallMs
	})
	for _, team := range []string{"ada", "bob"} {
		saveProved(s.Consortium, team, "sepsis", team, 100)
	}
	s.serve(nil, firstSeats(10)...)
	s.close()
	finalists := lt.Must(s.View().Final("sepsis")).Tallies
	s.report(finalists[0], firstSeats(10)...)
	s.report(finalists[1], firstSeats(9)...)
	s.claimAt(finalists[1], 9)
	s.wait(2*time.Minute, s.sealed(finalists[0]), 9)
	for _, number := range finalists {
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) != 9 {
			t.Errorf("finalist %d has the cohort %v", number, cohort)
		}
	}
}
