package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (s *stage) epochs() *wire.Epochs { return lt.Must(s.View().EpochsOf("sepsis")) }

func (s *stage) panel() *wire.Panel { return lt.Must(s.View().Panel("sepsis/test")) }

// scoreAmong has a new model of a team scored, while only some hospitals are up.
func (s *stage) scoreAmong(team string, seats []uint32) uint64 {
	number := s.save(team)
	s.serve(nil, seats...)
	s.wait(62*time.Second, s.sealed(number), seats[0])
	s.serve(nil, seats...)
	return number
}

// isRanked reports whether a submission is, by its first score or a later one.
func (s *stage) isRanked(number uint64) bool {
	status := s.status(number)
	return status.Standing == ledger.Ranked || (status.Standing == ledger.ScoredAgain && status.Unranked == "")
}

func (s *stage) saveProved(team string) uint64 {
	s.models++
	proof := &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}
	offer := &wire.OfferRef{Submission: s.Submission(team, "sepsis", fmt.Sprint(s.models), ledger.Day(s.At.TimeMs)), Proof: proof}
	s.Accept(s.Vouches(s.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: s.At.TimeMs})...)
	return s.agenda().Tallies
}

func TestARestartCostsAScoreOnlyTime(t *testing.T) {
	s := newStage(20, nil)
	number := s.saveWithout(20, 7)
	s.wait(45*time.Second, s.sealed(number))
	if held := s.status(number).Held; !strings.Contains(held, "waits up to 50 s") || !strings.Contains(held, "h7") {
		t.Errorf("its status says %q", held)
	}
	s.Accept(s.Working("h7"))
	s.wait(20*time.Second, s.sealed(number), 7)
	s.serve(nil, firstSeats(20)...)
	if !s.isRanked(number) || s.agenda().Tallies != 1 || len(s.panel().Cells) != 1 || !s.isAtRest() {
		t.Errorf("there are %d tallies and %d cells, and the score is %s", s.agenda().Tallies, len(s.panel().Cells), s.status(number).Standing)
	}
}

func TestAScoreWaitsForAReturnOnlyIfItWouldBeNarrow(t *testing.T) {
	for name, test := range map[string]struct {
		records []uint64
		up      uint32
		want    time.Duration
	}{
		"it covers nine tenths of what is up": {slices.Concat(equalSets(15, 100), equalSets(5, 20)), 19, 10 * time.Second},
		"it covers less":                      {equalSets(20, 100), 19, 50 * time.Second},
		"it covers all that is up, a quarter": {equalSets(20, 100), 5, 60 * time.Second},
		"it would be ranked":                  {equalSets(60, 100), 59, 10 * time.Second},
	} {
		s := &stage{Consortium: lt.New(4)}
		s.Launch(s.Spec("sepsis"), test.records, "ada")
		for i, want := range []time.Duration{test.want, 0} { // an absence costs one wait
			number := s.save("ada")
			s.report(number, firstSeats(test.up)...)
			if waited := s.wait(2*time.Minute, s.sealed(number)); (waited - want).Abs() > time.Second {
				t.Errorf("%s: score %d waited %v, want %v", name, i+1, waited, want)
			}
		}
	}
}

func TestHospitalsThatComeAndGoDoNotDrawOutTheWaitForAReturn(t *testing.T) {
	s := newStage(20, nil)
	number, beganMs := s.saveWithout(20, 7), s.At.TimeMs
	for s.wait(40*time.Second, s.sealed(number)); !s.sealed(number)(); s.wait(40*time.Second, s.sealed(number)) {
		s.Accept(s.Working("h7"))
	}
	if waitedMs := s.At.TimeMs - beganMs; waitedMs > 62_000 {
		t.Errorf("the score waited %d ms", waitedMs)
	}
}

// It misses each first score, and delivers the second.
func TestAHospitalThatWasWaitedForInVainIsNotWaitedForAgain(t *testing.T) {
	s := newStage(20, nil)
	waitForAMiss := func() time.Duration {
		number := s.saveWithout(20, 19)
		waited := s.withhold(number, 19, number, nil)
		s.report(number, 19)
		s.serve(nil, firstSeats(20)...)
		return waited
	}
	for i, want := range []time.Duration{50 * time.Second, 5 * time.Second, 5 * time.Second} {
		if waited := waitForAMiss(); (waited - want).Abs() > time.Second {
			t.Errorf("miss %d cost %v", i+1, waited)
		}
	}
	s.Rest(10 * time.Minute.Milliseconds())
	if waited := waitForAMiss(); waited < 49*time.Second {
		t.Errorf("ten minutes later, a narrow score goes out after %v", waited)
	}
}

// Each of three cells lacks a hospital, or two do and the third holds a third of the records.
func TestAPanelHasTwoPatchesForAbsencesThatLeaveItUnderHalf(t *testing.T) {
	start, a, b, c := threeCells()
	for _, away := range [][]uint32{{a[0], b[0]}, {a[0], b[0], c[0]}} {
		s := &stage{start.Clone(), start.models}
		first := s.scoreAmong("ada", firstSeats(15, away...))
		if len(s.patches()) > 0 {
			t.Errorf("without %v there is a patch within a minute", away)
		}
		s.wait(25*time.Second, nil)
		if later := s.scoreAmong("ada", firstSeats(15, away...)); len(s.Tally(later).GetSeal().GetCohort()) != 10 || !s.sealed(first)() || s.epochs().Current.Epoch != 1 {
			t.Errorf("without %v a score covers %v, in epoch %d", away, s.Tally(later).GetSeal().GetCohort(), s.epochs().Current.Epoch)
		}
	}
	s := start
	for i := range 5 {
		away := []uint32{a[i], b[(i+1)%5]}
		s.scoreAmong("ada", firstSeats(15, away...))
		s.wait(25*time.Second, nil)
		s.scoreAmong("bob", firstSeats(15, away...))
		s.wait(time.Second, nil, away...)
		s.serve(nil, firstSeats(15)...)
	}
	if len(s.patches()) > 2 {
		t.Errorf("five such absences took the patches %v", s.patches())
	}
}

// Each search pauses all others, and both panels need theirs in the same block.
func TestOnePanelsSearchForAPatchLeavesNoOtherWithoutOne(t *testing.T) {
	s := newSplitStage("sepsis", "stroke")
	for _, seat := range []uint32{5, 10} {
		s.score(seat)
		s.comeBack(seat)
		s.settle()
	}
	var away []uint32
	for _, cell := range s.panel().Cells {
		away = append(away, cell.Seats[0])
	}
	backlog := slices.Concat(s.seal(away...), s.seal(away...))
	for _, number := range backlog {
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) < 10 || len(away) != 4 {
			t.Errorf("without %v, score %d on %s covers %v", away, number, s.Tally(number).Panel, cohort)
		}
	}
}

// Its best waited for a score when its key was revoked.
func TestATeamThatGetsANewKeyAfterTheResultDoesNotChangeIt(t *testing.T) {
	s := newStage(10, closesInAnHour)
	s.scoreAmong("bob", firstSeats(10))
	partial := s.save("ada")
	s.report(partial, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(partial))
	s.Accept(renouncing(s.Consortium, "ada"), s.Working("h9"))
	s.PretendToPublish(partial)
	s.close()
	s.Pass(lt.RevocationMotion(s.Key("ada").Public(), s.Key("second").Public()))
	s.serve(nil, firstSeats(10)...)
	if !s.epochs().Result || s.agenda().Tallies != partial || s.status(partial).Standing != ledger.Unranked {
		t.Errorf("there are %d tallies, and the board is at %v", s.agenda().Tallies, s.epochs())
	}
}

// The hospital answers at once for every model but ada's, and so is never absent.
func TestOneHospitalKeepsARivalUnrankedForNoLongerThanThePatience(t *testing.T) {
	const spiteful, patience = 9, 5 * time.Minute
	s := newStage(15, requiresProofs)
	withholds := func(seat uint32, t *wire.Tally) bool { return seat == spiteful && t.Team == "ada" }
	// untilRanked returns how long that takes from a model's first score on, while bob gives the hospital work in one of so many rounds.
	untilRanked := func(rounds int) time.Duration {
		rival := s.saveProved("ada")
		s.serve(withholds, firstSeats(15)...)
		s.wait(2*time.Minute, s.sealed(rival), spiteful)
		s.serve(withholds, firstSeats(15)...)
		beganMs := s.At.TimeMs
		for round := 0; !s.isRanked(rival) && round < 200; round++ {
			if round%rounds == 0 {
				s.saveProved("bob")
			}
			s.wait(5*time.Second, nil, spiteful)
			s.serve(withholds, firstSeats(15)...)
		}
		return time.Duration(s.At.TimeMs-beganMs) * time.Millisecond
	}
	s.saveProved("bob")
	start := s.Clone()
	if waited := untilRanked(10); waited > 2*patience+10*time.Second {
		t.Errorf("a hospital that always has other work keeps the rival unranked for %v", waited)
	}
	s.Consortium = start
	if waited := untilRanked(1000); waited < patience*9/10 || waited > patience || slices.Contains(s.epochs().Ranked.Seats, spiteful) {
		t.Fatalf("the rival is ranked after %v, on %v", waited, s.epochs().Ranked.Seats)
	}
	s.Rest(3 * patience.Milliseconds())
	if waited := untilRanked(10); waited > 0 {
		t.Errorf("while it stays out, it keeps the next unranked for %v", waited)
	}
	s.saveProved("bob")
	s.serve(nil, firstSeats(15)...)
	s.report(s.agenda().Tallies, spiteful)
	s.Rest(patience.Milliseconds())
	s.serve(nil, firstSeats(15)...)
	if len(s.epochs().Ranked.Seats) != 15 {
		t.Errorf("after four times the patience, the board is on %v", s.epochs().Ranked.Seats)
	}
}

// The hospital is back just within the patience, and must do new work before the second score that has waited for it.
func TestAHospitalThatCatchesUpIsNotGoneForItsDebts(t *testing.T) {
	s := newStage(15, requiresProofs)
	partial := s.saveProved("ada")
	s.serve(nil, firstSeats(14)...)
	s.wait(time.Minute, s.sealed(partial))
	s.serve(nil, firstSeats(14)...)
	s.Rest(4 * time.Minute.Milliseconds())
	s.Accept(s.Working("h14"))
	for range 6 {
		s.saveProved("bob")
		s.serve(nil, firstSeats(14)...)
		s.wait(30*time.Second, nil, 14)
		s.serve(func(_ uint32, t *wire.Tally) bool { return t.Rescores != 0 }, 14)
	}
	s.serve(nil, 14)
	if epoch := s.epochs().Current.Epoch; epoch != 1 || !s.isRanked(partial) {
		t.Errorf("in epoch %d, %s", epoch, s.status(partial).Unranked)
	}
}

// A hospital of every cell but one is away, so any score would cover only that one.
func TestABacklogIsNotSealedOverTheLastCell(t *testing.T) {
	s, a, b, _ := threeCells()
	var backlog []uint64
	for range 10 {
		backlog = append(backlog, s.save("bob"))
	}
	s.serve(nil, firstSeats(15, a[0], b[0])...)
	s.wait(45*time.Second, s.sealed(backlog[0]))
	s.serve(nil, firstSeats(15)...)
	if left := slices.DeleteFunc(backlog, func(number uint64) bool { return len(s.Tally(number).GetSeal().GetCohort()) == 15 }); len(left) > 0 {
		t.Errorf("%v are not over everyone", left)
	}
}

// Its team could have built it to fail there.
func TestAnUnprovedModelPutsNoHospitalOutOfTheBase(t *testing.T) {
	s := newStage(10, func(spec *wire.ChallengeSpec) { spec.SilenceMs, spec.StallMs, spec.PatienceMs = 2000, 5000, 20_000 })
	fails := func(seat uint32, t *wire.Tally) bool { return seat == 9 && t.Rescores != 0 }
	number := s.saveWithout(10, 9)
	s.wait(time.Minute, s.sealed(number))
	s.PretendToPublish(number)
	s.serve(fails, firstSeats(10)...)
	s.Accept(s.Working("h9"))
	s.claim(9, s.status(number).RescoredAs)
	s.wait(time.Minute, nil, firstSeats(10)...)
	if status := s.status(number); s.epochs().Current.Epoch != 1 || status.Standing != ledger.Unranked || status.RescoredAs != 0 || len(s.agenda().Collecting) > 0 {
		t.Errorf("in epoch %d it is %s: %s", s.epochs().Current.Epoch, status.Standing, status.Unranked)
	}
}

func TestAHospitalThatKeepsGoingStaysOutForLonger(t *testing.T) {
	const patienceMs = 5 * 60_000
	s := newStage(10, nil)
	for _, wantMs := range []int64{0, 4 * patienceMs, 16 * patienceMs} {
		s.scoreAmong("ada", firstSeats(9))
		for !s.hasGone() {
			s.Rest(1000)
		}
		goneMs := s.At.TimeMs
		s.serve(nil, firstSeats(9)...)
		s.Accept(s.Working("h9"))
		for len(s.epochs().Current.Seats) < 10 {
			s.Rest(10_000)
		}
		if outMs := s.At.TimeMs - goneMs; outMs < wantMs || outMs > wantMs+11_000 {
			t.Errorf("it stayed out for %d ms, want %d", outMs, wantMs)
		}
		s.serve(nil, firstSeats(10)...)
	}
}

// The fund has 30 scores, for ten teams. One sends all that it may while a hospital is away, and then the others send one each.
func TestNoTeamDrainsTheFund(t *testing.T) {
	s, teams := &stage{Consortium: lt.New(4)}, strings.Split("a b c d e f g h i j", " ")
	spec := s.NoisySpec("sepsis", 10, 20)
	spec.Noise.FundPerTeam, spec.PatienceMs, spec.ClosesMs = 3, 0, lt.Founded.Add(time.Hour).UnixMilli()
	s.Launch(spec, equalSets(12, 100), teams...)
	var greedy, others []uint64
	for range 20 {
		greedy = append(greedy, s.scoreAmong(teams[0], firstSeats(11)))
	}
	for _, team := range teams[1:] {
		others = append(others, s.scoreAmong(team, firstSeats(11)))
	}
	s.serve(nil, firstSeats(12)...)
	unranked := func(numbers []uint64) []uint64 { return slices.DeleteFunc(slices.Clone(numbers), s.isRanked) }
	if left := unranked(greedy); len(unranked(others)) > 0 || len(left) < 16 || len(left) > 18 || s.status(left[0]).Standing != ledger.AgainIfPaid {
		t.Fatalf("%v of the one team's are not ranked, and %v of the others'", left, unranked(others))
	}
	s.revoke(0)
	s.scoreAmong(teams[1], firstSeats(12, 0))
	if epochs := s.epochs(); epochs.Ranked.Epoch != 2 || epochs.Behind > 0 {
		t.Errorf("the next epoch is not paid for: %v", epochs)
	}
	s.close()
	s.serve(nil, firstSeats(12, 0)...)
	if !s.epochs().Result || len(s.queuedTeams()) > 0 {
		t.Errorf("after the close, %v still wait", s.queuedTeams())
	}
	wantCleanAudit(t, s.Consortium)
}

func TestAWidePanelRanksWithinATenthAndHasItsResultOnIdenticalPatients(t *testing.T) {
	s := newStage(60, closesInAnHour)
	adas := s.scoreAmong("ada", firstSeats(59))
	s.Accept(s.Working("h59"))
	bobs := s.scoreAmong("bob", firstSeats(60, 0))
	if !s.isRanked(adas) || !s.isRanked(bobs) || s.agenda().Tallies != 2 {
		t.Fatalf("scores that lack five of 60 took %d tallies", s.agenda().Tallies)
	}
	partial := s.scoreAmong("bob", firstSeats(60)[7:])
	if status := s.status(partial); s.isRanked(partial) || !strings.Contains(status.Unranked, "ask the operators of h0, h1") {
		t.Fatalf("one that lacks more is %s: %s", status.Standing, status.Unranked)
	}
	s.serve(nil, firstSeats(60, 0)...)
	if !s.isRanked(partial) {
		t.Fatalf("its second score waits for the last hospital: %s", s.status(partial).Unranked)
	}

	s.Accept(s.Working("h0"))
	s.close()
	if s.epochs().Result {
		t.Fatal("scores on different patients give a result")
	}
	s.serve(nil, firstSeats(60)...)
	epochs := s.epochs()
	for _, best := range []uint64{adas, bobs} {
		if again := s.status(best).RescoredAs; !epochs.Result || epochs.Ranked.Tolerance > 0 || again == 0 || !slices.Equal(s.Tally(again).Seal.Cohort, epochs.Ranked.Seats) {
			t.Errorf("submission %d is scored again as %d, and the board is at %v", best, again, epochs)
		}
	}
	wantCleanAudit(t, s.Consortium)
}

// Of 60 hospitals, h0 is gone, and with its cell costs less than the tolerance. Teams then submit while h30 is away for a moment.
func TestAWideBaseDropsTheGoneOnlyIfSeveralTeamsWaitAndTheFundAllows(t *testing.T) {
	for name, test := range map[string]struct {
		waiting     int
		fund        uint32
		hasGone, is bool
	}{
		"two teams wait":       {waiting: 2, fund: 6, hasGone: true, is: true},
		"one does":             {waiting: 1, fund: 6, hasGone: true},
		"the fund is short":    {waiting: 2, fund: 1, hasGone: true},
		"h0 is only just away": {waiting: 2, fund: 6},
	} {
		s, teams := newFundedStage(60, 4, 20, test.fund)
		var bests []uint64
		for _, team := range teams {
			bests = append(bests, s.proveAmong(team, firstSeats(60, 0)))
		}
		for test.hasGone && !s.hasGone() {
			s.Rest(10_000)
		}
		cells := s.Tally(bests[0]).Seal.Cohort
		for range 10 {
			for _, team := range teams[:test.waiting] {
				s.proveAmong(team, firstSeats(60, 0, 30))
			}
		}
		s.Rest(time.Minute.Milliseconds())
		base := s.epochs().Ranked
		if dropped := base.Epoch > 1; dropped != test.is || (dropped && !slices.Equal(base.Seats, cells)) || len(s.patches()) > 0 {
			t.Errorf("%s: %v wait, the board is on %v, and the patches are %v", name, s.queuedTeams(), base, s.patches())
		}
		if left := slices.DeleteFunc(bests, s.isRanked); len(left) > 0 {
			t.Errorf("%s: %v have lost their ranks", name, left)
		}
		wantCleanAudit(t, s.Consortium)
	}
}

func TestLatecomersJoinAWideBaseAtOnceWhileNoTeamHasAScore(t *testing.T) {
	s := newStage(60, nil)
	for _, seat := range seatsUpTo(60, 65) {
		s.Pass(s.HospitalMotion(lt.HospitalName(seat)))
		s.Accept(s.Enrol(lt.HospitalName(seat), "sepsis", 10, 0))
	}
	if base := s.epochs().Ranked; len(base.Seats) != 65 {
		t.Errorf("the base is %v", base)
	}
}

func TestNoScoreBaseOrFinalFallsBelowTheFloor(t *testing.T) {
	s := newStage(20, func(spec *wire.ChallengeSpec) {
		closesInAnHour(spec)
		spec.MinCoveragePercent, spec.FinalPatienceMs = 75, spec.StallMs
	})
	if cohort := s.Tally(s.scoreAmong("ada", firstSeats(19))).GetSeal().GetCohort(); len(cohort) != 15 {
		t.Fatalf("a score at the floor covers %v", cohort)
	}
	number := s.scoreAmong("bob", firstSeats(14))
	s.Rest(10 * time.Minute.Milliseconds())
	if status := s.status(number); !strings.Contains(status.Held, "under 75%") || len(s.epochs().Current.Seats) < 15 {
		t.Fatalf("with 14 of 20 hospitals it is %s, %q, on the base %v", status.Stage, status.Held, s.epochs().Current.Seats)
	}
	s.serve(nil, firstSeats(20)...)
	if !s.isRanked(number) {
		t.Errorf("once they are back: %s", whyItWaits(s.Consortium, number))
	}

	s.close()
	finalists := state.Finals.Must(s.View(), "sepsis").Tallies
	s.serve(nil, firstSeats(14)...)
	s.wait(62*time.Second, s.sealed(finalists[0]))
	if held := s.status(finalists[0]).Held; !strings.Contains(held, "75%") {
		t.Fatalf("a final on 14 of 20 hospitals says %q", held)
	}
	s.serve(nil, firstSeats(15)...)
	if cohort := s.Tally(finalists[0]).GetSeal().GetCohort(); len(cohort) != 15 {
		t.Errorf("the final covers %v", cohort)
	}
}

// Ada's first model is her best, so her second is not carried to the new base.
func TestAStatusPromisesNoSecondScoreThatCannotCome(t *testing.T) {
	s := newStage(10, nil)
	best, other := s.scoreAmong("ada", firstSeats(10)), s.scoreAmong("ada", firstSeats(10))
	s.revoke(9)
	later := s.save("bob")
	s.report(later, firstSeats(9)...)
	s.PretendToPublish(later)
	want := func(when string, standings map[uint64]ledger.Standing) {
		for number, standing := range standings {
			if status := s.status(number); status.Standing != standing {
				t.Errorf("%s, submission %d is %s: %s", when, number, status.Standing, status.Unranked)
			}
		}
	}
	want("before the board moves", map[uint64]ledger.Standing{best: ledger.Ranked, other: ledger.Ranked, later: ledger.RankedSoon})
	s.serve(nil, firstSeats(9)...)
	want("after it", map[uint64]ledger.Standing{best: ledger.ScoredAgain, other: ledger.Unranked, later: ledger.Ranked})
}
