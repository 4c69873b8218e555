package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func shortTimers(spec *wire.ChallengeSpec) {
	spec.SilenceMs, spec.StallMs, spec.PatienceMs = 4000, 4000, 20_000
}

// shortLeases leaves the patience long.
func shortLeases(spec *wire.ChallengeSpec) {
	spec.SilenceMs, spec.StallMs, spec.PatienceMs = 4000, 4000, 0
}

// queuedTeams returns those that have a second score which has yet to begin.
func (s *stage) queuedTeams() []string { return state.Turns.Get(s.View(), "sepsis/test").GetQueue() }

// isAtRest reports whether an empty block would change nothing, so that real members would make none.
func (s *stage) isAtRest() bool { return bytes.Equal(s.At.Root, s.Clone().Block().Checkpoint.Root) }

// The model truly overruns at four hospitals or at nine, which all finish it. The last one lies, and goes on claiming other models.
func TestOneLiarCannotHoldAModelThatOthersHaveOverrunAndFinished(t *testing.T) {
	for _, honest := range []uint32{4, 9} {
		s := newStage(10, shortTimers)
		number := s.save("ada")
		s.claimAt(number, append(firstSeats(honest), 9)...)
		s.report(number, firstSeats(9)[honest:]...)
		s.wait(10*time.Minute, s.isAtRest, firstSeats(10)...)
		s.report(number, firstSeats(honest)...)

		// An honest hospital that is merely the last to finish has far longer than the usual ten stall times.
		s.wait(5*time.Minute, s.sealed(number), 9)
		if s.sealed(number)() || s.isAtRest() {
			t.Fatalf("after %d overruns, sealed is %t, and at rest is %t", honest, s.sealed(number)(), s.isAtRest())
		}
		for range 4 {
			other := s.save("bob")
			s.claim(9, other)
			s.report(other, firstSeats(10)...)
			s.wait(30*time.Second, s.sealed(number), 9)
		}
		if !s.sealed(number)() {
			t.Fatalf("after %d overruns, one claim still holds the score: %s", honest, whyItWaits(s.Consortium, number))
		}
		s.PretendToPublish(number)
		if status := s.status(number); status.Standing != ledger.AgainDue && status.RescoredAs == 0 {
			t.Errorf("after %d overruns, one claim has cost the submission its second score", honest)
		}
	}
}

// A team could otherwise have every cell split, and keep the ledger running.
func TestAModelThatKHospitalsHaveNotFinishedSplitsNoCell(t *testing.T) {
	s := newStage(10, shortTimers)
	number := s.save("ada")
	s.claimAt(number, firstSeats(10)...)
	s.report(number, firstSeats(5)...)
	s.wait(time.Minute, nil, firstSeats(10)...)
	if !s.isAtRest() {
		t.Error("a timer still runs")
	}
	s.wait(8*time.Minute, s.sealed(number), firstSeats(10)...)
	if s.sealed(number)() {
		t.Errorf("it was sealed over %v", s.Tally(number).Seal.Cohort)
	}
}

// Every hospital is honest. All but the last team send models that fail at one of them, while that is away.
func TestNoNumberOfTeamsWithFailingModelsHoldsUpAnothersSecondScores(t *testing.T) {
	for _, hostile := range []int{2, 12} {
		s := newStage(10, shortLeases)
		var failing, sound []uint64
		for i := range hostile {
			team := fmt.Sprint("team", i)
			s.Accept(s.Invite("sepsis", team))
			for range 8 {
				failing = append(failing, s.save(team))
			}
		}
		for range 6 {
			sound = append(sound, s.save("bob"))
		}
		s.serve(nil, firstSeats(9)...)
		s.wait(time.Minute, s.sealed(sound[5]))
		s.serve(nil, firstSeats(9)...)

		// Blocks come only while something changes, as among real members.
		settle := func(fails func(uint32, *wire.Tally) bool) {
			s.Accept(s.Working("h9"))
			for range 500 {
				s.serve(fails, firstSeats(10)...)
				duty := ledger.DutyOn(lt.Must(s.View().Hospital("h9")), "sepsis/test")
				if len(duty.Owed) == len(duty.Overruns) && s.isAtRest() {
					return
				}
				s.claim(9, duty.Owed...)
				if collecting := len(lt.Must(s.View().Agenda()).Collecting); collecting > 8+hostile {
					t.Fatalf("%d second scores are collecting", collecting)
				}
			}
			t.Fatal("the ledger never comes to rest")
		}
		without := func(numbers []uint64) []uint64 {
			return slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool {
				again := s.status(number).RescoredAs
				return again != 0 && len(s.Tally(again).GetSeal().GetCohort()) == 10
			})
		}
		settle(func(seat uint32, t *wire.Tally) bool { return seat == 9 && t.Team != "bob" })
		if left := without(sound); len(left) > 0 {
			t.Errorf("beside %d teams whose models fail, %v have no second score", hostile, left)
		}
		settle(nil) // the claims may have been lies, so those teams have lost nothing
		if left, queues := without(failing), s.queuedTeams(); len(left)+len(queues) > 0 {
			t.Errorf("%v have no second score, and the queues are %v", left, queues)
		}
	}
}

// amongTheStuck plays a final of four models on 20 hospitals, of which some give only signs of life. The others report
// on every finalist, except that those from a seat on never finish the first.
func amongTheStuck(stuck, from uint32) (*lt.Consortium, []uint64) {
	c := lt.New(4)
	finalists := closedIntoAFinal(c, c.Spec("sepsis"), equalSets(20, 100), 4)
	countReports(c, seatsUpTo(0, 20-stuck), finalists[1:]...)
	countReports(c, seatsUpTo(0, from), finalists[0])
	var alive []string
	for _, seat := range seatsUpTo(from, 20) {
		alive = append(alive, lt.HospitalName(seat))
	}
	runFor(c, 70_000, alive...)
	return c, finalists
}

func TestHospitalsThatFinishNothingDoNotHelpOneToPostponeAFinalist(t *testing.T) {
	for stuck := range uint32(15) {
		c, finalists := amongTheStuck(stuck, 19-stuck)
		if c.Tally(finalists[0]).Seal == nil {
			t.Errorf("with %d stuck, one hospital holds a finalist: %s", stuck, whyItWaits(c, finalists[0]))
		}
	}
}

// Promise 65.
func TestHospitalsThatFinishNothingDoNotHelpAFinalistToStallTheFinal(t *testing.T) {
	for stuck := range uint32(16) {
		c, finalists := amongTheStuck(stuck, 2)
		if cohort := c.Tally(finalists[1]).GetSeal().GetCohort(); !slices.Equal(cohort, seatsUpTo(0, 20-stuck)) {
			t.Errorf("with %d stuck, a sound finalist has the cohort %v: %s", stuck, cohort, whyItWaits(c, finalists[1]))
		}
	}
}
