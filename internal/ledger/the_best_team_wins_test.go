package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// newFundedStage launches sepsis with proofs and noise, and a close in an hour. Its teams are t0, t1 and so on.
func newFundedStage(hospitals int, teams, scores, fund uint32) (s *stage, names []string) {
	s = &stage{Consortium: lt.New(4)}
	spec := s.NoisySpec("sepsis", teams, scores)
	requiresProofs(spec)
	closesInAnHour(spec)
	spec.Noise.Budget, spec.Noise.FundPerTeam, spec.SilenceMs, spec.StallMs = 5_000_000, fund, 2000, 5000
	for i := range teams {
		names = append(names, fmt.Sprint("t", i))
	}
	s.Launch(spec, equalSets(hospitals, 100), names...)
	return s, names
}

// proveAmong is scoreAmong for a proved model.
func (s *stage) proveAmong(team string, seats []uint32) uint64 {
	number := s.saveProved(team)
	s.serve(nil, seats...)
	s.wait(10*time.Second, s.sealed(number))
	s.serve(nil, seats...)
	return number
}

// runToResult has some hospitals do what they are asked, but for what withholds names.
func (s *stage) runToResult(withholds func(uint32, *wire.Tally) bool, seats []uint32) {
	for range 60 {
		s.serve(withholds, seats...)
		if s.epochs().Result {
			return
		}
		s.wait(time.Second, nil, seats...)
		s.Rest(30_000)
	}
}

// A hospital is away for a while, so that many scores are partial. From the close it answers for every model but the leader's.
func TestAHospitalCannotKeepTheLeaderOutOfAResult(t *testing.T) {
	s, teams := newFundedStage(20, 4, 6, 3)
	s.proveAmong(teams[0], firstSeats(19)) // which splits a cell off
	s.Accept(s.Working("h19"))
	var others []uint64
	for _, team := range teams[1:] {
		others = append(others, s.proveAmong(team, firstSeats(20)))
	}
	s.Rest(lt.Founded.Add(59*time.Minute).UnixMilli() - s.At.TimeMs)
	var leader uint64
	for range 5 {
		for _, team := range teams {
			if number := s.proveAmong(team, firstSeats(19, 10)); leader == 0 {
				leader = number
			}
		}
	}
	s.Accept(s.Working("h10"), s.Working("h19"))
	s.close()
	s.runToResult(func(seat uint32, t *wire.Tally) bool { return seat == 19 && t.Rescores == leader }, firstSeats(20))
	if left := slices.DeleteFunc(append(others, leader), s.isRanked); !s.epochs().Result || len(left) > 0 {
		t.Errorf("the board is at %v, without %v", s.epochs(), left)
	}
}

// A sampled proof's bound allows for six second scores here, though the budget could pay for ten.
func TestABoardDoesNotMoveToABaseOnWhichNobodyCanBeScored(t *testing.T) {
	s, teams := newFundedStage(30, 2, 3, 3)
	bests := []uint64{s.proveAmong(teams[0], firstSeats(30)), s.proveAmong(teams[1], firstSeats(30))}
	for seat := range uint32(4) {
		for _, revoked := range seatsUpTo(25-5*seat, 30-5*seat) {
			s.revoke(revoked)
		}
		s.proveAmong(teams[seat%2], firstSeats(25-5*seat))
	}
	if left := slices.DeleteFunc(slices.Clone(bests), s.isRanked); len(left) > 0 {
		t.Errorf("the board is at %v, without %v", s.epochs(), left)
	}
}

// New work keeps second scores from beginning, and the fund has four for the team's twenty.
func TestNoMoreSecondScoresArePromisedThanTheFundHas(t *testing.T) {
	s, teams := newFundedStage(12, 2, 20, 2)
	var partial []uint64
	for range 20 {
		partial = append(partial, s.saveProved(teams[0]))
	}
	s.serve(nil, firstSeats(11)...)
	s.wait(10*time.Second, s.sealed(partial[0]))
	s.saveProved(teams[1])
	s.serve(func(_ uint32, t *wire.Tally) bool { return t.Team == teams[1] }, firstSeats(11)...)
	promised := slices.DeleteFunc(partial, func(number uint64) bool { return s.status(number).Standing != ledger.AgainDue })
	for range 19 {
		s.proveAmong(teams[1], firstSeats(12))
	}
	s.close()
	s.runToResult(nil, firstSeats(12))
	if left := slices.DeleteFunc(slices.Clone(promised), s.isRanked); len(promised) == 0 || len(left) > 0 {
		t.Errorf("%v were promised a second score, and %v never had one", promised, left)
	}
}

// An open board would move with nineteen teams of twenty. The fund may never pay for the last, so a result must not.
func TestAClosedBoardLeavesNoTeamBehind(t *testing.T) {
	s, teams := newFundedStage(20, 20, 2, 2)
	var bests []uint64
	for _, team := range teams {
		bests = append(bests, s.proveAmong(team, firstSeats(20)))
	}
	s.saveProved(teams[1])
	s.close()
	s.revoke(19)
	s.serve(func(_ uint32, t *wire.Tally) bool { return t.Rescores == bests[0] }, firstSeats(19)...)
	if epochs := s.epochs(); epochs.Behind != 1 || !s.isRanked(bests[0]) {
		t.Errorf("the board is at %v, and the leader is %s", epochs, s.status(bests[0]).Standing)
	}
	s.runToResult(nil, firstSeats(19))
	if epochs := s.epochs(); !epochs.Result || epochs.Ranked.Epoch != 2 {
		t.Errorf("once it has its score, the board is at %v", epochs)
	}
}

// The base changes twice before the members have stated the old scores' merits, and only then are teams held against it.
func TestABestIsCarriedFromABaseThatCameAndWentDuringAMigration(t *testing.T) {
	s := &stage{Consortium: lt.Stored(2, "open").Migrate()}
	enrolMore(s.Consortium, 10, 15, 20)
	best := s.scoreAmong("ada", firstSeats(15)) // whose merit of 0 beats the old ones
	s.revoke(14)
	s.scoreAmong("bob", firstSeats(14))
	s.StateMerits(earlierIsBetter)
	s.serve(nil, firstSeats(14)...)
	if epochs := s.epochs(); epochs.Ranked.Epoch != 3 || !s.isRanked(best) {
		t.Errorf("the board is at %v, and ada's best is %s", epochs, s.status(best).Standing)
	}
}

func TestARevocationBeforeTheFirstSealLeavesAWideBaseItsTolerance(t *testing.T) {
	s := newStage(60, nil)
	s.revoke(59)
	if base := s.epochs().Ranked; len(base.Seats) != 59 || base.Tolerance != 590 {
		t.Errorf("the base is %v", base)
	}
}

// The claim is false, and lapses after the stall time.
func TestOneHospitalsClaimBringsNoResultWithoutTheLastSubmission(t *testing.T) {
	s, teams := newFundedStage(20, 4, 6, 3)
	s.proveAmong(teams[1], firstSeats(20))
	s.Rest(lt.Founded.Add(time.Hour-time.Second).UnixMilli() - s.At.TimeMs)
	last := s.saveProved(teams[0])
	s.report(last, firstSeats(19)...)
	s.claimAt(last, 19)
	s.close()
	if s.epochs().Result {
		t.Errorf("there is a result while %s", whyItWaits(s.Consortium, last))
	}
	s.runToResult(func(seat uint32, t *wire.Tally) bool { return seat == 19 && t.Team == teams[0] }, firstSeats(20))
	if !s.epochs().Result || !s.isRanked(last) {
		t.Errorf("the board is at %v, and it is %s", s.epochs(), s.status(last).Standing)
	}
}
