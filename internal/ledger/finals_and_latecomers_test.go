package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A finalist is also a submission, which may still be pending or be scored again on the test sets.
func TestNoFinalistIsGivenToAHospitalWhoseTestSetCanStillChange(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+3_600_000, spec.StallMs
	c.Pass(lt.ChallengeMotion(spec), c.HospitalMotion("h0"), c.HospitalMotion("h1"))
	c.Accept(enrolmentOf(c, "h0", 0, slices.Repeat([]int{0, 1}, 50)), c.EnrolFinal("h0", "sepsis", 100))
	c.Change(c.Replacement(3, 4))
	again, _, _ := identity.Parse[wire.Entry](c.Trust.ID, c.EnrolFinal("h0", "sepsis", 100))
	again.GetEnrol().Revision = 1
	c.Accept(c.Entry("h0", again), c.EnrolFinal("h1", "sepsis", 100), c.Invite("sepsis", "ada"), c.Open("sepsis"))
	c.Save("ada", "sepsis", "model")
	c.BlockAt(spec.ClosesMs, 0)
	finalist := c.Tally(lt.Must(c.View().Final("sepsis")).Tallies[0])

	fetched := c.View().MayFetchModel(finalist, "h0") == nil
	c.Accept(enrolmentOf(c, "h0", 1, slices.Repeat([]int{1}, 100)))
	if fetched {
		t.Error("a hospital fetched a finalist, and then changed its test set's 50 positive records to 100")
	}
	for _, hospital := range []string{"h0", "h1"} {
		if err := c.View().MayFetchModel(finalist, hospital); err != nil {
			t.Error(err)
		}
	}
}

// laterFinalWithoutTheLargest runs two finals on the records of 40 hospitals and of one with 75%, which reports only on the first.
func laterFinalWithoutTheLargest(t *testing.T, admittedInTime bool) {
	t.Helper()
	c, records := lt.New(4), append(equalSets(40, 100), 11_700)
	launch := func(name, sameAs string, closesInMs int64) *wire.ChallengeSpec {
		spec := c.Spec(name)
		spec.SameRecordsAs, spec.ClosesMs, spec.FinalPatienceMs = sameAs, c.At.TimeMs+closesInMs, spec.StallMs
		c.Launch(spec, records, "ada")
		countReports(c, seatsUpTo(0, 40), c.Save("ada", name, "1"))
		return spec
	}
	finish := func(spec *wire.ChallengeSpec, seats uint32) uint64 {
		c.BlockAt(spec.ClosesMs, 0)
		finalist := lt.Must(c.View().Final(spec.Name)).Tallies[0]
		countReports(c, seatsUpTo(0, seats), finalist)
		runFor(c, 70_000)
		return finalist
	}
	first := launch("sepsis", "", 60_000)
	var later *wire.ChallengeSpec
	if admittedInTime {
		later = launch("stroke", "sepsis", 600_000)
	}
	if finalist := finish(first, 41); c.Tally(finalist).Seal == nil {
		t.Fatalf("the first final waits: %s", whyItWaits(c, finalist))
	}
	if !admittedInTime {
		later = launch("stroke", "sepsis", 600_000)
	}
	if finalist := finish(later, 40); c.Tally(finalist).Seal == nil {
		t.Errorf("40 of 41 hospitals have reported on the later final: %s", whyItWaits(c, finalist))
	}
}

// Promise 65: no one hospital stalls a final while K others can finish.
func TestAHospitalJustWithinTheLimitCannotStallALaterFinal(t *testing.T) {
	laterFinalWithoutTheLargest(t, true)
}

func TestAHospitalJustWithinTheLimitCannotStallAFinalThatIsAdmittedAfterwards(t *testing.T) {
	laterFinalWithoutTheLargest(t, false)
}

// One report in time clears the count of stalls. That must gain a hospital nothing over being slow on each score, which is allowed.
func TestAHospitalThatClearsItsStallsCostsLessThanASlowOne(t *testing.T) {
	const slow = 39
	cost := func(delays ...time.Duration) (waited time.Duration) {
		s := newStage(40, nil)
		for i := range 12 {
			number := s.save("ada")
			s.report(number, firstSeats(slow)...)
			waited += s.wait(delays[i%len(delays)], s.sealed(number), slow)
			s.report(number, slow)
		}
		return waited
	}
	if stalling, steady := cost(time.Hour, 0), cost(59*time.Second); stalling > steady*6/10 {
		t.Errorf("stalling on every other score cost %v, and taking 59 s over each costs %v", stalling, steady)
	}
}

// Five hospitals are left of six, and one of them has not approved the only team.
func TestAScoreThatWaitsForAnApprovalSaysSo(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, equalSets(5, 100), "ada")
	c.Pass(c.HospitalMotion("h5"))
	consent := func(revision uint32, teams ...string) []byte {
		return c.Entry("h5", &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{
			Panel: form.TestPanel("sepsis"), Revision: revision, Policy: &wire.Policy{RequiresApproval: true, Teams: teams},
		}}})
	}
	c.Accept(c.EnrolFinal("h5", "sepsis", 100), c.Enrol("h5", "sepsis", 100, 0), consent(1))
	submission := c.Save("ada", "sepsis", "1")
	c.Accept(renouncing(c, "h0"))
	c.BlockAt(spec.ClosesMs, 0)
	finalist := lt.Must(c.View().Final("sepsis")).Tallies[0]
	countReports(c, seatsUpTo(1, 5), finalist)
	for _, number := range []uint64{submission, finalist} {
		status := lt.Must(c.View().Status(c.Tally(number)))
		if !strings.Contains(status.Held, "h5") || !strings.Contains(status.Held, "approv") || !strings.HasPrefix(status.WaitsFor, "4 of 5") {
			t.Errorf("tally %d waits for %q, because %q", number, status.WaitsFor, status.Held)
		}
	}
	c.Accept(consent(2, "ada"))
	countReports(c, seatsUpTo(1, 6), submission)
	countReports(c, []uint32{5}, finalist)
	for _, number := range []uint64{submission, finalist} {
		if c.Tally(number).Seal == nil {
			t.Errorf("after the approval, tally %d waits: %s", number, whyItWaits(c, number))
		}
	}
}

// A revocation has left five hospitals no cohort. Five more have enrolled, and one of those has not approved the only team.
func TestAScoreThatWaitsForALatecomersApprovalSaysSo(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(5, 100), "ada")
	consent := func(revision uint32, teams ...string) []byte {
		return c.Entry("h5", &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{
			Panel: form.TestPanel("sepsis"), Revision: revision, Policy: &wire.Policy{RequiresApproval: true, Teams: teams},
		}}})
	}
	c.Pass(c.HospitalMotion("h5"))
	c.Accept(c.Enrol("h5", "sepsis", 100, 0), consent(1))
	countReports(c, seatsUpTo(0, 5), c.Save("ada", "sepsis", "1"))
	number := c.Save("ada", "sepsis", "2")
	c.Accept(renouncing(c, "h0"))
	for _, seat := range seatsUpTo(6, 10) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		c.Accept(c.Enrol(lt.HospitalName(seat), "sepsis", 100, 0))
	}
	if why := whyItWaits(c, number); !strings.Contains(why, "h5") || !strings.Contains(why, "approv") {
		t.Errorf("five new hospitals have enrolled, and the status is %q", why)
	}
	c.Accept(consent(2, "ada"))
	countReports(c, seatsUpTo(5, 10), number)
	runFor(c, 70_000)
	if c.Tally(number).Seal == nil {
		t.Errorf("after the approval, it waits: %s", whyItWaits(c, number))
	}
}

// Four latecomers wait for a fifth. That one has a seat only in the final, so from the close on it can fetch the finalists.
func TestNoHospitalChoosesItsTestSetOnceItHasTheFinalists(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+600_000, spec.StallMs
	c.Launch(spec, equalSets(5, 100), "ada")
	c.Pass(c.HospitalMotion("h9"))
	c.Accept(c.EnrolFinal("h9", "sepsis", 100))
	for _, seat := range seatsUpTo(5, 9) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		c.Accept(c.Enrol(lt.HospitalName(seat), "sepsis", 100, 0))
	}
	pending := c.Save("ada", "sepsis", "1")
	c.BlockAt(spec.ClosesMs, 0)
	fetched := c.View().MayFetchModel(c.Tally(lt.Must(c.View().Final("sepsis")).Tallies[0]), "h9") == nil
	c.Block(c.Enrol("h9", "sepsis", 900, 0))
	if fetched && slices.Contains(ledger.DutyOn(lt.Must(c.View().Hospital("h9")), "sepsis/test").GetOwed(), pending) {
		t.Fatal("a hospital fetched a model, and then chose over half of the records on which that is scored")
	}

	// A score that cannot come without new hospitals still gets them.
	countReports(c, seatsUpTo(1, 5), pending)
	runFor(c, 70_000)
	c.Accept(c.Enrol("h9", "sepsis", 900, 0))
	countReports(c, seatsUpTo(5, 10), pending)
	if c.Tally(pending).Seal == nil {
		t.Errorf("five latecomers have reported: %s", whyItWaits(c, pending))
	}
}
