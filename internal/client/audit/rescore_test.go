package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withOutage has so many submissions scored while the last of ten hospitals is away, and then brings it back.
func withOutage(noise *wire.Noise, submissions int) *ledgertest.Consortium {
	c := ledgertest.New(1)
	spec := c.Spec("sepsis")
	spec.Noise = noise
	c.Launch(spec, slices.Repeat([]uint64{10}, 10), "ada")
	for i := range submissions {
		number := c.Save("ada", "sepsis", fmt.Sprint(i))
		vouch := new(wire.Vouch)
		for seat := range uint32(9) {
			vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(number, seat, ""))
		}
		c.Accept(c.Vouches(c.Quorum(), vouch)...)
		for c.Tally(number).Seal == nil {
			c.Block()
		}
		c.PretendToPublish(number)
	}
	c.Accept(c.Working(ledgertest.HospitalName(9)))
	return c
}

// Tallies 3 and 4 score 1 and 2 again.
func TestRecordOfSecondScores(t *testing.T) {
	c := withOutage(nil, 2)
	c.Collect(3)
	for _, test := range []struct {
		name, key string
		rewrite   func(*wire.Tally)
		says      string
	}{
		{"nothing is wrong", "", nil, ""},
		{"another model for free", "tally/3", func(t *wire.Tally) { t.Submission = c.Tally(2).Submission }, "is not the submission of tally 1"},
		{"a third try", "tally/4", func(t *wire.Tally) { t.Rescores, t.Submission = 1, c.Tally(1).Submission }, "for a third time"},
		{"a second score scored again", "tally/4", func(t *wire.Tally) { t.Rescores, t.Submission = 3, c.Tally(1).Submission }, "is not the submission of tally 3"},
		{"other hospitals, and no more", "tally/3", func(t *wire.Tally) {
			if t.Seal != nil {
				t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[5:], t.Seal.Reports[5:]
			}
		}, "no wider a cohort"},
	} {
		names, findings := failed(recordWith(c, test.key, rewriting(test.rewrite)).Check())
		if slices.Equal(names, []string{"rescoring"}) != (test.says != "") || !strings.Contains(findings, test.says) || (test.says == "" && findings != "") {
			t.Errorf("%s: findings in %q, want %q:\n%s", test.name, names, test.says, findings)
		}
	}
}

// The budget has ten scores to spare, and the narrow cohorts use most of that. The rest wait in the queue for more.
func TestSecondScoresSpendOnlyWhatIsSpare(t *testing.T) {
	const promised, submitted = 200, 9
	noise := &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 1, ScoresPerTeam: promised}
	c := withOutage(noise, submitted)
	c.Block() // one block takes only eight from the queue
	agenda, account := ledgertest.Must(c.View().Agenda()), ledgertest.Must(c.View().Account(form.TestPanel("sepsis")))
	if again := agenda.Tallies - submitted; again == 0 || again == submitted || len(agenda.Rescoring) != 1 || agenda.Rescoring[0].First != again+1 {
		t.Errorf("%d of %d are scored again, and the queue is %v", again, submitted, agenda.Rescoring)
	}
	if left := (noise.Budget - account.Spent - account.Reserved) / c.Tally(1).Reserved; left != promised-submitted {
		t.Errorf("the budget has %d scores left, and the team was promised %d more", left, promised-submitted)
	}
	if names, findings := failed(recordWith(c, "", nil).Check()); len(names) > 0 {
		t.Error(findings)
	}
}

// S214. The first score is over seats 0 to 4. Once seat 0 is revoked, all later ones are over the other five.
func TestASecondScoreMayTieWithTheFirstOnlyOnOtherHospitals(t *testing.T) {
	c := withOutage(nil, 1)
	c.Pass(ledgertest.RevocationMotion(c.Key(ledgertest.HospitalName(0)).Public(), nil))
	vouch := new(wire.Vouch)
	for seat := uint32(1); seat < 10; seat++ {
		vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(2, seat, ""))
	}
	c.Block(c.Vouches(c.Quorum(), vouch)...)
	if cohort := c.Tally(2).GetSeal().GetCohort(); !slices.Equal(cohort, []uint32{5, 6, 7, 8, 9}) {
		t.Fatalf("the second score is over %v", cohort)
	}
	if names, findings := failed(recordWith(c, "", nil).Check()); len(names) > 0 {
		t.Error(findings)
	}
	same := rewriting(func(t *wire.Tally) {
		if t.Seal != nil {
			t.Seal.Cohort = c.Tally(1).Seal.Cohort
		}
	})
	if names, _ := failed(recordWith(c, "tally/2", same).Check()); !slices.Contains(names, "rescoring") {
		t.Errorf("a second score over the same hospitals has findings in %q", names)
	}
	fewer := rewriting(func(t *wire.Tally) {
		if t.Seal != nil {
			t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[1:], t.Seal.Reports[1:]
		}
	})
	if names, _ := failed(recordWith(c, "tally/2", fewer).Check()); !slices.Contains(names, "rescoring") {
		t.Errorf("a second score over fewer records has findings in %q", names)
	}
}

// S625. The last hospital is late twice, so the report that completes the second score does not bring it back.
func TestASecondScoreThatWaitedForAGoneHospitalMayLackARevokedOnesCell(t *testing.T) {
	c := ledgertest.New(1)
	spec := c.Spec("sepsis")
	spec.SilenceMs, spec.StallMs = 4000, 4000
	spec.PatienceMs = 5 * spec.StallMs
	c.Launch(spec, []uint64{20, 20, 20, 20, 20, 10, 10, 10, 10, 10}, "ada")
	report := func(number uint64, from, to uint32) {
		vouch := new(wire.Vouch)
		for seat := from; seat <= to; seat++ {
			vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(number, seat, ""))
		}
		c.Accept(c.Vouches(c.Quorum(), vouch)...)
	}
	stall := func(seconds int) {
		for range 2 * seconds {
			c.BlockAt(c.At.TimeMs+500, 0, c.Working("h9"))
		}
	}
	for _, model := range []string{"best", "other"} {
		number := c.Save("ada", "sepsis", model)
		report(number, 0, 8)
		stall(5)
		if number == 1 {
			report(number, 9, 9)
		}
	}
	c.PretendToPublish(1)
	report(3, 0, 8)
	stall(25)
	c.Pass(ledgertest.RevocationMotion(c.Key("h0").Public(), nil))
	stall(4)
	report(3, 9, 9)
	if cohort := c.Tally(3).GetSeal().GetCohort(); len(cohort) != 5 || !slices.Contains(cohort, 9) {
		t.Fatalf("the cohort is %v", cohort)
	}
	if names, findings := failed(recordWith(c, "", rewriting(func(*wire.Tally) {})).Check()); len(names) > 0 {
		t.Error(findings)
	}
}
