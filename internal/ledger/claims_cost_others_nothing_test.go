package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every hospital is honest. Ada's models fail at one of them, and she sends those while it is away, so that no claim gives them away.
func TestOneTeamsFailingModelsDoNotHoldUpOtherTeamsSecondScores(t *testing.T) {
	s, all := newStage(10, nil), firstSeats(10)
	var failing, sound []uint64
	for range 10 {
		failing = append(failing, s.save("ada"))
	}
	for range 6 {
		sound = append(sound, s.save("bob"))
	}
	s.serve(nil, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(sound[5]))
	s.serve(nil, firstSeats(9)...)

	fails := func(seat uint32, t *wire.Tally) bool { return seat == 9 && t.Team == "ada" }
	for range 20 {
		s.wait(2*time.Second, nil, 9)
		s.serve(fails, all...)
		s.claim(9, ledger.DutyOn(lt.Must(s.View().Hospital("h9")), "sepsis/test").Owed...)
	}
	wantScoredAgain := func(numbers []uint64) {
		t.Helper()
		for _, number := range numbers {
			if again := s.status(number).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 10 {
				t.Errorf("submission %d of %s has no second score", number, s.Tally(number).Team)
			}
		}
	}
	wantScoredAgain(sound)

	// The claims may have been lies, so ada has lost nothing.
	if s.status(failing[9]).Standing != ledger.AgainDue {
		t.Error("the last of the failing models has lost its place in the queue")
	}
	for range 10 {
		s.serve(nil, all...)
		s.wait(time.Second, nil)
	}
	wantScoredAgain(failing)
	if queues := s.queuedTeams(); len(queues) > 0 {
		t.Errorf("the queues are %v", queues)
	}
}

// Half of the panel is down, so the noise is just enough for the rest. One of those withholds its report on a rival's finalist.
func TestOneHospitalCannotPostponeAFinalistBecauseOfTheNoise(t *testing.T) {
	c := lt.New(4)
	spec := c.NoisySpec("sepsis", 20, 20)
	spec.Noise.Budget = 1_000_000
	finalists := closedIntoAFinal(c, spec, equalSets(40, 100), 20)
	for range 2 {
		countReports(c, seatsUpTo(0, 20), finalists[1:]...)
		countReports(c, seatsUpTo(0, 19), finalists[0])
		runFor(c, 70_000, "h19")
	}
	for _, number := range finalists {
		if cohort := c.Tally(number).GetSeal().GetCohort(); !slices.Equal(cohort, seatsUpTo(0, 19)) {
			t.Fatalf("finalist %d has the cohort %v: %s", number, cohort, whyItWaits(c, number))
		}
	}
}

// afterAHopelessModel has every hospital claim a model of ada's, long enough ago for all timers to have run out.
func afterAHopelessModel(s *stage, hospitals uint32) (hopeless uint64) {
	hopeless = s.save("ada")
	s.claimAt(hopeless, firstSeats(hospitals)...)
	s.wait(11*time.Minute, nil, firstSeats(hospitals)...)
	return hopeless
}

func TestAModelThatNoHospitalFinishesDoesNotEndTheWaitForOthers(t *testing.T) {
	s := newStage(10, nil)
	afterAHopelessModel(s, 10)
	for range 2 {
		number := s.save("bob")
		s.claim(9, number)
		s.report(number, firstSeats(9)...)
		s.wait(5*time.Minute, nil, 9)
		s.report(number, 9)
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) != 10 {
			t.Fatalf("one hospital needed five minutes more, and the cohort is %v", cohort)
		}
	}

	// The wait is as bounded as ever, whatever else the hospital claims meanwhile.
	number := s.save("bob")
	s.claim(9, number)
	s.report(number, firstSeats(9)...)
	for range 11 {
		other := s.save("ada")
		s.claim(9, other)
		s.report(other, firstSeats(10)...)
		s.wait(time.Minute, nil, 9)
	}
	if s.Tally(number).Seal == nil {
		t.Errorf("one claim still holds a score: %s", whyItWaits(s.Consortium, number))
	}
}

// Reports on a model earn it a new wait for the rest, and claims on other models do not.
func TestNewClaimsDoNotHoldAModelThatHasHadItsWait(t *testing.T) {
	s := newStage(10, nil)
	first := s.save("bob")
	s.report(first, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(first))
	s.Accept(s.Working("h9"))
	hopeless := afterAHopelessModel(s, 10)

	finishes := &stage{s.Clone(), s.models}
	finishes.claim(9, finishes.save("bob"))
	finishes.report(hopeless, firstSeats(9)...)
	finishes.wait(55*time.Second, nil, 9)
	finishes.report(hopeless, 9)
	if cohort := finishes.Tally(hopeless).GetSeal().GetCohort(); len(cohort) != 10 {
		t.Errorf("the last hospital finished within the stall time, and the cohort is %v", cohort)
	}

	// The same blocks are run with claims, and with mere signs of life in their place.
	waitForSeal := func(act func(s *stage, number uint64)) time.Duration {
		s := &stage{s.Clone(), s.models}
		act(s, s.save("bob"))
		s.report(hopeless, firstSeats(9)...)
		reportedMs := s.At.TimeMs
		for range 8 {
			s.wait(9*time.Second, nil, 9)
			act(s, s.save("bob"))
		}
		if s.Tally(hopeless).Seal == nil {
			t.Fatalf("a whole cell has finished, and it waits: %s", whyItWaits(s.Consortium, hopeless))
		}
		return time.Duration(s.Tally(hopeless).Seal.At.TimeMs-reportedMs) * time.Millisecond
	}
	without := waitForSeal(func(s *stage, _ uint64) { s.Block(s.Working("h9")) })
	with := waitForSeal(func(s *stage, number uint64) { s.claim(9, number) })
	if with != without || with > 61*time.Second {
		t.Errorf("it is sealed after %v with new claims, and %v without; want the same, and only a stall time", with, without)
	}
}

// The hospital lags at the end of a queue, and catches up.
func TestAHospitalThatHasCaughtUpHasItsWholeStallTimeAgain(t *testing.T) {
	s := newStage(20, nil)
	var queue []uint64
	for range 7 {
		queue = append(queue, s.save("ada"))
	}
	s.serve(nil, firstSeats(19)...)
	for _, number := range queue {
		s.wait(44*time.Second, nil, 19)
		s.report(number, 19)
	}
	if cohort := s.Tally(queue[6]).GetSeal().GetCohort(); len(cohort) != 20 {
		t.Fatalf("the last of the queue has the cohort %v", cohort)
	}
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	next := s.save("bob")
	s.report(next, firstSeats(19)...)
	if waited := s.wait(2*time.Minute, s.sealed(next), 19); waited < 59*time.Second {
		t.Errorf("an hour after it caught up, the hospital was left out after %v", waited)
	}
}

// Ada's model fails for good at one hospital of each cell, so it has no cohort, and its claims lapse. Promises 102 and 114.
func TestAnOverrunBesideAClaimThatHasLapsedSplitsNoCellAndIsScoredAgain(t *testing.T) {
	s, all := newStage(10, shortTimers), firstSeats(10)
	first := s.save("bob")
	s.report(first, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(first))
	s.Accept(s.Working("h9"))
	s.serve(nil, all...)
	cells := lt.Must(s.View().Panel("sepsis/test")).Cells
	one, other := cells[0].Seats[0], cells[1].Seats[0]

	hopeless := s.save("ada")
	s.claimAt(hopeless, one, other)
	s.report(hopeless, firstSeats(10, one, other)...)
	s.wait(time.Minute, nil, all...)

	number := s.save("bob")
	s.claim(one, number)
	s.report(number, firstSeats(10, one)...)
	if cohort := s.Tally(number).GetSeal().GetCohort(); !slices.Equal(cohort, cells[1].Seats) || s.sealed(hopeless)() || s.isAbsent(one, "sepsis/test") {
		t.Fatalf("the cohort is %v, or the failing model was sealed, or the hospital is absent", cohort)
	}
	s.serve(func(_ uint32, t *wire.Tally) bool { return t.Number == hopeless }, all...)
	if again := s.status(number).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 10 {
		t.Error("it has no second score")
	}
}
