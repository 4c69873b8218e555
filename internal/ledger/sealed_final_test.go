package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// sealedSpec has a sealed final in an hour, after so many scores for each of ten teams.
func sealedSpec(c *lt.Consortium, name string, scores uint32) *wire.ChallengeSpec {
	spec := c.NoisySpec(name, 10, scores)
	spec.ClosesMs, spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard = c.At.TimeMs+3_600_000, spec.StallMs, true, scores == 0
	return spec
}

func closeOf(c *lt.Consortium, spec *wire.ChallengeSpec) []uint64 {
	c.BlockAt(spec.ClosesMs, 0)
	return lt.Must(c.View().Final(spec.Name)).Tallies
}

func statusOf(c *lt.Consortium, number uint64) *ledger.Status {
	return lt.Must(c.View().Status(c.Tally(number)))
}

// wantWholeBudget checks that finalists are sealed over so many hospitals, and have spent all of the budget, but for rounding.
func wantWholeBudget(t *testing.T, c *lt.Consortium, spec *wire.ChallengeSpec, finalists []uint64, hospitals int) {
	t.Helper()
	for _, number := range finalists {
		if cohort := c.Tally(number).Seal.GetCohort(); len(cohort) != hospitals {
			t.Fatalf("finalist %d is sealed over %v: %s", number, cohort, whyItWaits(c, number))
		}
	}
	if spent := lt.Must(c.View().Account(form.PanelOfFinal(spec))).Spent; spent > spec.Noise.Budget || spent < spec.Noise.Budget/100*99 {
		t.Errorf("the finalists have spent %d of %d", spent, spec.Noise.Budget)
	}
}

func TestASealedFinalRunsNothingBeforeTheCloseAndThenSpendsTheWholeBudget(t *testing.T) {
	c := lt.New(4)
	spec := sealedSpec(c, "sepsis", 0)
	c.Launch(spec, equalSets(6, 100), "ada", "bob", "eve")
	draft, latest := c.Save("ada", "sepsis", "1"), c.Save("ada", "sepsis", "2")
	chosen, _ := c.Save("bob", "sepsis", "1"), c.Save("bob", "sepsis", "2")
	c.Accept(c.Entry("bob", &wire.Entry{Step: &wire.Entry_Choose{Choose: &wire.Choose{Submission: c.Tally(chosen).Id, Revision: 1}}}))

	countReports(c, firstSeats(6), latest)
	if agenda := lt.Must(c.View().Agenda()); len(agenda.Collecting)+len(agenda.Owing)+len(agenda.Decrypting) > 0 || statusOf(c, latest).Stage != ledger.Entered {
		t.Fatalf("before the close a submission is %s, and the agenda is %v", statusOf(c, latest).Stage, agenda)
	}
	if progress, _ := c.View().Progress(latest); len(progress.GetCandidates()) > 0 || c.View().MayFetchModel(c.Tally(latest), "h0") == nil {
		t.Error("before the close, a report on it counts, or a hospital may fetch its model")
	}
	// No hospital has seen a model, so one can still join.
	c.Pass(c.HospitalMotion("h6"))
	c.Accept(c.Enrol("h6", "sepsis", 100, 0))

	finalists := closeOf(c, spec)
	if len(finalists) != 2 || statusOf(c, latest).Finalist != finalists[0] || statusOf(c, chosen).Finalist != finalists[1] || statusOf(c, draft).Finalist != 0 {
		t.Fatalf("the finalists are %v", finalists)
	}
	for _, number := range finalists {
		c.Collect(number)
	}
	for _, number := range finalists {
		c.Publish(number)
	}
	wantWholeBudget(t, c, spec, finalists, 7)
	if panel := lt.Must(c.View().Panel("sepsis/test")); lt.Must(c.View().Board("sepsis/final")).Rows != 2 || len(panel.Patches) > 0 {
		t.Errorf("the final's board lacks a row, or its panel is %v", panel)
	}
	c.Block(lt.Each(c.Quorum(), func(m uint32) []byte {
		return c.Approve(m, lt.SetAsideMotion(c.Tally(latest).Id, wire.Grounds_GROUNDS_HOSTILE))
	})...)
	if c.Tally(latest).Dropped != nil {
		t.Error("a submission was set aside after its finalist's seal")
	}
	wantCleanAudit(t, c)
}

func TestAnyFiveHospitalsOfSevenFinishASealedFinal(t *testing.T) {
	opened := lt.New(4)
	spec := sealedSpec(opened, "sepsis", 0)
	opened.Launch(spec, []uint64{100, 120, 140, 160, 180, 200, 220}, "ada", "bob")
	opened.Save("ada", "sepsis", "1")
	opened.Save("bob", "sepsis", "1")
	finalists := closeOf(opened, spec)
	for first := range uint32(7) {
		for second := range first {
			c := opened.Clone()
			var rest []uint32
			for seat := range uint32(7) {
				if seat != first && seat != second {
					rest = append(rest, seat)
				}
			}
			// One is revoked, and the other stops halfway. Noise for seven is too narrow for five, so those report again.
			c.Accept(renouncing(c, lt.HospitalName(first)))
			countReports(c, []uint32{second}, finalists[0])
			countReports(c, rest, finalists...)
			runFor(c, 65_000)
			countReports(c, rest, finalists...)
			wantWholeBudget(t, c, spec, finalists, 5)
		}
	}
}

func TestASealedFinalAmongManyHospitalsCanLoseATwentiethWithoutBeginningAgain(t *testing.T) {
	c := lt.New(4)
	spec := sealedSpec(c, "sepsis", 0)
	c.Launch(spec, equalSets(20, 100), "ada")
	c.Save("ada", "sepsis", "1")
	finalists := closeOf(c, spec)
	countReports(c, firstSeats(19), finalists...)
	runFor(c, 65_000)
	wantWholeBudget(t, c, spec, finalists, 19)
}

func TestASealedFinalTakesWhatItsBoardCannotScore(t *testing.T) {
	c := lt.New(4)
	spec := sealedSpec(c, "sepsis", 2)
	c.Launch(spec, equalSets(7, 100), "ada")
	c.Pretend("ada", "sepsis", "1")
	c.Pretend("ada", "sepsis", "2")
	allowance := lt.Must(c.View().Allowance("ada", "sepsis", ledger.Day(c.At.TimeMs)))
	if allowance.Left != ledger.DailyQuota-2 || *allowance.ScoresLeft != 0 || !strings.Contains(allowance.Words, "saved for the final") {
		t.Errorf("with no score left, the allowance is %+v", allowance)
	}
	before := lt.Must(c.View().Account("sepsis/test")).String()
	third := c.Save("ada", "sepsis", "3")
	if after := lt.Must(c.View().Account("sepsis/test")).String(); statusOf(c, third).Stage != ledger.Entered || after != before {
		t.Fatalf("the third is %s, and the account went from %s to %s", statusOf(c, third).Stage, before, after)
	}
	finalists := closeOf(c, spec)
	if c.Tally(finalists[0]).Entered != third {
		t.Errorf("the finalist is submission %d", c.Tally(finalists[0]).Entered)
	}
	c.Collect(finalists[0])
	c.Publish(finalists[0])
	wantWholeBudget(t, c, spec, finalists, 7)
	wantCleanAudit(t, c)
}

func TestASuspendedBoardTakesSubmissionsForAFinalThatCanRun(t *testing.T) {
	c := lt.New(4)
	spec := sealedSpec(c, "sepsis", 5)
	spec.SealedFinal = false
	c.Launch(spec, equalSets(7, 100), "ada", "bob")
	c.Pretend("ada", "sepsis", "1")
	c.Accept(renouncing(c, "h0"))
	if suspension := lt.Must(c.View().Suspension("sepsis")); suspension.Refuses || !suspension.ForFinal {
		t.Fatalf("the suspension is %+v", suspension)
	}
	entered := c.Save("bob", "sepsis", "1")

	hopeless := c.Clone()
	hopeless.Accept(renouncing(hopeless, "h1"), renouncing(hopeless, "h2"))
	if _, err := hopeless.View().CheckSubmission(hopeless.Submission("bob", "sepsis", "2", ledger.Day(c.At.TimeMs))); wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
		t.Errorf("with four hospitals left for the final, a submission gets: %v", err)
	}

	finalists := closeOf(c, spec)
	countReports(c, seatsUpTo(1, 7), finalists...)
	if finalist := c.Tally(statusOf(c, entered).Finalist); len(finalist.Seal.GetCohort()) != 6 {
		t.Errorf("its finalist is %v", finalist)
	}
	wantCleanAudit(t, c)
}

func TestNoClockDecidesWhichModelGoesToASealedFinal(t *testing.T) {
	c := lt.New(4)
	c.Launch(sealedSpec(c, "sepsis", 0), equalSets(5, 100), "ada")
	isSaved := func(sequence uint64, signedUs int64) bool {
		sent := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(fmt.Append(nil, signedUs)), Bins: new(wire.Bins), Day: ledger.Day(c.At.TimeMs), Sequence: sequence, SignedUs: signedUs}
		before := lt.Must(c.View().Agenda()).Tallies
		c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: c.Key("ada").Sign(c.Trust.ID, sent)}}, ClockMs: c.At.TimeMs})...)
		return lt.Must(c.View().Agenda()).Tallies > before
	}
	if !isSaved(1, 100) || isSaved(1, 101) {
		t.Error("one that timed out, from a clock that was ahead, displaces the one that was sent after it")
	}
	if !isSaved(2, 50) {
		t.Error("a later one from a slow clock is refused")
	}
}

func TestSealedFinalsOnTheSameRecordsShareOneHistory(t *testing.T) {
	c := lt.New(4)
	first := sealedSpec(c, "sepsis", 0)
	first.Noise.LeftPerMille = 500
	c.Launch(first, equalSets(7, 100), "ada")
	later := sealedSpec(c, "stroke", 5)
	later.SameRecordsAs, later.Noise.LeftPerMille = "sepsis", 500
	if err := ledger.CheckSharedTerms(later, []*wire.ChallengeSpec{first}); err == nil {
		t.Error("a leaderboard may show scores on the records of a sealed final")
	}
	later.NoBoard, later.Noise.ScoresPerTeam = true, 0
	c.Launch(later, equalSets(7, 100), "ada")
	c.Save("ada", "sepsis", "1")
	c.Save("ada", "stroke", "1")
	countReports(c, firstSeats(7), closeOf(c, first)...)

	// A sum over six could be subtracted from the first, so the later final waits for the seventh.
	finalist := closeOf(c, later)[0]
	for range 2 {
		countReports(c, firstSeats(6), finalist)
		runFor(c, 65_000)
	}
	if seal := c.Tally(finalist).Seal; seal != nil {
		t.Fatalf("the later final is sealed over %v", seal.Cohort)
	}
	countReports(c, firstSeats(7), finalist)
	if len(c.Tally(finalist).Seal.GetCohort()) != 7 {
		t.Errorf("the later final waits: %s", whyItWaits(c, finalist))
	}
	wantCleanAudit(t, c)
}

// Hospitals come late, approve teams, are revoked, and report in any order and with any gaps. Then all that remain do their work.
func TestASealedFinalEndsWithinItsBudgetOnAnySchedule(t *testing.T) {
	teams := []string{"ada", "bob", "eve", "sam"}
	for seed := range uint64(5) {
		c, random := lt.New(4), rand.New(rand.NewPCG(seed, 0))
		spec, seats := sealedSpec(c, "sepsis", 0), uint32(7+random.IntN(6))
		c.Launch(spec, equalSets(int(seats)-1, 100), teams...)
		c.Accept(c.Entry("h1", &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{Panel: "sepsis/test", Revision: 1, Policy: &wire.Policy{RequiresApproval: true, Teams: teams}}}}))
		for i := range 8 {
			number := c.Save(teams[random.IntN(len(teams))], "sepsis", fmt.Sprint(i))
			if i > 0 && random.IntN(8) == 0 {
				c.Pass(lt.SetAsideMotion(c.Tally(number).Id, wire.Grounds_GROUNDS_REQUESTED))
			}
		}
		c.Pass(c.HospitalMotion(lt.HospitalName(seats - 1)))
		c.Accept(c.Enrol(lt.HospitalName(seats-1), "sepsis", 100, 0))
		finalists, revokedAt := closeOf(c, spec), random.IntN(12)
		report := func(inTwo int) { // a vouch that mostly repeats earlier ones would be refused
			for _, number := range finalists {
				progress := lt.Must(c.View().Progress(number))
				countReports(c, slices.DeleteFunc(firstSeats(seats), func(seat uint32) bool { return random.IntN(2) >= inTwo || ledger.Counted(progress, seat) != nil }), number)
			}
		}
		for step := range 8 {
			report(1)
			if step == revokedAt {
				c.Accept(renouncing(c, "h0"))
			}
			runFor(c, random.Int64N(50_000), "h2", "h3")
		}
		for range 3 {
			report(2)
			runFor(c, 1_000)
		}
		cohort := lt.Must(c.View().Final("sepsis")).Cohort
		for _, number := range finalists {
			if f := c.Tally(number); f.Dropped == nil && (f.Seal == nil || !slices.Equal(f.Seal.Cohort, cohort)) {
				t.Errorf("seed %d: finalist %d has the seal %v, and the final the cohort %v: %s", seed, number, f.Seal, cohort, whyItWaits(c, number))
			}
		}
		if account := lt.Must(c.View().Account("sepsis/test")); account.Spent > spec.Noise.Budget || account.Reserved != 0 {
			t.Errorf("seed %d: the account is %v", seed, account)
		}
		wantCleanAudit(t, c)
	}
}

// With no leaderboard there are no cells before the seal, so the hospitals of the opening stand for the first.
func TestALatecomerCannotKeepATeamOutOfASealedFinal(t *testing.T) {
	c := lt.New(4)
	spec := sealedSpec(c, "sepsis", 0)
	c.Launch(spec, equalSets(5, 100), "ada", "bob")
	c.Pass(c.HospitalMotion("h5"))
	c.Accept(c.Enrol("h5", "sepsis", 100, 0))
	approvingNobody := func(hospital string) []byte {
		return c.Entry(hospital, &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{Panel: form.TestPanel("sepsis"), Revision: 1, Policy: &wire.Policy{RequiresApproval: true}}}})
	}
	refusalOf := func(team string) error {
		_, err := c.View().CheckSubmission(c.Submission(team, "sepsis", "1", ledger.Day(c.At.TimeMs)))
		return err
	}
	c.Accept(approvingNobody("h5"))
	if err := refusalOf("ada"); err != nil {
		t.Fatal(err)
	}
	c.Save("ada", "sepsis", "1")
	c.Accept(approvingNobody("h0"))
	if err := refusalOf("bob"); wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("without the approval of a hospital of the opening, a team is told: %v", err)
	}
	finalist := closeOf(c, spec)[0]
	for hospital, want := range map[string]bool{"h0": true, "h5": false} {
		if owes := slices.Contains(ledger.DutyOn(lt.Must(c.View().Hospital(hospital)), form.TestPanel("sepsis")).Owed, finalist); owes != want {
			t.Errorf("that %s owes the finalist is %v", hospital, owes)
		}
	}
}
