package replica_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// H4 and X1221. Each entry is signed after the outage, and a block with the time from before it would take it.
func TestNoEntryIsJudgedByTheTimeBeforeAnOutage(t *testing.T) {
	const hourMs, weekMs = 3_600_000, 7 * 24 * 3_600_000
	c := lt.New(4)
	spec, closed, next := c.Spec("sepsis"), c.Spec("closed"), c.Spec("next")
	closesMs := c.At.TimeMs + hourMs
	spec.ClosesMs, spec.FinalPatienceMs, next.OpensMs = closesMs, spec.StallMs, closesMs
	closed.ClosesMs, closed.FinalPatienceMs, closed.FinalShortlist = c.At.TimeMs+60_000, spec.StallMs, 1
	c.LaunchTraining(spec, 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
	c.Pass(lt.ChallengeMotion(closed))
	c.Accept(c.Invite("closed", "ada"), c.Open("closed"), c.Entry(lt.Organiser, c.IssueCodes("sepsis", closesMs-1, "code")))
	saved := c.Save("ada", "sepsis", "model")
	c.Save("ada", "closed", "model")
	c.Accept(c.Approve(0, c.HospitalMotion("new")))
	approvedMs := c.At.TimeMs
	c.BlockAt(closed.ClosesMs, c.NextProposer())
	c.ClockMs = c.At.TimeMs + 10*weekMs

	r := membertest.New(t, c).Replica
	amendment := &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, ClosesMs: closesMs + weekMs}}}
	for name, test := range map[string]struct {
		entry  []byte
		lateMs int64
	}{
		"a job":               {c.Train("ada", lt.JobSpec("sepsis", 2, 0)), closesMs},
		"a choice":            {c.Choose("ada", saved, 1), closesMs},
		"a seat in the final": {c.EnrolFinal("h0", "sepsis", 10), closesMs},
		"a later close":       {c.Approve(0, amendment), closesMs},
		"a new challenge":     {c.Approve(0, lt.ChallengeMotion(next)), closesMs},
		"a code":              {c.Redeem("code", c.Redemption("code", "eve", "eve")), closesMs},
		"a second approval":   {c.Approve(1, c.HospitalMotion("new")), approvedMs + weekMs + 1},
		"a shortlist":         {c.Shortlist("closed", "ada"), ledger.ShortlistDueMs(closed)},
	} {
		if err := ledger.Try(c.Store, c.At, test.entry); err != nil {
			t.Errorf("%s would not count: %v", name, err)
		}
		for _, nowMs := range []int64{test.lateMs - 1, test.lateMs, test.lateMs + weekMs} {
			r.Latest = func() time.Time { return time.UnixMilli(nowMs) }
			if held := len(r.InTime([][]byte{test.entry}, 0)) == 0; held != (nowMs >= test.lateMs) {
				t.Errorf("%s, %d ms after its deadline: held back: %t", name, nowMs-test.lateMs, held)
			}
		}
	}
}

// F5
func TestNoJobIsChargedToYesterday(t *testing.T) {
	c := lt.New(4)
	r, midnight := membertest.New(t, c).Replica, ledger.DayEnd(ledger.Day(c.At.TimeMs))
	c.ClockMs = midnight.UnixMilli()
	for _, now := range []time.Time{midnight.Add(-time.Millisecond), midnight} {
		r.Latest = func() time.Time { return now }
		if held := len(r.InTime([][]byte{c.Train("ada", lt.JobSpec("sepsis", 2, 0))}, 0)) == 0; held != now.Equal(midnight) {
			t.Errorf("at %v, held back: %t", now, held)
		}
	}
}
