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

// publishWithout takes a tally all the way while some seats are away.
func publishWithout(c *lt.Consortium, number uint64, away ...uint32) {
	for asked := -1; c.Tally(number).Seal == nil; c.BlockAt(c.At.TimeMs+500, c.NextProposer()) {
		if t, vouch := c.Tally(number), new(wire.Vouch); int(t.Widenings) > asked {
			for seat := range uint32(len(lt.Must(c.View().Panel(t.Panel)).Seats)) {
				if !slices.Contains(away, seat) {
					vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
				}
			}
			c.Block(c.Vouches(c.Quorum(), vouch)...)
			asked = int(t.Widenings)
		}
	}
	c.PretendToPublish(number)
}

// finishWithout publishes second scores until none is left, and returns the last, or nil.
func finishWithout(c *lt.Consortium, away ...uint32) (last *wire.Tally) {
	for c.Block(); len(lt.Must(c.View().Agenda()).Collecting) > 0; c.Block() {
		number := lt.Must(c.View().Agenda()).Collecting[0]
		publishWithout(c, number, away...)
		last = c.Tally(number)
	}
	return last
}

// scoreWithout publishes a new submission while some seats are away. They then return, and everyone does any second score.
// It returns that second score, or nil.
func scoreWithout(c *lt.Consortium, challenge string, comeBack bool, away ...uint32) *wire.Tally {
	publishWithout(c, c.Save("ada", challenge, fmt.Sprint(c.At.Height)), away...)
	if !comeBack {
		return nil
	}
	panel := lt.Must(c.View().Panel(form.TestPanel(challenge)))
	c.Accept(lt.Each(away, func(seat uint32) []byte { return c.Working(panel.Seats[seat].Hospital) })...)
	return finishWithout(c)
}

// A later challenge lacks two hospitals, and does without a patch that holds both. One then enrols, and it does without
// the other's cell instead. So the hospitals that it asks are more than any cohort.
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

	seconds := 0
	for away := range uint32(8) {
		second := scoreWithout(c, "later", true, away)
		if second == nil {
			continue
		}
		seconds++
		if first := c.Tally(second.Rescores).Seal.Cohort; len(first) >= len(second.Seal.Cohort) {
			t.Errorf("tally %d scores a submission again over no more hospitals", second.Number)
		}
	}
	if _, findings := failed(recordWith(c, "", rewriting[wire.Tally](nil)).Check()); findings != "" || seconds == 0 {
		t.Errorf("there are %d second scores, and the audit finds:\n%s", seconds, findings)
	}
}
