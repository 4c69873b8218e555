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
		publishWithout(c, c.Save("ada", "sepsis", fmt.Sprint(i)), 9)
	}
	c.Accept(c.Working(ledgertest.HospitalName(9)))
	return c
}

// Tallies 2 and 4 score 1 and 3 again.
func TestRecordOfSecondScores(t *testing.T) {
	c := withOutage(nil, 2)
	c.Block()
	c.Collect(2)
	for _, test := range []struct {
		name, key string
		rewrite   func(*wire.Tally)
		says      string
	}{
		{"nothing is wrong", "", nil, ""},
		{"another model for free", "tally/2", func(t *wire.Tally) { t.Submission = c.Tally(3).Submission }, "is not the submission of tally 1"},
		{"a third try", "tally/4", func(t *wire.Tally) { t.Rescores, t.Submission = 1, c.Tally(1).Submission }, "not over a new cohort"},
		{"a second score scored again", "tally/4", func(t *wire.Tally) { t.Rescores, t.Submission = 2, c.Tally(1).Submission }, "is not the submission of tally 2"},
		{"other hospitals, and no more", "tally/2", func(t *wire.Tally) {
			if t.Seal != nil {
				t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[5:], t.Seal.Reports[5:]
			}
		}, "is not ranked on the base"},
	} {
		names, findings := failed(recordWith(c, test.key, rewriting(test.rewrite)).Check())
		if slices.Equal(names, []string{"rescoring"}) != (test.says != "") || !strings.Contains(findings, test.says) || (test.says == "" && findings != "") {
			t.Errorf("%s: findings in %q, want %q:\n%s", test.name, names, test.says, findings)
		}
	}
}

// The fund has ten scores, which is too few for all that left a hospital out.
func TestSecondScoresSpendOnlyTheFund(t *testing.T) {
	const promised, submitted = 200, 12
	noise := &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 1, ScoresPerTeam: promised}
	c := withOutage(noise, submitted)
	finishWithout(c)
	agenda, account := ledgertest.Must(c.View().Agenda()), ledgertest.Must(c.View().Account(form.TestPanel("sepsis")))
	if again := agenda.Tallies - submitted; again == 0 || again == submitted {
		t.Errorf("%d of %d are scored again", again, submitted)
	}
	if left := (noise.Budget - account.Spent - account.Reserved) / c.Tally(1).Reserved; left < promised-submitted {
		t.Errorf("the budget has %d scores left, and the team was promised %d more", left, promised-submitted)
	}
	if names, findings := failed(recordWith(c, "", nil).Check()); len(names) > 0 {
		t.Error(findings)
	}
	morePromised := rewriting(func(c *wire.Challenge) { c.Spec.Noise.ScoresPerTeam += 10 })
	if _, findings := failed(recordWith(c, "challenge/sepsis", morePromised).Check()); !strings.Contains(findings, "more than its fund") {
		t.Errorf("with no fund, the findings are: %s", findings)
	}
}

// The team's best is scored again, after the last hospital has gone and epoch 2 has begun.
func TestRecordOfEpochs(t *testing.T) {
	c := ledgertest.New(1)
	spec := c.Spec("sepsis")
	c.Launch(spec, slices.Repeat([]uint64{10}, 10), "ada")
	c.Pretend("ada", "sepsis", "over everyone")
	scoreWithout(c, "sepsis", false, 9)
	c.Rest(form.PatienceMs(spec))
	c.Block()
	finishWithout(c, 9)
	if epochs := ledgertest.Must(c.View().EpochsOf("sepsis")); epochs.Ranked.Epoch != 2 || c.Tally(4).GetResult() == nil {
		t.Fatalf("the epochs are %v", epochs)
	}
	for _, test := range []struct {
		name, key string
		rewrite   func([]byte) []byte
		says      string
	}{
		{"nothing is wrong", "", nil, ""},
		{"a tolerance among ten", "epoch/sepsis/test/1", rewriting(func(b *wire.Base) { b.Tolerance = 1 }), "differ from its base by 1 records"},
		{"a sum beyond the base", "epoch/sepsis/test/1", rewriting(func(b *wire.Base) { b.Seats = b.Seats[1:] }), "tally 1 sums a hospital outside"},
		{"a misdated base", "epoch/sepsis/test/2", rewriting(func(b *wire.Base) { b.Began.Height-- }), "misdated"},
		{"a second score that was not due", "epoch/sepsis/test/2", rewriting(func(b *wire.Base) { b.Seats = c.Tally(1).Seal.Cohort }), "had a score on its board's base"},
		{"a board that goes back", "epochs/sepsis/test", rewriting(func(e *wire.Epochs) { e.Ranked.Epoch = 3 - e.Ranked.Epoch }), "which is back"},
		{"a board on another base", "epochs/sepsis/test", rewriting(func(e *wire.Epochs) { e.Ranked.Tolerance = 50 }), "that no epoch has had"},
		{"a result before the close", "epochs/sepsis/test", rewriting(func(e *wire.Epochs) { e.Result = e.Ranked.Epoch == 2 }), "before its close"},
	} {
		if _, findings := failed(recordWith(c, test.key, test.rewrite).Check()); !strings.Contains(findings, test.says) || (test.says == "" && findings != "") {
			t.Errorf("%s: want %q, and the findings are:\n%s", test.name, test.says, findings)
		}
	}
}

// S214. The first score is over seats 0 to 4. Once seat 0 is revoked, the base is the other five.
func TestASecondScoreMayTieWithTheFirstOnlyOnOtherHospitals(t *testing.T) {
	c := withOutage(nil, 1)
	c.Pass(ledgertest.RevocationMotion(c.Key(ledgertest.HospitalName(0)).Public(), nil))
	second := finishWithout(c, 0)
	if cohort := second.GetSeal().GetCohort(); !slices.Equal(cohort, []uint32{5, 6, 7, 8, 9}) {
		t.Fatalf("the second score is over %v", cohort)
	}
	if names, findings := failed(recordWith(c, "", nil).Check()); len(names) > 0 {
		t.Error(findings)
	}
	for name, change := range map[string]func(*wire.Seal){
		"the same hospitals": func(s *wire.Seal) { s.Cohort = c.Tally(1).Seal.Cohort },
		"fewer records":      func(s *wire.Seal) { s.Cohort, s.Reports = s.Cohort[1:], s.Reports[1:] },
	} {
		changed := rewriting(func(t *wire.Tally) {
			if t.Seal != nil {
				change(t.Seal)
			}
		})
		if names, _ := failed(recordWith(c, fmt.Sprint("tally/", second.Number), changed).Check()); !slices.Contains(names, "rescoring") {
			t.Errorf("a second score over %s has findings in %q", name, names)
		}
	}
}

// S625. A second score waits for the last hospital, and another is revoked meanwhile. It began on one base, and ends on the next.
func TestASecondScoreThatWaitedForAHospitalMayLackARevokedOnesCell(t *testing.T) {
	c := ledgertest.New(1)
	c.Launch(c.Spec("sepsis"), []uint64{20, 20, 20, 20, 20, 10, 10, 10, 10, 10}, "ada")
	publishWithout(c, c.Save("ada", "sepsis", "best"), 9)
	vouch := new(wire.Vouch)
	for seat := range uint32(9) {
		vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(2, seat, ""))
	}
	c.Block()
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	c.Pass(ledgertest.RevocationMotion(c.Key("h0").Public(), nil))
	c.Accept(c.Working("h9"))
	second, base := finishWithout(c, 0), ledgertest.Must(c.View().EpochsOf("sepsis")).Current
	if cohort := second.GetSeal().GetCohort(); len(cohort) != 5 || !slices.Contains(cohort, 9) || second.Saved.Height >= base.Began.Height {
		t.Fatalf("the second score is %v, and the base %v", second, base)
	}
	if names, findings := failed(recordWith(c, "", nil).Check()); len(names) > 0 {
		t.Error(findings)
	}
}
