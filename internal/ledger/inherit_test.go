package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// told returns the seats whose hospitals' duties say that they are excluded, and exposed.
func told(c *lt.Consortium, panel string) (excluded, exposed []uint32) {
	for seat, sits := range lt.Must(c.View().Panel(panel)).Seats {
		duty := ledger.DutyOn(lt.Must(c.View().Hospital(sits.Hospital)), panel)
		if duty.Excluded {
			excluded = append(excluded, uint32(seat))
		}
		if duty.Exposed {
			exposed = append(exposed, uint32(seat))
		}
	}
	return excluded, exposed
}

func enrolMore(c *lt.Consortium, from, to uint32, records uint64) {
	for _, seat := range seatsUpTo(from, to) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		c.Accept(c.Enrol(lt.HospitalName(seat), "sepsis", records, 0))
	}
}

func TestNoSumLetsOneOfTwoLargeHospitalsReadTheOther(t *testing.T) {
	panels := []*lt.Consortium{lt.New(4)}
	panels[0].Launch(panels[0].Spec("sepsis"), []uint64{500, 500, 3, 3, 3}, "ada")
	panels[0].Save("ada", "sepsis", "first")
	for version := 1; version <= 3; version++ {
		panels = append(panels, lt.Stored(version, "two-large-unscored").Migrate())
	}
	for _, c := range panels {
		countReports(c, seatsUpTo(0, 5), 1)
		if why := whyItWaits(c, 1); c.Tally(1).Seal != nil || !strings.Contains(why, "h0 holds over 75%") || !strings.Contains(why, "more hospitals") {
			t.Fatalf("the seal is %v, and it waits for %q", c.Tally(1).Seal, why)
		}
		enrolMore(c, 5, 6, 200)
		countReports(c, seatsUpTo(0, 6), 1)
		if excluded, _ := told(c, "sepsis/test"); excluded != nil || !slices.Equal(c.Tally(1).Seal.GetCohort(), seatsUpTo(0, 6)) {
			t.Errorf("with one more hospital, the seal is %v, and %v are excluded", c.Tally(1).Seal, excluded)
		}
	}
}

func TestAPanelThatEarlierSumsExposeWaitsForNewHospitals(t *testing.T) {
	for version := 1; version <= 3; version++ {
		c := lt.Stored(version, "two-large")
		published := c.Tally(1).Result.Counts
		c.Migrate()
		countReports(c, seatsUpTo(0, 5), 2)
		excluded, exposed := told(c, "sepsis/test")
		if c.Tally(2).Seal != nil || len(excluded) != 5 || !slices.Equal(exposed, []uint32{0, 1}) || !slices.Equal(c.Tally(1).Result.Counts, published) {
			t.Fatalf("from version %d, the seal is %v; %v are excluded, and %v exposed", version, c.Tally(2).Seal, excluded, exposed)
		}
		if s := lt.Must(c.View().Suspension("sepsis")); !s.Refuses || !strings.Contains(s.Why, "until 5 new hospitals") || !strings.Contains(whyItWaits(c, 2), s.Why) {
			t.Errorf("it is suspended thus: %+v, and the submission waits for %q", s, whyItWaits(c, 2))
		}
		enrolMore(c, 5, 10, 200)
		countReports(c, seatsUpTo(0, 10), 2)
		if cohort := c.Tally(2).Seal.GetCohort(); !slices.Equal(cohort, seatsUpTo(5, 10)) {
			t.Errorf("from version %d, five newcomers give %v", version, cohort)
		}
	}
}

func TestChallengesOnRecordsWithAWeakCellGoOnWithoutIt(t *testing.T) {
	remain := slices.Concat(seatsUpTo(5, 10), seatsUpTo(15, 20)) // five of 100 records go, to cover the weak cell
	for version := 1; version <= 3; version++ {
		c := lt.Stored(version, "weak-cell").Migrate()
		old := [][]uint32{c.Tally(1).Seal.Cohort, c.Tally(2).Seal.Cohort}
		var records []uint64
		for _, seat := range lt.Must(c.View().Panel("sepsis/test")).Seats {
			records = append(records, seat.Records)
		}
		for _, challenge := range []string{"sepsis", "stroke"} {
			number := c.Save("ada", challenge, "a near copy")
			countReports(c, seatsUpTo(0, 20), number)
			cohort := c.Tally(number).Seal.GetCohort()
			excluded, exposed := told(c, challenge+"/test")
			if !slices.Equal(excluded, slices.Concat(seatsUpTo(0, 5), seatsUpTo(10, 15))) || !slices.Equal(exposed, []uint32{0, 1}) || !slices.Equal(cohort, remain) {
				t.Fatalf("from version %d, %s is scored on %v; %v are excluded, and %v exposed", version, challenge, cohort, excluded, exposed)
			}
			for _, earlier := range old {
				if found := dominance.Find([][]uint32{earlier, cohort}, records); found != nil {
					t.Errorf("with the score on %v, that exposes %v", earlier, found)
				}
			}
		}
		// The board follows: the team's best is scored again over those who remain.
		if version < 3 {
			c.StateMerits(func(t *wire.Tally) int64 { return int64(t.Number) })
		}
		c.Rest(1000)
		isAgain := func(number uint64) bool { return c.Tally(number).Rescores != 0 }
		collecting := lt.Must(c.View().Agenda()).Collecting
		if !slices.ContainsFunc(collecting, isAgain) {
			t.Errorf("from version %d, nothing is scored again", version)
		}
		countReports(c, seatsUpTo(0, 20), collecting...)
		for _, number := range collecting {
			if cohort := c.Tally(number).Seal.GetCohort(); cohort != nil && !slices.Equal(cohort, remain) {
				t.Errorf("from version %d, tally %d is sealed over %v", version, number, cohort)
			}
		}
	}
}

func TestNoRoundAndNoPostponedFinalistIsSummedOverExposedHospitals(t *testing.T) {
	for version := 1; version <= 3; version++ {
		c := lt.Stored(version, "two-large-job").Migrate()
		round := c.Tally(3)
		countReports(c, seatsUpTo(0, 5), round.Number)
		if _, exposed := told(c, "sepsis/training"); c.Tally(3).Seal != nil || c.Job(round.Job).GetStopped() != wire.Cause_CAUSE_SPLIT || len(exposed) != 2 {
			t.Errorf("from version %d, the round is %v, the job %v, and %v are exposed", version, c.Tally(3), c.Job(round.Job).GetStopped(), exposed)
		}
		if why := state.WhyStopped(c.Job(round.Job)); !strings.Contains(why, "earlier rules") {
			t.Errorf("its team is told that %s", why)
		}

		c = lt.Stored(version, "two-large-final")
		if c.Tally(4).Dropped != nil {
			t.Fatalf("version %d had dropped the finalist itself", version)
		}
		c.Migrate()
		countReports(c, seatsUpTo(0, 5), 4)
		if _, exposed := told(c, "sepsis/final"); c.Tally(4).Seal != nil || c.Tally(4).Dropped == nil || len(exposed) != 2 {
			t.Errorf("from version %d, the finalist is %v, and %v are exposed", version, c.Tally(4), exposed)
		}
	}
}

// h0 has over four fifths of the children. It is in a weak cell, which the challenge with subgroups never joined, and which the migration joins to one that it did.
func TestJoinedCellsBringNoHospitalIntoASubgroupThatCannotHideIt(t *testing.T) {
	c := lt.Stored(3, "unjoined-cell").Migrate()
	if cohort := scoreWith(c, "sepsis", seatsUpTo(0, 12)).Seal.GetCohort(); cohort == nil || slices.Contains(cohort, 0) {
		t.Errorf("the children of %v are summed", cohort)
	}
}

// h0 and h1 are each other's only cover among the children, whom no sum has counted yet.
func TestASubgroupThatWasNeverSummedExcludesNobody(t *testing.T) {
	c := lt.Stored(3, "weak-subgroup").Migrate()
	if cohort := scoreWith(c, "sepsis", seatsUpTo(0, 10)).Seal.GetCohort(); len(cohort) != 10 {
		t.Fatalf("the challenge without subgroups is scored over %v", cohort)
	}
	if cohort := scoreWith(c, "stroke", seatsUpTo(0, 10)).Seal.GetCohort(); len(cohort) != 5 || cohort[0] < 2 {
		t.Errorf("the one with them is scored over %v", cohort)
	}
}
