package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// H1. The last hospital needs 0.6 of the stall time for each model.
func TestAnOutageOfTheLedgerMakesNoHospitalLag(t *testing.T) {
	s := newStage(10, shortTimers)
	var saved []uint64
	for range 5 {
		saved = append(saved, s.save("ada"))
	}
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	countReports(s.Consortium, firstSeats(9), saved...)
	for _, number := range saved {
		s.wait(time.Duration(s.status(number).Spec.StallMs)*time.Millisecond*6/10, nil, 9)
		s.report(number, 9)
		if cohort := s.Tally(number).Seal.GetCohort(); len(cohort) != 10 {
			t.Errorf("submission %d is over %v", number, cohort)
		}
	}
}

// G1. Six hospitals have sets for the first final, and seven for the later one, on which they report first.
func TestALaterFinalOnTheSameRecordsLeavesTheFirstItsCohort(t *testing.T) {
	for name, test := range map[string]struct {
		shortlist uint32
		reporting uint32
	}{"a shortlist": {1, 6}, "the same close": {0, 6}, "two are late for the first": {0, 4}} {
		c := lt.New(4)
		first, later := c.Spec("first"), c.Spec("later")
		first.FinalShortlist, later.SameRecordsAs = test.shortlist, "first"
		for seat := range uint32(7) {
			c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		}
		for i, spec := range []*wire.ChallengeSpec{first, later} {
			closesInAnHour(spec)
			spec.FinalPatienceMs = spec.StallMs
			c.Pass(lt.ChallengeMotion(spec))
			for seat := range uint32(6 + i) {
				c.Accept(c.Enrol(lt.HospitalName(seat), spec.Name, 10, 0), c.EnrolFinal(lt.HospitalName(seat), spec.Name, 10))
			}
			c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
			countReports(c, firstSeats(6), c.Save("ada", spec.Name, "model"))
		}
		c.BlockAt(first.ClosesMs, c.NextProposer())
		finalist := func(challenge string) uint64 { return lt.Must(c.View().Final(challenge)).Tallies[0] }
		countReports(c, firstSeats(7), finalist("later"))
		if why := whyItWaits(c, finalist("later")); !strings.Contains(why, "the final of first") {
			t.Errorf("%s: the later finalist's status is %q", name, why)
		}
		if test.shortlist > 0 {
			c.Accept(c.Shortlist("first", "ada"))
		}
		countReports(c, firstSeats(test.reporting), finalist("first"))
		if test.reporting < 6 {
			runFor(c, 70_000)
		}
		if c.Tally(finalist("later")).Seal == nil {
			t.Errorf("%s: the later final still waits: %s", name, whyItWaits(c, finalist("later")))
		}
		countReports(c, firstSeats(6), finalist("first"))
		if cohort := c.Tally(finalist("first")).Seal.GetCohort(); len(cohort) != 6 {
			t.Errorf("%s: the first final is over %v", name, cohort)
		}
	}
}

// F302. Two of the first final's six hospitals are down while the later one is sealed over five others, and only one returns.
func TestAFinalThatWasPassedNeedsNoMoreHospitalsThanBefore(t *testing.T) {
	for _, from := range []uint32{0, 6} {
		c := lt.New(4)
		first, later := c.Spec("first"), c.Spec("later")
		later.SameRecordsAs = "first"
		for seat := range uint32(11) {
			c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		}
		for i, spec := range []*wire.ChallengeSpec{first, later} {
			closesInAnHour(spec)
			spec.FinalPatienceMs = spec.StallMs
			c.Pass(lt.ChallengeMotion(spec))
			for _, h := range [][]uint32{firstSeats(6), seatsUpTo(from, 11)}[i] {
				c.Accept(c.Enrol(lt.HospitalName(h), spec.Name, 10, 0), c.EnrolFinal(lt.HospitalName(h), spec.Name, 10))
			}
			c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
			c.Save("ada", spec.Name, "model")
		}
		c.BlockAt(first.ClosesMs, c.NextProposer())
		finalist := func(challenge string) uint64 { return lt.Must(c.View().Final(challenge)).Tallies[0] }
		countReports(c, firstSeats(4), finalist("first"))
		countReports(c, seatsUpTo(6-from, 11-from), finalist("later"))
		runFor(c, 70_000)
		if c.Tally(finalist("later")).Seal == nil {
			t.Fatal("the later final waits:", whyItWaits(c, finalist("later")))
		}
		countReports(c, []uint32{4}, finalist("first"))
		if cohort := c.Tally(finalist("first")).Seal.GetCohort(); len(cohort) != 5 {
			t.Errorf("with hospitals %d to 10 in the later final, the first is over %v", from, cohort)
		}
		wantCleanAudit(t, c)
	}
}

// F410. The later final's cohort is too small for its noise, so that seal takes two attempts.
func TestAFinalThatWasPassedWithWiderNoiseNeedsNoMoreHospitalsThanBefore(t *testing.T) {
	c := lt.New(4)
	first, later := c.Spec("first"), c.Spec("later")
	later.SameRecordsAs = "first"
	for seat := range uint32(12) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
	}
	for i, spec := range []*wire.ChallengeSpec{first, later} {
		closesInAnHour(spec)
		spec.FinalPatienceMs, spec.Noise = spec.StallMs, &wire.Noise{Budget: 21_000_000, Delta: 1e-6, Teams: 1, ScoresPerTeam: 1, LeftPerMille: 500}
		c.Pass(lt.ChallengeMotion(spec))
		for h := range []uint32{7, 12}[i] {
			c.Accept(c.Enrol(lt.HospitalName(h), spec.Name, 10, 0), c.EnrolFinal(lt.HospitalName(h), spec.Name, 10))
		}
		c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
		c.Save("ada", spec.Name, "model")
	}
	c.BlockAt(first.ClosesMs, c.NextProposer())
	finalist := func(challenge string) *wire.Tally { return c.Tally(lt.Must(c.View().Final(challenge)).Tallies[0]) }
	report := func(challenge string, seats []uint32) {
		vouch, t := new(wire.Vouch), finalist(challenge)
		for _, seat := range seats {
			ref := lt.MadeUp(t.Number, seat, fmt.Sprint(t.NoiseWidth))
			ref.NoiseWidth = t.NoiseWidth
			vouch.Reports = append(vouch.Reports, ref)
		}
		c.Block(c.Vouches(c.Quorum(), vouch)...)
		runFor(c, 70_000)
	}
	report("first", firstSeats(4))
	report("later", seatsUpTo(7, 12))
	report("later", seatsUpTo(7, 12))
	if later := finalist("later"); later.Widenings == 0 || later.Seal == nil {
		t.Fatalf("the later final was widened %d times, and has the seal %v", later.Widenings, later.Seal)
	}
	report("first", firstSeats(6))
	if cohort := finalist("first").Seal.GetCohort(); len(cohort) != 6 {
		t.Errorf("the first is over %v: %s", cohort, whyItWaits(c, finalist("first").Number))
	}
	wantCleanAudit(t, c)
}

// G6. The last hospital has left sepsis, and is heard only when it reports in the other challenge.
func TestAHospitalThatWorksOnlyElsewhereIsGoneInTheEnd(t *testing.T) {
	s := newStage(10, func(spec *wire.ChallengeSpec) { spec.SilenceMs, spec.StallMs, spec.PatienceMs = 4000, 8000, 40_000 })
	s.Launch(s.Spec("other"), equalSets(10, 100), "eve")
	before := s.Pretend("ada", "sepsis", "before")
	for i := range 8 {
		s.report(s.save("bob"), firstSeats(9)...)
		for range 2 {
			s.wait(10*time.Second, nil)
			s.serve(nil, firstSeats(9)...)
		}
		s.Pretend("eve", "other", strings.Repeat("m", i+1))
	}
	if again := s.status(before).RescoredAs; again == 0 || s.Tally(again).Result == nil {
		t.Error("after 20 stall times, a team's best has not followed the board")
	}
}

// J7. Each hospital has agreed to six rounds of ada's, and then to one of bob's.
func TestANewPolicyEndsOnlyTheJobsThatItCannotAllow(t *testing.T) {
	for name, policy := range map[string]*wire.Policy{
		"ada is not listed":    {Teams: []string{"bob"}, Budget: 4 * roundCost},
		"ada's costs too much": {AnyTeam: true, Budget: 4 * roundCost},
	} {
		c := trainers().Clone()
		large, small := c.Start("ada", titled("", 6)), c.Start("bob", titled("", 1))
		c.Accept(c.Consent("h0", "sepsis", policy))
		spent := ledger.DutyOn(lt.Must(c.View().Hospital("h0")), form.TrainingPanel("sepsis")).Spent
		if c.Job(large).Seats[0] == 0 || c.Job(small).Seats[0] != 0 || spent != roundCost {
			t.Errorf("%s: the jobs have the seats %v and %v", name, c.Job(large).Seats, c.Job(small).Seats)
		}
	}
}
