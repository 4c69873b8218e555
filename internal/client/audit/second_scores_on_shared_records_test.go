package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// scoreWithout publishes a new submission while some seats are away. They then return, and everyone does any second score.
// It returns that second score, or nil.
func scoreWithout(c *lt.Consortium, challenge string, comeBack bool, away ...uint32) *wire.Tally {
	panel := lt.Must(c.View().Panel(form.TestPanel(challenge)))
	publish := func(number uint64, away []uint32) {
		vouch := new(wire.Vouch)
		for seat := range uint32(len(panel.Seats)) {
			if !slices.Contains(away, seat) {
				vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
			}
		}
		c.Accept(c.Vouches(c.Quorum(), vouch)...)
		for c.Tally(number).Seal == nil {
			c.Block()
		}
		c.PretendToPublish(number)
	}
	publish(c.Save("ada", challenge, fmt.Sprint(c.At.Height)), away)
	if !comeBack {
		return nil
	}
	c.Accept(lt.Each(away, func(seat uint32) []byte { return c.Working(panel.Seats[seat].Hospital) })...)
	var second *wire.Tally
	for _, number := range lt.Must(c.View().Agenda()).Collecting {
		publish(number, nil)
		second = c.Tally(number)
	}
	return second
}

// A later challenge lacks two hospitals, and does without a patch that holds both. One then enrols, and it does without
// the other's cell instead. So the hospitals that it asks are more than any cohort, and its widest need not hold a narrower one.
func TestASecondScoreOnSharedRecordsIsWiderAndPassesTheAudit(t *testing.T) {
	c, random := lt.New(1), rand.New(rand.NewPCG(5, 1))
	var records []uint64
	for range 30 {
		records = append(records, 50+random.Uint64N(100))
	}
	c.Launch(c.Spec("sepsis"), records, "ada")
	scoreWithout(c, "sepsis", true, 0)
	scoreWithout(c, "sepsis", true, 1)
	scoreWithout(c, "sepsis", false, 0, 1)
	c.Rest(form.PatienceMs(c.Spec("sepsis")))
	scoreWithout(c, "sepsis", true, 0, 1)

	spec := c.Spec("later")
	spec.SameRecordsAs = "sepsis"
	c.Pass(lt.ChallengeMotion(spec))
	enrol := func(hospital uint32) { c.Accept(c.Enrol(lt.HospitalName(hospital), "later", records[hospital], 0)) }
	for hospital := uint32(2); hospital < 30; hospital++ {
		enrol(hospital)
	}
	c.Accept(c.Invite("later", "ada"), c.Open("later"))
	enrol(1)

	others := 0 // second scores that leave out some hospital of the first
	for away := range uint32(8) {
		second := scoreWithout(c, "later", true, away)
		if second == nil {
			continue
		}
		first := c.Tally(second.Rescores).Seal.Cohort
		if slices.Equal(first, second.Seal.Cohort) {
			t.Errorf("tally %d scores a submission again over the same hospitals", second.Number)
		}
		if slices.ContainsFunc(first, func(seat uint32) bool { return !slices.Contains(second.Seal.Cohort, seat) }) {
			others++
		}
	}
	if _, findings := failed(recordWith(c, "", rewriting[wire.Tally](nil)).Check()); findings != "" || others == 0 {
		t.Errorf("%d second scores are over other hospitals, and the audit finds:\n%s", others, findings)
	}
}
